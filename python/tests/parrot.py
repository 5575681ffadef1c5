"""Answers each byte: `r` with a line of its stdin, or with `failed`, and `w` by printing a line too."""

import os
import sys

import driftline

WAYS = {
    "print": lambda: print("a result"),
    "os.write": lambda: os.write(1, b"a result\n"),
    "child": lambda: os.system("echo a result"),
    "stderr": lambda: print("a log", file=sys.stderr),
}


class Parrot(driftline.Movable):
    def __init__(self, node: driftline.Node) -> None:
        self.peer, self.answer = node.connect("parrot"), b"ready"
        print("ready")

    def step(self, node: driftline.Node) -> None:
        self.peer.send(self.answer)
        if self.peer.recv(1) == b"w":
            WAYS[os.environ.get("WAY", "print")]()
            self.answer = b"written"
            return
        try:
            self.answer = sys.stdin.buffer.readline() or b"end"
        except OSError:
            self.answer = b"failed"


driftline.run(Parrot)

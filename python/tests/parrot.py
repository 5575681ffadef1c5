"""Answers each byte: `r` with a line of its stdin, or with `failed`, and `w` by printing a line too."""

import sys

import driftline


class Parrot(driftline.Movable):
    def __init__(self, node: driftline.Node) -> None:
        self.peer, self.answer = node.connect("parrot"), b"ready"
        print("ready")

    def step(self, node: driftline.Node) -> None:
        self.peer.send(self.answer)
        if self.peer.recv(1) == b"w":
            print("a result")
            self.answer = b"written"
            return
        try:
            self.answer = sys.stdin.buffer.readline() or b"end"
        except OSError:
            self.answer = b"failed"


driftline.run(Parrot)

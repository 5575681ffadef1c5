"""Copies the lines of its stream to the end of the file that it is given, and acknowledges each."""

import bz2
import sys

import driftline

copy = bz2.open(sys.argv[1], "at") if sys.argv[1].endswith(".bz2") else open(sys.argv[1], "a")


class Copier(driftline.Movable):
    def __init__(self, node):
        (self.peer,) = node.inherited()

    def step(self, node):
        line = self.peer.readline()
        self.peer.write(line)
        copy.write(line.decode())
        return bool(line)


driftline.run(Copier)

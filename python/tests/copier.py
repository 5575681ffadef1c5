"""Copies the lines of its stream to the end of the file that it is given, and acknowledges each."""

import sys

import driftline

copy = open(sys.argv[1], "a")


class Copier(driftline.Movable):
    def __init__(self, node):
        (self.peer,) = node.inherited()

    def step(self, node):
        line = self.peer.readline()
        self.peer.write(line)
        copy.write(line.decode())
        return bool(line)


driftline.run(Copier)

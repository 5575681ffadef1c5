"""Starts a child, and takes its inherited stream only once the FIFO "go" has a byte."""

import driftline


class Latecomer(driftline.Movable):
    def __init__(self, node):
        self.go = node.open("go")

    def step(self, node):
        node.spawn(["true"])
        with node.open("ready", "w") as ready:
            ready.send(b"!")
        self.go.recv(1)
        for stream in node.inherited():
            stream.send(b"hello")
        return False


driftline.run(Latecomer)

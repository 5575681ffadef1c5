"""Changes its directory and its umask as it starts, and answers each byte with what they are."""

import os

import driftline


class Settler(driftline.Movable):
    def __init__(self, node: driftline.Node) -> None:
        (self.peer,) = node.inherited()
        os.chdir("/usr")
        os.umask(0o077)

    def step(self, node: driftline.Node) -> bool:
        umask = os.umask(0)
        if asked := self.peer.recv(1):
            self.peer.send(f"{os.getcwd()} {umask:o}".encode())
        os.umask(umask)
        return bool(asked)


driftline.run(Settler)

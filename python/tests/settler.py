"""Changes its directory and its umask as it starts, and answers each byte with what they are."""

import os

import driftline


class Settler(driftline.Movable):
    def __init__(self, node: driftline.Node) -> None:
        (self.peer,) = node.inherited()
        os.chdir("/usr")
        os.umask(0o077)

    def step(self, node: driftline.Node) -> bool:
        if asked := self.peer.recv(1):
            self.peer.send(f"{os.getcwd()} {os.umask(0o077):o}".encode())
        return bool(asked)


driftline.run(Settler)

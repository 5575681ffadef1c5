"""A movable program whose only step exits, with writes that wait for their reader."""

import sys

import driftline


class Quitter(driftline.Movable):
    def __init__(self, node: driftline.Node) -> None:
        (self.peer,) = node.inherited()

    def step(self, node: driftline.Node) -> None:
        for _ in range(8):
            self.peer.write_ahead(bytes(100 << 10))
        with open(sys.argv[1], "a") as ledger:
            ledger.write("done\n")
        sys.exit(0)


driftline.run(Quitter)

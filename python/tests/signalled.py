"""A movable program whose signal handler makes a call when its step has none left."""

import signal
import sys

import driftline


class Signalled(driftline.Movable):
    def __init__(self, node: driftline.Node) -> None:
        (self.peer,) = node.inherited()
        signal.signal(signal.SIGURG, lambda *_: self.peer.recv(1))

    def step(self, node: driftline.Node) -> bool:
        with open(sys.argv[1], "a") as ledger:
            ledger.write("done\n")
        # As if from outside: a target has no handler, and ignores it.
        signal.raise_signal(signal.SIGURG)
        return False


driftline.run(Signalled)

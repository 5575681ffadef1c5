"""A movable program whose signal handler or finalizer makes a call when its first step has none left."""

import functools
import signal
import sys
import weakref

import driftline


class Litter:
    def __init__(self, last_words) -> None:
        self.last_words = last_words

    def __del__(self) -> None:
        self.last_words()


class Signalled(driftline.Movable):
    def __init__(self, node: driftline.Node) -> None:
        (self.peer,) = node.inherited()
        self.is_done = False

    def ask(self, _number=None, _frame=None) -> None:
        self.peer.send(b"?")
        self.peer.recv(1)

    def forget_and_ask(self, number, frame) -> None:
        del number, frame
        self.ask()

    def step(self, node: driftline.Node) -> bool:
        if self.is_done:
            self.ask()
            return False
        self.is_done = True
        with open(sys.argv[1], "a") as ledger:
            ledger.write("done\n")
        handlers = {"lambda": lambda *_: self.ask(), "method": self.ask, "partial": functools.partial(Signalled.ask, self)}
        handlers["forgetful"] = self.forget_and_ask
        if sys.argv[2] in handlers:
            signal.signal(signal.SIGURG, handlers[sys.argv[2]])
            signal.raise_signal(signal.SIGURG)
        elif sys.argv[2] == "finalize":
            weakref.finalize(set(), self.ask)
        else:
            Litter(self.ask)
        return True


driftline.run(Signalled)

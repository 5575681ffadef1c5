"""Moves actors at random for as long as a round lasts, whatever state the cluster is in."""

import contextlib
import threading
import time

from .machines import NODES
from .record import now

_MOVES_A_SECOND = 12


class Mover(threading.Thread):
    def __init__(self, machines, record, dice, cast, ids):
        super().__init__(daemon=True)
        self._machines, self._record, self._dice = machines, record, dice
        self._processes, self._anchored, self._ids = cast.processes, cast.anchored, ids
        self._actors = {process: actor for actor, process in cast.processes.items()}
        #: One move of an actor at a time, so that the record shows their order.
        self._busy = {actor: threading.Lock() for actor in cast.processes}

    def run(self):
        while not self._record.flag("close"):
            source, target = self._dice.sample(NODES, 2)
            arguments = (source, target, self._dice.random())
            threading.Thread(target=self._move_any, args=arguments, daemon=True).start()
            time.sleep(self._dice.expovariate(_MOVES_A_SECOND))

    def reserve(self, actor):
        """Keeps random moves off an actor until `release`."""
        return self._busy[actor].acquire(timeout=5)

    def release(self, actor):
        self._busy[actor].release()

    def process_of(self, actor):
        return self._processes[actor]

    def actors_on(self, node):
        with contextlib.suppress(OSError):
            return [self._actors[it] for it in self._machines.control(node).processes() if it in self._actors]
        return []

    def movable_on(self, node):
        return [actor for actor in self.actors_on(node) if actor not in self._anchored]

    def move(self, actor, source, target):
        move = {"actor": actor, "source": source, "target": target, "began": now()}
        self._record.add("move", outcome="Pending", why="", **move)
        try:
            outcome, why = self._machines.control(source).move(self._processes[actor], self._ids[target])
        except TimeoutError:
            return
        except OSError:
            outcome, why = "SourceGone", ""
        self._record.add("move", outcome=outcome, why=why, **move)

    def _move_any(self, source, target, pick):
        if actors := self.movable_on(source):
            actor = actors[int(pick * len(actors))]
            if self._busy[actor].acquire(blocking=False):
                self.move(actor, source, target)
                self.release(actor)

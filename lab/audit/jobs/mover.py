"""Notes on which nodes the jobs' keepers and stages are, and keeps moving them."""

import contextlib
import random
import threading
import time

from ..machines import NODES, Machines
from ..record import Record, now

_PERIOD = 0.25
_MOVES_AT_ONCE = 2


class Mover:
    def __init__(self, machines: Machines, record: Record, dice: random.Random, ids: dict[str, int]) -> None:
        self._machines, self._record, self._dice, self._ids = machines, record, dice, ids
        #: The job and the part of each process on each node, when that last answered.
        self.seen: dict[str, dict[str, tuple[str, str]]] = {node: {} for node in NODES}
        for node in NODES:
            threading.Thread(target=self._watch, args=[node], daemon=True).start()
        for _ in range(_MOVES_AT_ONCE):
            threading.Thread(target=self._keep_moving, daemon=True).start()

    def actors_on(self, node: str) -> list[str]:
        return list(self.seen[node])

    def nodes_of(self, job: str, part: str) -> list[str]:
        return [node for node in NODES if (job, part) in self.seen[node].values()]

    def _watch(self, node: str) -> None:
        while not self._record.flag("over"):
            with contextlib.suppress(OSError):
                before, self.seen[node] = self.seen[node], self._machines.control(node).parts_of_jobs()
                if before != self.seen[node]:
                    self._record.add("job-parts", node=node, parts=list(self.seen[node].values()))
            time.sleep(_PERIOD)

    def _keep_moving(self) -> None:
        while not self._record.flag("stop"):
            time.sleep(_PERIOD)
            source, target = self._dice.sample(NODES, 2)
            running = [it for it in self.seen[source].items() if self.nodes_of(it[1][0], "stage")]
            for process, (job, part) in self._dice.sample(running, min(1, len(running))):
                began, outcome, why = now(), "Unknown", ""
                with contextlib.suppress(OSError):
                    outcome, why = self._machines.control(source).move(process, self._ids[target])
                move = {"source": source, "target": target, "began": began, "outcome": outcome, "why": why}
                self._record.add("job-move", id=job, part=part, **move)

"""Where the programs are, by the kernel's word: each descends from the daemon that has it."""

import contextlib
import os
import threading
import time

from ..machines import Machines
from ..record import Record
from .program import PREFIX

_PERIOD = 0.03


class Sightings(threading.Thread):
    """It records each change. A program that is being moved shows on both nodes, once it is restored."""

    def __init__(self, machines: Machines, record: Record) -> None:
        super().__init__(daemon=True)
        self._machines, self._record = machines, record
        #: The pid of each program on each node.
        self.pids: dict[tuple[str, str], int] = {}
        self.birthplaces: dict[str, str] = {}

    def actors_on(self, node: str) -> list[str]:
        return [name for name, place in self.pids if place == node]

    def run(self) -> None:
        while not self._record.flag("over"):
            before, self.pids = self.pids, self._survey()
            if before.keys() != self.pids.keys():
                self._record.add("sighting", places=sorted(self.pids))
                self.birthplaces = dict(self.pids.keys()) | self.birthplaces
            time.sleep(_PERIOD)

    def _survey(self) -> dict[tuple[str, str], int]:
        parents, programs, found = {}, {}, {}
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with contextlib.suppress(OSError, ValueError), open(f"/proc/{pid}/stat") as figures:
                name, _, rest = figures.read().partition("(")[2].rpartition(")")
                state, parent, _ = rest.split(maxsplit=2)
                parents[pid] = int(parent)
                if name.startswith(PREFIX) and state != "Z":
                    programs[pid] = name
        for pid, name in programs.items():
            ancestor = pid
            while ancestor and ancestor not in self._machines.daemons:
                ancestor = parents.get(ancestor, 0)
            if ancestor:
                found[name, self._machines.daemons[ancestor]] = pid
        return found

"""What only the nodes know, taken from their logs: where copies and names were, and where stages went."""

import datetime
import os
import re
import time

from .machines import NODES
from .record import now

_ROLE = re.compile(r"(\S+) +DEBUG driftline::placement: (Took|Left)\((\w+)\((.*)\)\)$")
_MOVE = re.compile(r'(\S+) +INFO driftline::programs: .* (to|from)="(\w+)" command="(.*)')


class Logs:
    """From its making on."""

    def __init__(self, machines):
        self._starts = {node: (machines.log(node), os.path.getsize(machines.log(node))) for node in NODES}

    def copy_to(self, record):
        offset = now() - time.time()
        when = lambda stamp: (
            datetime.datetime.fromisoformat(stamp.replace("Z", "+00:00")).timestamp() + offset
        )
        for node, (path, start) in self._starts.items():
            with open(path, errors="replace") as log:
                log.seek(start)
                for line in log:
                    if it := _ROLE.match(line):
                        role = {"role": it[3], "of": it[4].strip('"'), "took": it[2] == "Took"}
                        record.add("role", t=when(it[1]), node=node, **role)
                    elif (it := _MOVE.match(line)) and '\\"directory\\"' not in it[4]:
                        source, target = (node, it[3]) if it[2] == "to" else (it[3], node)
                        record.add("stage-move", t=when(it[1]), source=source, target=target)

"""Another user, who takes all the memory that he can get, and tries the names of the cast.

Usage: python -m audit.stranger ROUND SOCKETS NAME...
"""

import contextlib
import itertools
import os
import sys

import driftline

from .machines import NODES
from .record import Record, now

_SECONDS = 9
UID = 65534
#: They would hold more than a node's budget.
_PIPES_A_NODE = 80


def main(directory, sockets, *names):
    record = Record(directory)
    os.chdir(sockets)
    os.setgroups([])
    os.setgid(UID)
    os.setuid(UID)
    nodes = [driftline.connect(f"{node}.clients") for node in NODES[::4]]
    ends = [node.pipe() for _ in range(_PIPES_A_NODE) for node in nodes]
    for _, writer in ends:
        writer.settimeout(0.002)
    until = now() + _SECONDS
    tries = itertools.cycle(itertools.product(nodes, names, ("open", "connect", "join_listener")))
    for _, writer in itertools.takewhile(lambda _: now() < until, itertools.cycle(ends)):
        with contextlib.suppress(OSError):
            writer.send(bytes(1 << 20))
        node, name, way = next(tries)
        try:
            getattr(node, way)(name)
        except OSError as error:
            record.add("intrusion", way=way, name=name, outcome=error.cause.name)
        else:
            record.add("intrusion", way=way, name=name, outcome="OK")
    os._exit(0)


if __name__ == "__main__":
    main(*sys.argv[1:])

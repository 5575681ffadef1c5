"""Pipes and sockets that keep working when a program moves between machines.

    import driftline

    node = driftline.connect()
    with node.open("log", "w") as log:
        log.write(b"on two machines when this returns\\n")

A subclass of `Movable` can be moved. docs/client.md is the guide.
"""

from ._endpoints import Listener, Status, Stream
from ._errors import Cause, CutOff, WriterLost, WriteUnknown
from ._movable import Movable, run
from ._node import Interest, Node, connect

__all__ = [
    "Cause",
    "CutOff",
    "Interest",
    "Listener",
    "Movable",
    "Node",
    "Status",
    "Stream",
    "WriteUnknown",
    "WriterLost",
    "connect",
    "run",
]

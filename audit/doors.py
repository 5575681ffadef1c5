"""Plots against a service, which here has a third door, with long connections, on a node that can be emptied."""

import time

from .drains import TIMEOUT
from .faults import LONG
from .record import now


def _restart(it):
    """As `systemctl restart` does it, twice. That is no fault, so no connection may fail."""
    node = it.cast.service.doors[-1]
    for _ in range(2):
        began = now()
        status = it.machines.terminate([node], TIMEOUT)
        it.machines.kill([node])
        it.record.add("drain", nodes=[node], how="restart", began=began, status=status, said="")
        it.machines.start()
        time.sleep(it.dice.uniform(LONG - 2, LONG))


def _crash(it):
    """The node on which `serve` was given dies. The other doors must serve on, and its own come back."""
    it.hold(LONG + 3, **it.harm(it.dice.choice(["kill", "power"]), it.cast.service.doors[0]))


PLOTS = {"door-restart": _restart, "door-crash": _crash}

"""Plots of overload. It may delay and refuse, so it is recorded as a strain, and not as a fault."""

import contextlib
import glob
import itertools
import os
import threading
import time

from .faults import LONG
from .machines import NODES
from .record import now

#: The least that a node accepts.
SMALL_BUDGET = "--budget=16MiB"
_TURN = 0.02


@contextlib.contextmanager
def _strain(it, kind):
    began = now()
    yield
    it.record.add("strain", kind=kind, began=began)


@contextlib.contextmanager
def _flood(it):
    """The cast's hoarders write what nobody reads, until their nodes are full."""
    with _strain(it, "memory"), _repeating(lambda: _sample_memory(it)):
        it.record.raise_flag("flood")
        time.sleep(3)
        yield
        it.record.raise_flag("ebb")


def _sample_memory(it):
    for node in NODES:
        with contextlib.suppress(OSError):
            held, budget = it.machines.control(node).memory()
            it.record.add("memory", node=node, held=held, budget=budget)
    time.sleep(0.1)


@contextlib.contextmanager
def _throttle(it):
    """Each node runs for one turn in twelve, as under a tight quota of processor time."""
    turns = itertools.cycle(it.dice.sample(NODES, len(NODES)))

    def give_turn():
        node = next(turns)
        it.machines.resume([node])
        time.sleep(_TURN)
        it.machines.stop([node])

    with _strain(it, "throttle"):
        with _repeating(give_turn):
            yield
        it.machines.resume(NODES)


@contextlib.contextmanager
def _crowd(it):
    """The nodes, the arbiter and every client share one core."""
    cores = os.sched_getaffinity(0)
    with _strain(it, "crowd"):
        _confine({it.dice.choice(sorted(cores))})
        time.sleep(1)
        yield
        _confine(cores)


def _confine(cores):
    # Twice, for those that were born meanwhile. The audit itself is process 1.
    for _ in range(2):
        for thread in glob.glob("/proc/[0-9]*/task/*"):
            if not thread.startswith("/proc/1/"):
                with contextlib.suppress(OSError):
                    os.sched_setaffinity(int(os.path.basename(thread)), cores)


@contextlib.contextmanager
def _repeating(work):
    over = threading.Event()

    def repeat():
        while not over.is_set():
            work()

    thread = threading.Thread(target=repeat, daemon=True)
    thread.start()
    yield
    over.set()
    thread.join()


def _alone(strain, seconds):
    def plot(it):
        with strain(it):
            time.sleep(seconds)

    return plot


def _with(strain, *ways):
    def plot(it):
        harm = it.harm(it.dice.choice(ways), it.victim())
        with strain(it):
            time.sleep(1)
            it.hold(LONG, **harm)

    return plot


FLOODS = {"flood": _alone(_flood, LONG), "flood-fault": _with(_flood, "kill", "power", "isolate")}
PLOTS = FLOODS | {
    "throttle": _alone(_throttle, 10),
    "throttle-fault": _with(_throttle, "power", "isolate"),
    "crowd": _alone(_crowd, 9),
    "crowd-fault": _with(_crowd, "kill", "power", "isolate"),
}

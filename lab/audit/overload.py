"""Plots of overload and of bad links. These may only delay and refuse, so they are strains and not faults."""

import contextlib
import glob
import itertools
import os
import subprocess
import sys
import threading
import time

from .faults import LONG
from .machines import EVERYONE, NODES, QUOTAS
from .record import now

#: The least budget and the least quota that a node accepts.
_LEAST = 16 << 20


@contextlib.contextmanager
def _strain(it, kind):
    began = now()
    yield
    it.record.add("strain", kind=kind, began=began)


@contextlib.contextmanager
def _flood(it):
    """The cast's hoarders write what nobody reads, until their nodes are full."""
    with _strain(it, "memory"), _repeating(lambda: _sample_memory(it, _LEAST)):
        it.record.raise_flag("flood")
        time.sleep(3)
        yield
        it.record.raise_flag("ebb")


def _hog(it):
    """One user at his quota is no overload for the others, so this is no strain and excuses nothing."""
    sockets = os.path.dirname(it.machines.client_socket(NODES[0]))
    with _repeating(lambda: _sample_memory(it, _LEAST // 2)):
        command = [
            sys.executable,
            "-m",
            "audit.stranger",
            it.record.directory,
            sockets,
            *(f"~{it.machines.user}/{name}" for name in it.cast.names),
        ]
        subprocess.run(command, check=True)


def _sample_memory(it, full):
    """`full` is what the plot means to fill."""
    for node in NODES:
        with contextlib.suppress(OSError):
            held, budget = it.machines.control(node).memory()
            it.record.add("memory", node=node, held=held, budget=budget, full=full)
    time.sleep(0.1)


@contextlib.contextmanager
def _throttle(it, turn=0.02, rest=0.0):
    """Each node runs for one turn in twelve, as under a tight quota of processor time."""
    turns = itertools.cycle(it.dice.sample(NODES, len(NODES)))

    def give_turn():
        node = next(turns)
        it.machines.resume([node])
        time.sleep(turn)
        it.machines.stop([node])
        time.sleep(rest)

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


@contextlib.contextmanager
def _flood_and_throttle(it):
    with _flood(it), _throttle(it):
        yield


@contextlib.contextmanager
def _trickle(it):
    """With half a percent of a core, signs of life still flow, but a large seal takes many seconds."""
    with _flood(it), _throttle(it, turn=0.002, rest=0.03):
        yield


@contextlib.contextmanager
def _slow_links(it):
    with _strain(it, "slow"), it.machines.ethernet(), it.machines.uplinks(it.dice.choice([1, 1, 10])):
        yield


@contextlib.contextmanager
def _packet_loss(it):
    """One packet in twenty, between any two machines."""
    with _strain(it, "loss"), it.machines.ethernet():
        cut = it.machines.drop([(EVERYONE, EVERYONE)], "few")
        yield
        it.machines.heal(cut)


@contextlib.contextmanager
def _slow_flood(it):
    """Writes of 4 MiB, and moves of processes that hold them, on links that need half a minute for one."""
    with _slow_links(it), _flood(it):
        yield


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


FLOODS = {
    "flood-throttle": _alone(_flood_and_throttle, 12),
    "flood": _alone(_flood, LONG),
    "trickle": _alone(_trickle, 12),
    "slow-flood": _alone(_slow_flood, 12),
    "flood-fault": _with(_flood, "kill", "power", "isolate"),
}
#: The flags with which a plot needs its nodes to be started.
FLAGS = {plot: [f"--budget={_LEAST}"] for plot in FLOODS}
FLAGS["hog"] = [f"--budget={4 * _LEAST}", *QUOTAS]
PLOTS = FLOODS | {
    "hog": _hog,
    "slow": _alone(_slow_links, 12),
    "slow-fault": _with(_slow_links, "kill", "power", "isolate"),
    "loss": _alone(_packet_loss, 12),
    "loss-fault": _with(_packet_loss, "kill", "power", "isolate"),
    "throttle": _alone(_throttle, 10),
    "throttle-fault": _with(_throttle, "power", "isolate"),
    "crowd": _alone(_crowd, 9),
    "crowd-fault": _with(_crowd, "kill", "power", "isolate"),
}

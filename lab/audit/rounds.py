"""One round: a fresh cast under load and moves, one plot, and an orderly finish."""

import contextlib
import itertools
import os
import random
import threading
import time

from . import drains, faults, overload
from .cast import Cast
from .jobs import plots as jobs
from .logs import Logs
from .machines import NODES, Machines
from .mover import Mover
from .record import Record, now, wait_until
from .sockets import plots as sockets

PLOTS = faults.PLOTS | overload.PLOTS | drains.PLOTS | sockets.PLOTS | jobs.PLOTS
_WARM_UP = 1.5
#: Service is promised again this long after healing, so the next round begins no later.
_RECOVERY = 5
_DRAIN_MAX = 15
_LOAD_PERIOD = 0.25


def play(machines, directory, plot, seed, instead=None, actors=Cast):
    """`instead` befalls the cast of `plot` in its place."""
    os.makedirs(directory)
    record, dice = Record(directory), random.Random(seed)
    machines.set_flags(overload.FLAGS.get(plot, []))
    ids = machines.await_roster(60)
    if ids is None:
        raise SystemExit(f"the nodes do not agree on a roster; see the logs beside {directory}")
    logs = Logs(machines)
    threading.Thread(target=_watch_load, args=(machines, record), daemon=True).start()
    if plot in sockets.PLOTS | jobs.PLOTS:
        if plot in jobs.PLOTS:
            jobs.play(machines, record, dice, instead or PLOTS[plot], ids)
        else:
            sockets.play(machines, record, dice, instead or PLOTS[plot])
        _close_record(machines, record, logs, bool(machines.await_roster(0)))
        machines.start()
        return
    cast = actors(machines, record, dice, os.path.basename(directory), plot in overload.FLOODS)
    mover = Mover(machines, record, random.Random(dice.random()), cast, ids)
    mover.start()
    threading.Thread(target=_look, args=(machines, record), daemon=True).start()
    time.sleep(_WARM_UP)

    (instead or PLOTS[plot])(faults.Nemesis(machines, record, random.Random(dice.random()), mover, cast))
    healed = now()
    time.sleep(2)
    record.add("stop")
    record.raise_flag("stop")
    _finish(record, cast, mover)
    for node, door in cast.doors:
        with contextlib.suppress(OSError):
            machines.control(node).kill(door)
    time.sleep(max(0, healed + _RECOVERY - now()))
    whole = bool(machines.await_roster(0))
    cast.service.close()
    _close_record(machines, record, logs, whole)
    for node in NODES:
        for actor in mover.actors_on(node):
            with contextlib.suppress(OSError):
                machines.control(node).kill(cast.processes[actor])
    machines.start()


def _close_record(machines: Machines, record: Record, logs: Logs, whole: bool) -> None:
    logs.copy_to(record)
    record.add("over", crashed=machines.crashed(), whole=whole, daemons=machines.daemons)
    record.raise_flag("over")


def _finish(record, cast, mover):
    """The workers leave last, so that every caller finds one."""

    def busy():
        # Twice, since a process that moves can slip past one survey.
        found = {actor for node in NODES * 2 for actor in mover.actors_on(node)}
        found.update(it.name for it in cast.outsiders + cast.pipelines)
        return {actor for actor in found if not record.flag(f"done-{actor}")}

    wait_until(lambda: busy() <= set(cast.workers), _DRAIN_MAX, 0.2)
    record.raise_flag("close")
    wait_until(lambda: not busy(), _RECOVERY + 1, 0.2)
    for actor in busy() - {it.name for it in cast.pipelines}:
        record.add("stuck", actor=actor)


def _look(machines, record):
    """As an operator does, most of all when something is wrong."""
    for listing in itertools.cycle(["status", "ps", "streams", "nodes"]):
        if record.flag("stop"):
            return
        began = now()
        record.add("listing", command=listing, began=began, status=None, said="")
        status, said = machines.command(listing)
        record.add("listing", command=listing, began=began, status=status, said=said[:300] if status else "")
        time.sleep(0.5)


def _watch_load(machines, record):
    before = machines.seconds_kept_waiting()
    while not record.flag("over"):
        time.sleep(_LOAD_PERIOD)
        after = machines.seconds_kept_waiting()
        waits = {name: round(max(0, it - before.get(name, it)), 3) for name, it in after.items()}
        record.add("load", average=os.getloadavg()[0], waits=waits)
        before = after

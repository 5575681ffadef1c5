"""What befalls this cast: plots aimed at its doors, anchors and leader, and those of the other cast that fit."""

import contextlib
import os
import random
import signal
import time
from collections.abc import Callable

from .. import drains, faults
from ..faults import LONG, Nemesis
from ..machines import Machines
from ..model import DEADLINE
from ..record import Record, load, now, wait_until
from .cast import Cast
from .sightings import Sightings

Plot = Callable[[Nemesis], None]

#: Long enough for most programs to have moved with their first connections.
_WARM_UP = 4
_DEATHS, _SILENCES = ["kill", "power"], ["pause", "isolate", "mute", "deafen"]
_BORROWED = """crash out brief partition cut quick-restart borderline zone arbiter arbiter-restart overlap storm
    rolling-restart drain-several""".split()  # noqa: SIM905


def play(machines: Machines, record: Record, dice: random.Random, plot: Plot) -> None:
    sightings = Sightings(machines, record)
    sightings.start()
    cast = Cast(machines, record, dice)
    time.sleep(_WARM_UP)
    plot(Nemesis(machines, record, random.Random(dice.random()), sightings, cast))
    healed = now()
    # The last connections begin when service is due to be back.
    time.sleep(DEADLINE + 1.5)
    record.add("stop")
    cast.finish(healed)
    wait_until(lambda: not sightings.pids, DEADLINE)
    time.sleep(0.1)


def _strike(choose: Callable[[Nemesis], str], ways: list[str]) -> Plot:
    return lambda it: it.hold(LONG + 1.5, **it.harm(it.dice.choice(ways), choose(it)))


def _door(it: Nemesis) -> str:
    return it.cast.doors[0]


def _leader(it: Nemesis) -> str:
    return it.cast.show()["leader"]


def _dialler(it: Nemesis) -> str:
    """The name of a stage that calls a server outside."""
    route = it.dice.choice(["tcp", "tcp", "unix"])
    parties = (event for event in load(it.record.directory) if event["event"] == "party")
    return next(party["name"] for party in parties if party["route"] == route and party.get("home"))


def _anchor(it: Nemesis) -> str:
    return it.mover.birthplaces[_dialler(it)]


def _stage(it: Nemesis) -> str:
    return dict(it.mover.pids.keys())[_dialler(it)]


def _restart_doors(it: Nemesis) -> None:
    """As a supervisor would. That is no fault, so it excuses no error."""
    for node in it.cast.doors:
        began = now()
        status = it.machines.terminate([node], drains.TIMEOUT)
        it.machines.kill([node])
        it.machines.start([node])
        it.record.add("drain", nodes=[node], how="restart", began=began, status=status, said="")
        it.machines.await_roster(DEADLINE)
        time.sleep(2)


def _kill_programs(it: Nemesis) -> None:
    """Their nodes live on."""
    names = sorted({name for name, _ in it.mover.pids})
    victims, began = it.dice.sample(names, len(names) // 2), now()
    for (name, _), pid in it.mover.pids.items():
        if name in victims:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
    it.hold(1, killed=victims, began=began)


_PLOTS: dict[str, Plot] = {
    "door-dies": _strike(_door, _DEATHS),
    "door-out": _strike(_door, _SILENCES),
    "door-restart": _restart_doors,
    "leader-dies": _strike(_leader, _DEATHS),
    "leader-out": _strike(_leader, _SILENCES),
    "anchor-dies": _strike(_anchor, _DEATHS),
    "anchor-out": _strike(_anchor, _SILENCES),
    "stage-dies": _strike(_stage, _DEATHS),
    "stage-out": _strike(_stage, _SILENCES),
    "process-kill": _kill_programs,
    **{name: (faults.PLOTS | drains.PLOTS)[name] for name in _BORROWED},
}
PLOTS = {f"sockets-{name}": plot for name, plot in _PLOTS.items()}

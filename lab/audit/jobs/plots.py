"""What befalls this cast: plots aimed at a job's caller, keepers and stages, and those of the first cast that fit."""

import random
import time
from collections.abc import Callable

from .. import drains, faults
from ..faults import LONG, Nemesis
from ..machines import MEMBERS, Machines
from ..model import DEADLINE
from ..record import Record, wait_until
from .cast import Cast
from .mover import Mover

Plot = Callable[[Nemesis], None]

_WARM_UP = 3
_DEATHS, _SILENCES = ["kill", "power"], ["pause", "isolate", "mute", "deafen"]
_BORROWED = """brief partition cut quick-restart borderline zone arbiter arbiter-restart off-the-roster overlap
    storm wrong-mtu without-arbiter rolling-restart drain-several drain-then-crash""".split()  # noqa: SIM905


def play(machines: Machines, record: Record, dice: random.Random, plot: Plot, ids: dict[str, int]) -> None:
    mover = Mover(machines, record, random.Random(dice.random()), ids)
    cast = Cast(machines, record, random.Random(dice.random()))
    time.sleep(_WARM_UP)
    plot(Nemesis(machines, record, random.Random(dice.random()), mover, cast))
    time.sleep(DEADLINE + 1)
    record.add("stop")
    cast.finish()
    wait_until(lambda: not any(mover.seen.values()), DEADLINE)
    time.sleep(0.1)


def _node_of(it: Nemesis, part: str) -> str:
    """A survey can miss a process that is moving."""
    while not (nodes := it.mover.nodes_of(it.dice.choice(it.cast.lasting), part)):
        time.sleep(0.05)
    return str(it.dice.choice(nodes))


def _strike(part: str, ways: list[str], seconds: float = LONG) -> Plot:
    return lambda it: it.hold(seconds, **it.harm(it.dice.choice(ways), _node_of(it, part)))


def _caller_dies(it: Nemesis) -> None:
    """The moment that it has printed a job's id."""
    count = len(it.cast.homes)
    wait_until(lambda: len(it.cast.homes) > count, DEADLINE, 0.001)
    it.hold(LONG, **it.harm(it.dice.choice(_DEATHS), list(it.cast.homes.values())[-1]))


def _keepers_in_turn(it: Nemesis) -> None:
    for node in it.mover.nodes_of(it.dice.choice(it.cast.lasting), "keeper"):
        it.hold(2 * DEADLINE + 1, **it.harm(it.dice.choice(_DEATHS + _SILENCES), node))


def _keeper_out_without_arbiter(it: Nemesis) -> None:
    with it.fault(**{it.dice.choice(["dead", "paused"]): it.dice.sample(MEMBERS, 2)}):
        time.sleep(1)
        _strike("keeper", _SILENCES)(it)


_PLOTS: dict[str, Plot] = {
    "caller-dies": _caller_dies,
    "keeper-dies": _strike("keeper", _DEATHS),
    "keeper-out": _strike("keeper", _SILENCES),
    "keeper-long-out": _strike("keeper", _SILENCES, 13),
    "keeper-out-without-arbiter": _keeper_out_without_arbiter,
    "keepers-in-turn": _keepers_in_turn,
    "stage-dies": _strike("stage", _DEATHS),
    "stage-out": _strike("stage", _SILENCES),
    **{name: (faults.PLOTS | drains.PLOTS)[name] for name in _BORROWED},
}
PLOTS = {f"jobs-{name}": plot for name, plot in _PLOTS.items()}

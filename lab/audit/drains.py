"""Plots of maintenance. A node is switched off the moment that it is called drained.

That is not recorded as a fault, so it excuses nothing.
"""

import threading
import time

from .faults import LONG
from .machines import MEMBERS, NODES
from .record import now

#: A fault, the five seconds after it, and as much again.
TIMEOUT = 25


def _drain(it, nodes, how="drain"):
    began, machines = now(), it.machines
    if how == "signal":
        status, said = machines.terminate(nodes, TIMEOUT), ""
    else:
        status, said = machines.command(how, *nodes, "--close-doors", f"--timeout={TIMEOUT}s")
    it.record.add("drain", nodes=nodes, how=how, began=began, status=status, said=said[-600:])
    if status == 0:
        drops = [drop for node in nodes for drop in it.harm("power", node)["drops"]]
        it.unplugged.append(machines.drop(drops))
        machines.kill(nodes)
    else:
        for node in nodes:
            machines.command("uncordon", node)


def _restart(it):
    while it.unplugged:
        it.machines.heal(it.unplugged.pop())
    it.machines.start()


def _drainable(it):
    """The busiest first, of the nodes that have nothing that cannot move or be closed."""
    return sorted(it.cast.unanchored, key=lambda node: -len(it.mover.actors_on(node)))


def _one_after_another(it):
    """As in a rolling restart: the next begins as soon as the last is back."""
    for node, how in zip(_drainable(it), it.dice.sample(["drain", "leave", "signal"], 3)):
        _drain(it, [node], how)
        time.sleep(it.dice.choice([0, 1]))
        _restart(it)
        it.machines.await_roster(5)


def _several(it):
    _drain(it, _drainable(it)[:3])
    time.sleep(LONG)
    _restart(it)


def _then_crash(it):
    """What the drained node had a copy of must have a second one again."""
    _drain(it, _drainable(it)[:2])
    it.hold(LONG, dead=[max(NODES, key=lambda node: len(it.mover.actors_on(node)))])
    _restart(it)


def _meeting(choose_harm):
    def plot(it):
        node = _drainable(it)[0]
        drain = threading.Thread(target=_drain, args=(it, [node]))
        seconds, harm = choose_harm(it, node)
        drain.start()
        time.sleep(it.dice.uniform(0.05, it.dice.choice([0.3, 1.5])))
        it.hold(seconds, **harm)
        drain.join()
        # Long enough for an error to show, if the node was missed.
        time.sleep(LONG - 2)
        _restart(it)

    return plot


def _other(it, node):
    return it.dice.choice([other for other in NODES if other != node])


def _of_itself(it, node):
    return LONG, it.harm(it.dice.choice(["kill", "power", "isolate", "pause"]), node)


def _of_another(it, node):
    return LONG, it.harm(it.dice.choice(["kill", "power", "isolate", "pause"]), _other(it, node))


def _harmless(it, node):
    if it.dice.random() < 0.4:
        return LONG, {"dead": it.dice.sample(MEMBERS, 2)}
    return 1.2, it.harm(it.dice.choice(["pause", "isolate"]), it.dice.choice([node, _other(it, node)]))


PLOTS = {
    "rolling-restart": _one_after_another,
    "drain-several": _several,
    "drain-then-crash": _then_crash,
    "drain-struck": _meeting(_of_itself),
    "drain-bystander": _meeting(_of_another),
    "drain-harmless": _meeting(_harmless),
}

"""The faults. A round suffers one of `PLOTS`, which returns once everything is healed."""

import collections
import contextlib
import glob
import os
import signal
import threading
import time

from .machines import EVERYONE, MEMBERS, NODES, zone
from .record import now, wait_until

#: Long enough to show an error that comes late.
LONG = 6.5
#: Short enough that no error is allowed.
BRIEF = 1.2
#: Where a move stands after each turn that its source and its target are given.
PHASES = ("restored", "sealed", "prepared", "committed", "running")
#: A source that has sent fewer full packets to a stopped target is waiting neither for room nor for a word.
_PACKETS_A_TURN = 3


class Nemesis:
    def __init__(self, machines, record, dice, mover, cast):
        self.machines, self.record, self.dice, self.mover = machines, record, dice, mover
        self.cast = cast
        #: The cuts of nodes that were switched off on purpose, and how many faults keep each node paused.
        self.unplugged, self._pauses = [], collections.Counter()

    @contextlib.contextmanager
    def fault(self, dead=(), paused=(), drops=(), only=None, **traits):
        """In force from `struck` to `healing` for certain, and from `began` to its record at most."""
        began = now()
        cut = drops and self.machines.drop(drops, only)
        self._pauses.update(paused)
        self.machines.pause(paused)
        self.machines.kill(dead)
        struck = now()
        yield
        healing = now()
        if cut:
            self.machines.heal(cut)
        self._pauses.subtract(paused)
        began = min([began, *self.machines.resume([it for it in paused if not self._pauses[it]]).values()])
        self.machines.start(dead, empty_disks=self.dice.random() < 0.5)
        times = {"began": began, "struck": struck, "healing": healing}
        self.record.add("fault", dead=dead, paused=paused, drops=drops, only=only, **times | traits)

    def hold(self, seconds, **fault):
        with self.fault(**fault):
            time.sleep(seconds)

    def victim(self):
        """The busier of two nodes."""
        return max(self.dice.sample(NODES, 2), key=lambda node: len(self.mover.actors_on(node)))

    def node_of(self, actors):
        """Where one of these is, unless it has just moved on."""
        wanted = self.dice.choice(actors)
        return next((node for node in NODES * 2 if wanted in self.mover.actors_on(node)), NODES[0])

    def harm(self, how, victim):
        """One way of taking one node out, as the arguments of `fault`."""
        rest = [name for name in EVERYONE if name != victim]
        mute, deaf = ([victim], rest), (rest, [victim])
        return {
            "kill": {"dead": [victim]},
            "power": {"dead": [victim], "drops": [mute, deaf]},
            "pause": {"paused": [victim]},
            "isolate": {"drops": [mute, deaf]},
            "mute": {"drops": [mute]},
            "deafen": {"drops": [deaf]},
        }[how]


def _one_node(*ways, seconds=lambda dice: LONG):
    def plot(it):
        it.hold(seconds(it.dice), **it.harm(it.dice.choice(ways), it.victim()))

    return plot


def _brief(it):
    for how in it.dice.sample(["pause", "isolate", "mute", "deafen"], 2):
        it.hold(BRIEF, **it.harm(how, it.victim()))
        time.sleep(3)


def _partition(it):
    nodes, members = it.dice.sample(NODES, 4), it.dice.sample(MEMBERS, it.dice.randint(0, 2))
    side = nodes + members
    rest = [name for name in EVERYONE if name not in side]
    it.hold(LONG, drops=[(side, rest), (rest, side)])


def _cut(it):
    """Two groups lose each other, perhaps in one direction only. All others reach both."""
    nodes = it.dice.sample(NODES, 7)
    one, other = nodes[:3], nodes[3:]
    it.hold(LONG, drops=[(one, other), (other, one)][: it.dice.randint(1, 2)])


def _leaky_cut(*kinds):
    def plot(it):
        nodes = it.dice.sample(NODES, 7)
        one, other = nodes[:3], nodes[3:]
        it.hold(LONG + 2, drops=[(one, other), (other, one)], only=it.dice.choice(kinds))

    return plot


def _walled_in(it):
    """One node's data reaches nobody, though its heartbeats do, and there is no way round."""
    it.hold(LONG + 2, only=it.dice.choice(["links", "large"]), **it.harm("isolate", it.victim()))


def _wrong_mtu(it):
    """A node passes no large packet, in one direction or both. It is as likely to have only a stream's copy."""
    harm = it.harm(it.dice.choice(["isolate", "mute", "deafen"]), it.dice.choice(NODES))
    with it.machines.ethernet():
        it.hold(LONG + 2, only="large", **harm)


def _lone_reader_out(it):
    """For longer than a lease of the arbiter, with saved bytes unread on that node."""
    it.hold(12, **it.harm(it.dice.choice(["pause", "isolate"]), it.node_of(it.cast.lone_readers)))


def _streamer_dies(it):
    """What it has saved is still on its way to a TCP server that reads slowly."""
    it.hold(LONG, **it.harm(it.dice.choice(["kill", "power"]), it.node_of(it.cast.streamers)))


def _serves_node(*ways):
    def plot(it):
        it.hold(LONG, **it.harm(it.dice.choice(ways), it.cast.service.homes[0]))

    return plot


def _arbiter_restart(it):
    """Most members are back at once, having forgotten all, while a node's fault needs their verdict."""
    with it.fault(**it.harm(it.dice.choice(["kill", "power", "pause", "isolate"]), it.dice.choice(NODES))):
        time.sleep(it.dice.uniform(0, 3))
        it.hold(it.dice.uniform(0, 1), dead=it.dice.sample(MEMBERS, it.dice.randint(2, 3)))
        time.sleep(LONG)


def _one_relay(it):
    """Two halves reach each other only through two nodes, and then one of those dies."""
    relay, spare, *nodes = it.dice.sample(NODES, len(NODES))
    one, other = nodes[:5], nodes[5:]
    with it.fault(drops=[(one, other), (other, one)]):
        time.sleep(3)
        it.hold(LONG, **it.harm(it.dice.choice(["kill", "power", "pause"]), relay))


def _overlap(it):
    """Three nodes are taken out, each for long, and each before the last has been noticed."""
    ways = ["kill", "power", "pause", "isolate", "mute", "deafen"]
    threads = []
    for node in it.dice.sample(NODES, 3):
        threads.append(
            threading.Thread(target=it.hold, args=[LONG], kwargs=it.harm(it.dice.choice(ways), node))
        )
        threads[-1].start()
        time.sleep(it.dice.uniform(0.2, 4))
    for thread in threads:
        thread.join()


def _without_arbiter(it):
    with it.fault(**{it.dice.choice(["dead", "paused"]): it.dice.sample(MEMBERS, 2)}):
        time.sleep(1)
        it.hold(LONG, **it.harm(it.dice.choice(["kill", "power", "isolate", "pause"]), it.victim()))


def _off_the_roster(it):
    """Some nodes reach all but the arbiter, for longer than their lease."""
    nodes = it.dice.sample(NODES, 3)
    it.hold(12, drops=[(nodes, MEMBERS), (MEMBERS, nodes)])


def _zone(it):
    lost = zone(it.victim())
    it.hold(LONG, dead=[node for node in NODES if zone(node) == lost] + [it.dice.choice(MEMBERS)])


def _arbiter(it):
    members = it.dice.sample(MEMBERS, it.dice.randint(2, 3))
    with it.fault(**{it.dice.choice(["dead", "paused"]): members}):
        _brief(it)
        # What the brief faults left undecided must not hold anything up later.
        time.sleep(LONG)


def _node_and_member(it):
    it.hold(LONG, dead=[it.victim(), it.dice.choice(MEMBERS)])


def _kill_processes(it):
    """Their nodes live on. One that is moving just then dies on both, or on its source alone.

    Among them is one that has yet to take the ends that were sent to it.
    """
    actors = it.dice.sample([actor for node in NODES for actor in it.mover.actors_on(node)], 8)
    actors = sorted({*actors, *it.cast.late_takers})
    began = now()
    for entry in glob.glob("/proc/[0-9]*/cmdline"):
        with contextlib.suppress(OSError), open(entry) as command:
            if (words := command.read()) and any(f'"name": "{actor}"' in words for actor in actors):
                os.kill(int(entry.split("/")[2]), signal.SIGKILL)
    it.hold(LONG, killed=actors, began=began)


def _storm(it):
    """Brief faults and crashes, on top of each other."""
    with it.fault(dead=it.dice.sample(MEMBERS, it.dice.randint(0, 2))):
        for _ in range(5):
            how = it.dice.choice(["kill", "power", "pause", "isolate", "mute", "deafen"])
            with it.fault(**it.harm(how, it.dice.choice(NODES))):
                time.sleep(it.dice.uniform(0, 1.5))
                it.hold(it.dice.uniform(0, 1.5), paused=it.dice.sample(EVERYONE, 2))


def _mid_move(*ways):
    def plot(it):
        source, target = it.dice.sample(NODES, 2)
        phase, how = it.dice.choice(PHASES), it.dice.choice(ways)
        if how == "cut":
            harm = {
                "drops": it.dice.sample([([source], [target]), ([target], [source])], it.dice.randint(1, 2))
            }
        else:
            harm = it.harm(how, it.dice.choice([source, target]))
        move, stopped = _advance_moves(it, source, target, phase)
        with it.fault(**harm, move=move):
            if stopped not in harm.get("paused", ()):
                _let_run(it, stopped)
            time.sleep(LONG)

    return plot


def _advance_moves(it, source, target, phase):
    """Brings several moves to `phase` by letting the two nodes run in turns, some 30 ms each.

    Returns the moves as the record has them, and which of the two is left stopped.
    """
    elsewhere = [(actor, node) for node in NODES for actor in it.mover.movable_on(node)]
    chosen = [pair for pair in dict(it.dice.sample(elsewhere, 5)).items() if it.mover.reserve(pair[0])]
    for actor, node in chosen:
        if node != source:
            it.mover.move(actor, node, source)
    actors = [actor for actor, _ in chosen if actor in it.mover.actors_on(source)]
    it.record.raise_flag("gate")
    for actor in actors:
        it.record.raise_flag(f"gated-{actor}")
        threading.Thread(target=it.mover.move, args=(actor, source, target), daemon=True).start()
    waiting = lambda: [actor for actor in actors if it.record.flag(f"waiting-{actor}")]
    wait_until(lambda: waiting() == actors, 2, 0.002)
    move = {"actors": waiting(), "source": source, "target": target, "phase": phase, "lags": False}
    it.machines.pause([source])
    it.record.lower_flag("gate")
    time.sleep(0.15)
    running, stopped = target, source
    with it.machines.counting_full_packets(source, target) as sent:
        for turn in PHASES[1 : PHASES.index(phase) + 1]:
            if turn == "prepared":
                move["lags"] = not _finish_sealing(it, source, target, sent)
            running, stopped = stopped, running
            _give_turn(it, running, stopped)
    return move, stopped


def _finish_sealing(it, source, target, sent):
    """A large seal crosses in several turns. Returns whether all of it has left the source."""
    for _ in range(5):
        if sent() < _PACKETS_A_TURN:
            return True
        _give_turn(it, target, source)
        _give_turn(it, source, target)
    return False


def _give_turn(it, node, other):
    it.machines.pause([other])
    _let_run(it, node)
    time.sleep(0.03)
    it.machines.await_idle(node)


def _let_run(it, node):
    """On a busy machine a turn can take seconds, so the wait for it is recorded as the pause that it is."""
    for began in it.machines.resume([node]).values():
        times = {"began": began, "struck": began, "healing": began}
        it.record.add("fault", dead=[], paused=[node], drops=[], only=None, **times)


PLOTS = {
    "crash": _one_node("kill", "power"),
    "mid-move-crash": _mid_move("kill", "power"),
    "mid-move-cut": _mid_move("cut", "isolate", "pause", "mute", "deafen"),
    "brief": _brief,
    "out": _one_node("pause", "isolate", "mute", "deafen"),
    "partition": _partition,
    "cut": _cut,
    "quick-restart": _one_node("kill", seconds=lambda dice: dice.uniform(0, 1)),
    "borderline": _one_node("pause", "isolate", "mute", "deafen", seconds=lambda dice: dice.uniform(3, 4.6)),
    "firewall": _leaky_cut("links", "udp"),
    "black-hole": _leaky_cut("large"),
    "lossy": _leaky_cut("some"),
    "off-the-roster": _off_the_roster,
    "process-kill": _kill_processes,
    "zone": _zone,
    "arbiter": _arbiter,
    "node-and-member": _node_and_member,
    "storm": _storm,
    "walled-in": _walled_in,
    "wrong-mtu": _wrong_mtu,
    "lone-reader-out": _lone_reader_out,
    "streamer-dies": _streamer_dies,
    "arbiter-restart": _arbiter_restart,
    "serve-home-dies": _serves_node("kill", "power"),
    "serve-home-out": _serves_node("pause", "isolate"),
    "one-relay": _one_relay,
    "overlap": _overlap,
    "without-arbiter": _without_arbiter,
}

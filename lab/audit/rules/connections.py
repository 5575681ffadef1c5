"""The rules about programs' own sockets and a detached service, known by what both sides of each connection noted."""

import collections
import math
from collections.abc import Iterator

from ..model import DEADLINE, PROMPTLY, Fault, Finding, Round
from ..sockets.cast import ROUTES, WORKERS
from ..sockets.model import Party, Talk
from ..sockets.talk import ANSWERER, CALLER
from ..timeline import Outage
from .harm import Harm


def check(played: Round, harm: Harm) -> Iterator[Finding]:
    talks, answers = played.sockets.talks.values(), collections.defaultdict(list)
    for talk in talks:
        if talk.side == ANSWERER:
            answers[talk.lane].append(talk)
        if talk.outcome == "ETIMEDOUT" or min(talk.ended, talk.party.gone) == math.inf:
            yield Finding("hang", min(talk.ended, played.over), str(talk))
        yield from _cells(talk)
    connections = []
    for call in (it for it in talks if it.side == CALLER and it.lane is not None):
        taken = answers.pop(call.lane, [])
        if len(taken) > 1:
            yield Finding("accepted-twice", taken[1].began, f"{call}; {len(taken)} had it")
        connections.append(_Connection(played, harm, call, taken[0] if taken else None))
    doomed = [party for it in connections if (party := it.doomed_caller())]
    for connection in connections:
        yield from connection.check(doomed)
    for stray in (it for lane, taken in answers.items() if lane is not None for it in taken):
        yield Finding("misrouted", stray.began, f"{stray}, which nobody called")
    if played.sockets.removal:
        yield from _service(played)
        yield from _coverage(played)


def _cells(talk: Talk) -> Iterator[Finding]:
    if talk.runs is None:
        yield Finding("corrupt", talk.ended, str(talk))
    expected = 0
    for lane, side, first, count in talk.runs or ():
        if lane != talk.lane or side == talk.side:
            yield Finding("misrouted", talk.ended, f"{talk}: {talk.runs}")
        elif first != expected:
            yield Finding("twice" if first < expected else "lost", talk.ended, f"{talk}: {talk.runs}")
        expected = first + count


def _service(played: Round) -> Iterator[Finding]:
    removal = played.sockets.removal
    shown = removal["shown"]
    if shown.get("ready") != WORKERS or any(door["state"] != "open" for door in shown["doors"]):
        yield Finding("not-repaired", removal["t"], f"the service ended as {shown}")
    left = [it.name for it in played.sockets.parties.values() if not it.outside and it.gone == math.inf]
    if removal["status"] or left:
        yield Finding("left-over", played.over, f"`remove` exited {removal['status']}, and {left} ran on")


def _coverage(played: Round) -> Iterator[Finding]:
    """A round in which no connection was carried through a move has tested nothing."""
    whole = [it for it in played.sockets.talks.values() if it.outcome == "END"]
    if missing := set(ROUTES) - {it.party.route for it in whole if _has_moved(it.party, it.began, it.ended)}:
        yield Finding("idle-plot", played.stopped, f"no connection outlasted a move on the routes {missing}")


def _has_moved(party: Party, since: float, until: float) -> bool:
    """Whether it surely left the node that it was on at first."""
    first = party.places(since, since)
    return any(
        not first & party.places(t, t)
        for it in party.stays
        if since < (t := it.ended + 1e-6) < min(until, party.gone)
    )


class _Connection:
    def __init__(self, played: Round, harm: Harm, call: Talk, answer: Talk | None) -> None:
        self._played, self._harm, self._call, self._answer = played, harm, call, answer
        self._route = call.party.route
        #: The node that terminates it. There are two candidates if its stage was moving as it connected.
        self._terminus: set[str] = set()
        if call.party.door:
            self._terminus = {call.party.door}
        elif self._route != "declared":
            self._terminus = call.party.places(call.began, min(call.connected, call.ended))
        everyone = played.sockets.parties.values()
        self._servers = [it for it in everyone if (it.route, it.side) == (self._route, ANSWERER)]
        #: Until a program has noted that it has the connection, any might have had it.
        self._parties = [call.party, *([answer.party] if answer else self._servers)]

    def doomed_caller(self) -> Party | None:
        """A Unix socket that is shut down for writing cannot show a loss, so its program is killed instead."""
        call = self._call
        is_mute = self._route in ("unix", "declared") and call.closed < math.inf and not call.outcome
        return call.party if is_mute and self._may_fail(call.party.gone) else None

    def check(self, doomed: list[Party]) -> Iterator[Finding]:
        for talk, other in (self._call, self._answer), (self._answer, self._call):
            if talk:
                yield from self._ending(talk, other, doomed)
            if talk and other:
                for fault in self._played.faults:
                    yield from self._lateness(talk, other, fault)
        for began, ended in self._call.waits:
            yield from self._wait(began, ended)

    def _ending(self, talk: Talk, other: Talk | None, doomed: list[Party]) -> Iterator[Finding]:
        text = f"{talk}; the other side: {other}"
        is_orphan = other and other.party in doomed and other.party.gone < talk.ended + PROMPTLY
        may_fail = lambda: is_orphan or self._may_fail(talk.ended)
        if other and other.sent is not None and talk.heard > other.sent:
            yield Finding("corrupt", talk.ended, text)
        if talk.heard_end < math.inf:
            is_whole = (
                other and other.closed < talk.heard_end and (not talk.outcome or talk.heard == other.sent)
            )
            if not is_whole and not (self._ends_as_under_a_shell(talk) and may_fail()):
                yield Finding("false-end", talk.heard_end, text)
        if talk.outcome not in (None, "END") and not may_fail():
            yield Finding("needless-error", talk.ended, text)

    def _ends_as_under_a_shell(self, talk: Talk) -> bool:
        """A server sees a dead client's end if the socket is a Unix one, or is still the kernel's own."""
        if talk.side != ANSWERER or not talk.party.outside:
            return False
        return self._route == "unix" or not _has_moved(self._call.party, self._call.connected, talk.heard_end)

    def _nodes(self, parties: list[Party], since: float, until: float) -> set[str]:
        present = [it for it in parties if it.places(since, until)]
        homes = {it.home for it in present if it.home}
        return self._terminus.union(homes, *(it.places(since, until) for it in present))

    def _strikes(self, outage: Outage, parties: list[Party], until: float) -> bool:
        return outage.nodes <= self._nodes(parties, outage.began, min(until, outage.ended))

    def _may_fail(self, when: float) -> bool:
        began, failed = self._call.began, min(when, self._played.over)
        recent = (it for it in self._played.faults if it.began < failed and began < it.struck + DEADLINE)
        if any(party.name in fault.killed for fault in recent for party in self._parties):
            return True
        # A declared path is a name, and a node that cannot look a name up refuses to open it.
        if self._route == "declared" and not self._answer:
            here = self._call.party.places(began, failed)
            if any(self._played.timeline.keeps_from_arbiter(node, began, failed) for node in here):
                return True
        outages = [it for it in self._played.timeline.outages if it.began < failed < it.ended + DEADLINE]
        blows = [it for it in outages if self._strikes(it, self._parties, failed)]
        if self._answer or not blows or any(began < it.struck + DEADLINE for it in blows):
            return bool(blows)
        # Five seconds into a fault, a new connection must find a server if one is within reach.
        present = (it for it in self._servers if it.places(began, began) and it.gone > failed)
        return all(
            any(self._strikes(it, [self._call.party, server], failed) for it in blows) for server in present
        )

    def _places(self, talk: Talk, since: float, until: float) -> set[str]:
        return self._terminus if talk.party.outside else talk.party.places(since, until)

    def _lateness(self, talk: Talk, other: Talk, fault: Fault) -> Iterator[Finding]:
        due, told = fault.struck + DEADLINE, min(talk.ended, talk.party.gone, self._played.over)
        if max(talk.began, other.began) > fault.began or told <= due:
            return
        here, there = (self._places(it, fault.began, due) for it in (talk, other))
        is_dead = there <= set(fault.dead) or (other.party.name in fault.killed and other.party.gone < due)
        if there and (is_dead or self._played.timeline.surely_parts(here, there, fault.struck, due)):
            wakings = [it.ended for it in self._played.faults if here & set(it.paused) and it.began < due]
            if not talk.party.outside:
                wakings += [
                    it.t for it in self._played.stage_moves if it.source in here and it.t < told + PROMPTLY
                ]
            limit = "A" if told <= max(wakings, default=0) + PROMPTLY else None
            text = f"{talk}, on {here}, {told - fault.struck:.3f} s after it lost {there}"
            yield Finding("late-error", due, text, limit, told - due, here)

    def _wait(self, began: float, ended: float) -> Iterator[Finding]:
        nodes, own = self._nodes(self._parties, began, ended), self._places(self._call, began, ended)
        due = self._harm.due(nodes, began, own & {node for it in self._played.faults for node in it.paused})
        for drain in self._played.drains:
            if drain.how == "restart" and self._terminus & set(drain.nodes) and drain.began < due:
                due = max(due, drain.t + DEADLINE)
        if ended > due:
            text = f"{self._call}, with a wait of {ended - began:.3f} s from {began:.3f}"
            yield Finding("stall", due, text, None, ended - due, nodes)

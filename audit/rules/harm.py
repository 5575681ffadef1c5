"""Which holds a round's faults were entitled to break. Every excuse that the audit makes starts here."""

from ..model import DEADLINE


class Harm:
    def __init__(self, played):
        self._played = played
        #: With faults on top of each other, any error is excused. Wrong answers and hangs are not.
        self.storm = len(played.faults) > 1 and bool(played.severe)
        #: The one fault that may cause errors, if there is just one.
        self.fault = played.severe[0] if played.severe and not self.storm else None
        #: Dead, aborted, or out of touch with others on their stream.
        self.struck = {hold for hold in played.holds.values() if self._is_struck(hold)}

    def places(self, actor, until=None):
        return self._played.actors[actor].places(self.fault.began, until or self.fault.ended)

    def may_fail(self, hold):
        """A shared endpoint may fail only when all of the other side is gone."""
        opposite = self._played.opposite(hold)
        if hold in self.struck or not opposite:
            return hold in self.struck or self._stranger_is_struck(hold)
        remaining = [it for it in opposite if it not in self.struck and not self._has_left(it)]
        return not remaining and any(it in self.struck for it in opposite)

    def may_lose_a_writer(self, hold):
        writers = self._played.opposite(hold)
        return self.may_fail(hold) or any(map(self.may_fail, writers))

    def is_out_of_touch(self, actor, others):
        """Whether it may have been alone, or cut from one of `others` while neither was alone."""
        if self.fault is None:
            return self.storm
        here = self.places(actor)
        if (here & self.fault.alone) - set(self.fault.dead):
            return True
        there = set().union(*(self.places(other) for other in others)) - self.fault.alone
        return any(self.fault.parts(a, b) for a in here - self.fault.alone for b in there)

    def is_gone(self, actor):
        """Dead, or perhaps on a node that nobody could reach."""
        actor = self._played.actors[actor]
        if actor.outside and self.fault and self.places(actor.name) & self.fault.alone:
            return True
        return actor.fate == "dead" or self.is_out_of_touch(actor.name, [])

    def is_surely_parted(self, hold, until):
        """Whether no hold on the other side can have been in reach, from the fault up to `until`."""
        opposite = [
            it for it in self._played.opposite(hold) if not self._closed_before(it, self.fault.struck)
        ]
        here = self.places(hold.actor, until)
        there = set().union(
            *(self.places(it.actor, until) for it in opposite if not self._is_killed(it.actor))
        )
        return (
            not self.fault.leaky
            and bool(opposite)
            and all(self.fault.parts(a, b) for a in here for b in there)
        )

    def sharers(self, name):
        """The actors that accept on a listener, or read a FIFO."""
        holds = self._played.streams.get(name, [])
        readers = {hold.actor for hold in holds if not hold.writes}
        return readers or {it.actor for it in self._played.calls if it.op == "accept" and it.name == name}

    def _is_killed(self, actor):
        return actor in self.fault.killed and self._played.actors[actor].fate == "dead"

    def _is_struck(self, hold):
        if self.fault and self._closed_before(hold, self.fault.began - DEADLINE):
            return False
        if self.is_gone(hold.actor) or hold.first("abort"):
            return True
        return self.is_out_of_touch(hold.actor, {it.actor for it in self._played.streams[hold.stream]})

    def _stranger_is_struck(self, hold):
        """A connection on which nothing arrived, so that its other end is not known."""
        if hold.accepted:
            others = {it.actor for it in self._played.holds.values() if it.listener and not it.accepted}
        else:
            others = self.sharers(hold.listener)
        return any(map(self.is_gone, others)) or self.is_out_of_touch(hold.actor, others)

    def _has_left(self, hold):
        """It closed of its own accord, and not because its stream had ended."""
        return hold.visitor or (hold.first("close") and (hold.writes or not hold.first("read")))

    @staticmethod
    def _closed_before(hold, t):
        close = hold.first("close")
        return close is not None and close.outcome == "OK" and close.ended < t

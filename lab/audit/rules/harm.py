"""What a round's faults were entitled to break or to delay. Every excuse that the audit makes starts here.

An excuse names an outage of a node on which the stream depended at that time, and lasts for a bounded time.
"""

import collections
import functools
import itertools
import math

from ..model import DEADLINE, PROMPTLY

#: Why a process or a hold may have lost its peers. `limit` is as in a `Finding`.
Blow = collections.namedtuple("Blow", "began struck ended limit", defaults=[None])
#: A standby learns within this that every reader has come to rest with the holder.
_PINNING = 2.0
#: Every copy knows within this that a read has returned, unless a fault or overload is in the way.
_CONFIRMING = 1.0


class Harm:
    def __init__(self, played):
        self._played, self._timeline = played, played.timeline
        for name in ("death", "_blows_to_hold", "sharers", "_may_have_bytes"):
            setattr(self, name, functools.cache(getattr(self, name)))

    # Where things were.

    def places(self, actors, since, until):
        return set().union(*(self._played.actors[it].places(since, until) for it in actors))

    def is_shared(self, stream):
        holds = self._played.streams[stream]
        return sum(not it.writes for it in holds) > 1 or any(it.named for it in holds)

    def sharers(self, name):
        """The actors that accept on a listener, or read a FIFO."""
        readers = self._readers(name) if name in self._played.streams else ()
        return readers or {it.actor for it in self._played.calls if it.op == "accept" and it.name == name}

    def copies(self, stream, since, until):
        """For each inbox that may be this stream's, the nodes that had each role in it.

        A client never learns its inbox's id, so these are all that were held where one of its readers was.
        """
        homes = self.places(self._readers(stream), since - DEADLINE, until)
        roles = [it for it in self._played.roles if it.began < until and since - DEADLINE < it.ended]
        copies = {
            it.of: collections.defaultdict(set) for it in roles if it.role == "Holder" and it.node in homes
        }
        for it in roles:
            if it.of in copies and since < it.ended:
                copies[it.of][it.role].add(it.node)
        return list(copies.values())

    def depended_on(self, stream, since, until):
        nodes = self.places({it.actor for it in self._played.streams[stream]}, since, until)
        for roles in self.copies(stream, since, until) if self.is_shared(stream) else ():
            nodes |= roles["Holder"] | roles["Standby"]
        return nodes

    def death(self, name, *, by_crash=False):
        """The earliest and the latest moment at which a fault can have killed it."""
        actor = self._played.actors[name]
        if actor.fate != "dead" and not actor.outside:
            return math.inf, math.inf
        # The audit kills only the daemon, and a program can go on sleeping without one.
        served = (it.ended for it in actor.calls if it.outcome and it.op != "sleep" and not actor.outside)
        last = max(served, default=0)
        faults = [
            it
            for it in self._played.faults
            if (name in it.killed and not by_crash)
            or (it.ended > last and actor.places(it.began, it.struck) & set(it.dead))
        ]
        return (
            min((it.began for it in faults), default=math.inf),
            (min if actor.outside else max)((it.struck for it in faults), default=math.inf),
        )

    # What may fail.

    def excuse(self, hold, call):
        """The blow that allows this error, or `None`. A shared end fails only when all of the other side is gone."""
        own, opposite = self.blow_to(hold, call.ended), self._played.opposite(hold)
        if not opposite:
            return own or self._blow_to_a_stranger(hold, call.ended)
        blows = {it: self.blow_to(it, call.ended) for it in opposite}
        if call.outcome == "SKIPPED":
            return _best([own, *self._blows_to_grants(hold, call.ended)])
        if call.outcome == "WRITER_LOST":
            return _best([own, *blows.values(), *self._blows_to_grants(hold, call.ended)])
        needed = [blow for it, blow in blows.items() if blow or not self._has_left(it)]
        theirs = max(needed, key=lambda it: it.limit or "") if needed and all(needed) else None
        return _best([own, theirs])

    def _blows_to_grants(self, hold, until):
        """Those that struck another sharer in a read or just after one. No end is clean while its bytes are in doubt."""
        for sharer in (it for it in self._played.streams[hold.stream] if not it.writes and it is not hold):
            if blow := self.blow_to(sharer, until):
                reads = (it for it in sharer.calls if it.op == "read" and it.began < min(until, blow.ended))
                if any(it.outcome is None or it.ended > blow.began - _CONFIRMING for it in reads):
                    yield blow

    def blow_to(self, hold, until):
        """What may have ended this hold by then. A blow that it has outlived excuses nothing any more."""
        blows = (it for it in self._blows_to_hold(hold) if it.began < until)
        return _best(it for it in blows if not self._has_outlived(hold, it, until))

    def blows_to(self, name, others=lambda outage: set()):
        """Its death, its node's outages, and its partings from the nodes that `others` gives."""
        actor, (earliest, latest) = self._played.actors[name], self.death(name)
        if earliest < math.inf:
            yield Blow(earliest, latest, math.inf, "F" if actor.outside else None)
        for outage in self._timeline.outages:
            here = actor.places(outage.began, outage.ended)
            if outage.dead or not outage.nodes & here:
                continue
            if len(outage.nodes) == 1 or any(
                outage.nodes - {it} <= others(outage) for it in outage.nodes & here
            ):
                yield Blow(outage.began, outage.struck, outage.ended)
        for move in actor.moves:
            for outage in self.doubts(move):
                yield Blow(outage.began, outage.struck, max(outage.ended, move.ended), "B")

    def doubts(self, move):
        """The outages in which the two nodes of a move had lost each other, and neither could get a verdict.

        Only a target that has the whole process can ask for one, and it then wins against a source that cannot ask.
        So the target of a move that was refused had none to get, if the outage struck after the seal.
        """
        nodes, seen = {move.source, move.target}, self._played.actors[move.actor].seen
        is_sealed = lambda it: move.began < it.struck and not any(it.struck + PROMPTLY < t < it.ended - PROMPTLY for t, _ in seen)
        is_unprepared = lambda it: move.outcome == "Refused" and it.nodes == nodes and is_sealed(it)
        return [
            it
            for it in self._timeline.among(nodes, move.began, move.ended)
            if self._has_no_verdict(move.source, it) and (is_unprepared(it) or self._has_no_verdict(move.target, it))
        ]

    # What must fail.

    def is_surely_parted(self, hold, since, until, *, by_crash=False, data_only=False):
        """Whether no hold on the other side can have been alive and in reach, at any moment of that time."""
        opposite = {it.actor for it in self._played.opposite(hold) if not _closed_before(it, since)}
        living = [it for it in opposite if self.death(it, by_crash=by_crash)[1] > since]
        here, there = self.places([hold.actor], since, until), self.places(living, since, until)
        return bool(opposite) and self._timeline.surely_parts(here, there, since, until, data_only=data_only)

    # What may wait.

    def due(self, nodes, began, waiting_on=frozenset()):
        """When a wait that depends on `nodes` must be over, one way or the other.

        An outage that lasts owes an error five seconds after it struck, and one that heals sooner owes service five
        seconds after that. Only an outage of one of `waiting_on` holds things up for as long as it lasts.
        """
        delays = [(it.began, it.t) for it in self._played.strains]
        for it in self._timeline.among(nodes, began - DEADLINE, math.inf):
            lasts = it.dead or (it.ended > it.struck + DEADLINE and not it.nodes <= waiting_on)
            # What began during an outage may find it healed just before its own five seconds are up.
            heals = not it.dead and began > it.struck and it.ended < began + DEADLINE
            delays.append((it.began, it.struck if lasts and not heals else it.ended))
        due = began + DEADLINE
        for start, end in sorted(delays):
            due = max(due, end + DEADLINE) if start < due else due
        return due

    def verdict_due(self, stream, actor, since, until):
        """Limit C: until when an actor may have waited for a verdict on a shared stream, if it did so in that time.

        That takes an outage of a node with a copy, a reader away from the holder, saved bytes to keep, and a copy on
        the actor's own side of the outage that could get no verdict.
        """
        due = -math.inf
        for outage in self._timeline.outages if self.is_shared(stream) else ():
            span = outage.began, outage.struck + DEADLINE
            here, at = self.places([actor], *span), outage.struck
            is_beyond = lambda node: self._timeline.surely_parts(here, {node}, at, at, data_only=True)
            for roles in self.copies(stream, outage.began, outage.struck):
                pair = roles["Holder"] | roles["Standby"]
                struck = roles["Standby"] and outage.nodes <= pair and outage.began < until
                is_split = struck and self._has_reader_away(stream, roles["Holder"], *span)
                if is_split and self._may_have_bytes(stream, *span):
                    for node in itertools.filterfalse(is_beyond, pair):
                        due = max(due, self._timeline.has_arbiter_again(node, *span) + DEADLINE)
        return due if since < due else -math.inf

    def runs_again(self, name, due):
        """Limit A: when a process that is paused or frozen around `due` has had its moment to hear the news."""
        actor = self._played.actors[name]
        halts = [(it.began, it.ended) for it in actor.moves if it.ended < math.inf]
        halts += [
            (it.began, it.ended)
            for it in self._played.faults
            if actor.places(it.began, it.ended) & set(it.paused)
        ]
        for began, ended in sorted(halts):
            due = max(due, ended + PROMPTLY) if began < due else due
        return due

    def _readers(self, stream):
        return {it.actor for it in self._played.streams[stream] if not it.writes}

    def _has_reader_away(self, stream, holders, since, until):
        """Whether some reader may have been elsewhere than at rest on the holder's node."""
        since -= _PINNING
        holds = [it for it in self._played.streams[stream] if not it.writes]
        moves = (move for it in holds for move in self._played.actors[it.actor].moves)
        return (
            any(it.message or it.t > since for it in holds)
            or any(it.began < until and since < it.ended for it in moves)
            or len(self.places(self._readers(stream), since, until) | holders) > 1
        )

    def _may_have_bytes(self, stream, since, until):
        """Whether a copy may have had bytes in that time of which it did not know that they had been read."""
        calls = [call for hold in self._played.streams[stream] for call in hold.calls]
        is_taken = lambda call: call.outcome in ("OK", "UNKNOWN", None) or len(call.writes) > 1
        writes = (it for it in calls if it.op == "write" and it.began < until and is_taken(it))
        reads = [it for it in calls if it.op == "read" and it.runs and it.ended < since]
        if sum(write[2] for it in writes for write in it.writes) != sum(run[3] for it in reads for run in it.runs):
            return True
        for read in {it.hold: it for it in reads}.values():
            span = read.ended, read.ended + _CONFIRMING
            nodes = self.depended_on(stream, *span)
            if span[1] > since or self._timeline.disturbs(nodes, *span) or self._played.strains_at(*span):
                return True
            if self._played.starvation(nodes, *span) > PROMPTLY:
                return True
        return False

    def _blows_to_hold(self, hold):
        holds, shared = self._played.streams[hold.stream], self.is_shared(hold.stream)
        readers = {it.actor for it in holds if not it.writes and it is not hold}

        def inboxes(outage):
            copies = self.copies(hold.stream, outage.began, outage.ended) if shared else ()
            homes = self.places(readers, outage.began, outage.ended)
            return homes.union(*(it["Holder"] for it in copies if it["Standby"]))

        blows = list(self.blows_to(hold.actor, inboxes))
        blows += self._losses_of_both_copies(hold.stream) if shared else ()
        if abort := hold.first("abort"):
            blows.append(Blow(abort.began, abort.began, math.inf))
        return [
            it
            for it in blows
            if hold.made < it.ended + DEADLINE and not _closed_before(hold, it.began - DEADLINE)
        ]

    def _losses_of_both_copies(self, stream):
        """Limit C."""
        for outage in self._timeline.outages:
            until = outage.struck + DEADLINE
            for roles in self.copies(stream, outage.began, outage.struck):
                pair = roles["Holder"] | roles["Standby"]
                if roles["Standby"] and outage.nodes <= pair:
                    others = pair - outage.nodes or pair
                    both = len(outage.nodes) == 1 and self._timeline.among(others, outage.began, until)
                    if both or any(self._has_no_verdict(it, outage) for it in others):
                        yield Blow(outage.began, outage.struck, max(until, outage.ended), "C")

    def _has_no_verdict(self, node, outage):
        return self._timeline.keeps_from_arbiter(node, outage.began, outage.struck + DEADLINE)

    def _blow_to_a_stranger(self, hold, until):
        """A connection on which nothing arrived, so that its other end is not known."""
        if hold.accepted:
            others = {it.actor for it in self._played.holds.values() if it.listener and not it.accepted}
        else:
            others = self.sharers(hold.listener)
        there = lambda outage: self.places(others, outage.began, outage.ended)
        blows = [*self.blows_to(hold.actor, there), *(it for other in others for it in self.blows_to(other))]
        # A connection is made or refused in five seconds, and may then lie in a backlog for as long again.
        is_recent = lambda it: (
            hold.t < (it.struck + DEADLINE if it.ended == math.inf else it.ended) + DEADLINE
        )
        return _best(it for it in blows if it.began < until and is_recent(it))

    def _has_outlived(self, hold, blow, until):
        """Whether it was served after the blow had long been healed.

        A sole reader is served from its own node, so for that one it is the writers who show it.
        """
        if self._played.actors[hold.actor].outside:
            return False
        if not (hold.writes or self.is_shared(hold.stream)):
            writers = self._played.opposite(hold)
            return bool(writers) and all(self._has_outlived(it, blow, until) for it in writers)
        served = (it for it in hold.calls if it.op == ("write" if hold.writes else "read"))
        return any(
            it.outcome == "OK" and blow.ended + DEADLINE < it.began < it.ended < until for it in served
        )

    def _has_left(self, hold):
        """It closed of its own accord, and not because its stream had ended."""
        return hold.visitor or (hold.first("close") and (hold.writes or not hold.first("read")))


def _best(blows):
    """One that needs no limit, if there is one."""
    return min(filter(None, blows), key=lambda it: it.limit or "", default=None)


def _closed_before(hold, t):
    close = hold.first("close")
    return close is not None and close.outcome == "OK" and close.ended < t

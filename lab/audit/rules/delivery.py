"""The rules about bytes: where they go, in what order, how often, and how a stream ends."""

import collections
import functools
import math

from ..model import DEADLINE, Finding

#: A queue has followed its only reader within this.
_SETTLING = 1.0
#: What a sharer's read gets if a fault has parted it from the queue.
_PARTED = ("LOST", "CUT_OFF")
#: A read that has ended so has left no claim behind.
_ANSWERED = ("OK", "END", "WRITER_LOST")

Write = collections.namedtuple("Write", "hold call cells fate")


def check(played, harm):
    writes = {}
    for hold in played.holds.values():
        for call in hold.calls:
            if call.op == "write" and hold.writes:
                fate = _fate(call, played.actors[hold.actor])
                writes.update({(lane, n): Write(hold, call, cells, fate) for lane, n, cells in call.writes})
    by_stream = collections.defaultdict(dict)
    for key, write in writes.items():
        by_stream[write.hold.stream][key] = write
    for name, holds in played.streams.items():
        yield from Stream(played, harm, name, holds, by_stream[name]).check()


def _fate(call, actor):
    # TCP's own buffers take a write, and promise nothing. Of writes in flight, any prefix may arrive.
    if actor.outside or call.outcome in (None, "UNKNOWN") or (call.outcome != "OK" and len(call.writes) > 1):
        return "unknown"
    return "saved" if call.outcome == "OK" else "refused"


class Stream:
    def __init__(self, played, harm, name, holds, writes):
        self.played, self.harm, self.name, self.writes = played, harm, name, writes
        self.readers = [hold for hold in holds if not hold.writes]
        is_read = lambda call: call.op == "read" and call.outcome not in ("TIMED_OUT", "ARBITER_UNAVAILABLE")
        self.reads = {it: list(filter(is_read, it.calls)) for it in self.readers}
        self.recoveries = [call for it in self.readers for call in it.calls if call.op == "recover"]
        self.shared = harm.is_shared(name)

    def check(self):
        strays = list(self._provenance())
        yield from strays
        if not strays:
            for rule in (
                self._once,
                self._order,
                self._bounds,
                self._order_among_readers,
                self._completeness,
                self._endings,
            ):
                yield from rule()

    def _found(self, rule, call, text):
        return Finding(rule, call.ended if call.outcome else call.began, f"{self.name}: {text}: {call}")

    def _provenance(self):
        if sum(hold.accepted for hold in self.readers) > 1:
            yield self._found("accepted-twice", self.reads[self.readers[1]][0], "a second acceptor")
        for call in sum(self.reads.values(), self.recoveries):
            if call.runs is None:
                yield self._found("corrupt", call, "bytes that nobody wrote")
            for lane, number, *_ in call.runs or ():
                write = self.writes.get((lane, number))
                if write is None or write.call.began > call.ended:
                    yield self._found("misrouted", call, f"write {lane}.{number} is not this stream's")
                elif write.fate == "refused":
                    yield self._found("refused-but-delivered", call, f"it got ({write.call})")
        for hold in self.readers:
            for call in self.reads[hold]:
                if call.outcome == "OK" and getattr(call, "passed", 0) != hold.carrier:
                    yield self._found("parcel", call, f"{call.passed} descriptors came with a message")

    def _pieces(self, calls):
        pieces = collections.defaultdict(list)
        for call in calls:
            for lane, number, first, count in call.runs:
                pieces[lane, number].append((first, first + count, call))
        return {key: sorted(it, key=lambda piece: piece[:2]) for key, it in pieces.items()}

    def _once(self):
        surely_new = [call for call in self.recoveries if call.runs and not call.maybe]
        for key, pieces in self._pieces(sum(self.reads.values(), surely_new)).items():
            for (_, end, one), (start, _, other) in zip(pieces, pieces[1:]):
                if start < end:
                    yield self._found("twice", other, f"write {key} had gone to ({one})")

    def _order(self):
        alone = sum(bool(reads) for reads in self.reads.values()) == 1 and not self.shared
        for reads in self.reads.values():
            reached, latest_began, unfinished = {}, -math.inf, None
            for call in reads:
                for lane, number, first, count in call.runs:
                    write = self.writes[lane, number]
                    if (number, first) < reached.get(lane, (0, 0)):
                        yield self._found("reordered", call, f"write {lane}.{number} came late")
                    elif write.fate == "saved" and write.call.ended < latest_began:
                        yield self._found("reordered", call, f"({write.call}) was overtaken")
                    if alone and unfinished not in (None, (lane, number, first)):
                        yield self._found("torn", call, f"write {unfinished} was broken off")
                    reached[lane], latest_began = (number, first + count), max(latest_began, write.call.began)
                    unfinished = (lane, number, first + count) if first + count < write.cells else None

    def _bounds(self):
        reads = (call for hold in self.readers if hold.messages for call in self.reads[hold])
        for call in (it for it in reads if it.runs):
            lane, number, *_ = call.runs[0]
            if call.runs != [[lane, number, 0, self.writes[lane, number].cells]]:
                yield self._found("torn", call, "a read that is not one whole message")

    def _order_among_readers(self):
        """A read that begins after another has returned gets later bytes."""
        reads = [it for hold in self.readers for it in self._with_starts(hold)]
        moments = [(began, 0, it) for began, it in reads] + [(it.ended, 1, it) for _, it in reads]
        reached = {}
        for _, returned, call in sorted(moments, key=lambda moment: moment[:2]):
            for lane, number, first, _ in call.runs:
                if returned:
                    reached[lane] = max(reached.get(lane, (0, 0)), (number, first))
                elif (number, first) < reached.get(lane, (0, 0)):
                    yield self._found("reordered", call, f"another had read past write {lane}.{number}")

    def _with_starts(self, hold):
        """One sharer's reads that got something. Those that take up a read which was cut off on its node count from its start."""
        places = self.played.actors[hold.actor].places
        beside = (it for it in self._refusals if it.hold == hold.hold or it.node in places(it.began, it.ended))
        since, until, kept = None, -math.inf, collections.Counter()
        for call in sorted([*beside, *(it for it in self.reads[hold] if it.runs)], key=lambda it: it.ended):
            if not call.runs:
                since, until = min(since, call.began) if kept.total() else call.began, call.ended
                kept[call.hold] = max(kept[call.hold], 1 if hold.messages else call.cells)
                continue
            cells = 1 if hold.messages else sum(run[3] for run in call.runs)
            written = max(self.writes[lane, number].call.began for lane, number, *_ in call.runs)
            is_kept = cells <= kept.total() and written < until + DEADLINE
            yield min(since, call.began) if is_kept else call.began, call
            for refused, left in kept.items():
                kept[refused], cells = max(left - cells, 0), max(cells - left, 0)

    @functools.cached_property
    def _refusals(self):
        """The reads that were refused, though bytes may have been on their way to them."""
        reads = (call for hold in self.readers for call in hold.calls if call.op == "read")
        return [call for call in reads if call.outcome in ("CUT_OFF", "ARBITER_UNAVAILABLE")]

    def _completeness(self):
        back = self._all_back()
        everything = sum(self.reads.values(), [it for it in self.recoveries if it.began < back])
        got = {key: _covered(pieces) for key, pieces in self._pieces(everything).items()}
        last_of_lane = dict(sorted(self._pieces(sum(self.reads.values(), [*self.recoveries]))))
        missing = []
        witness = self._witness()
        is_owed = witness or self._has_read_on()
        for (lane, number), write in self.writes.items():
            cells = got.get((lane, number), 0)
            outside = self.played.actors[write.hold.actor].outside
            owed = write.fate == "saved" or (cells > 0 and not outside)
            owed |= outside and witness is not None and witness.outcome == "END"
            refused = write.fate == "refused" or write.call.outcome == "ARBITER_UNAVAILABLE"
            passed_over = not refused and number < last_of_lane.get(lane, -1)
            if cells < write.cells and ((is_owed and owed) or passed_over):
                missing.append(((lane, number), write.cells - cells))
        missing = self._beyond_allowances(missing, witness) if back == math.inf else missing
        if total := sum(cells for _, cells in missing):
            text = f"{total} cells of {len(missing)} writes never arrived, the first being"
            yield self._found("lost", self.writes[missing[0][0]].call, text)

    def _beyond_allowances(self, missing, witness):
        """A sharer that dies takes along what its last read could have held, and nothing that was read past before.

        What a sharer was granted as it was cut off is set aside, and only one that stays to the end recovers it.
        """
        taking = (None,) if witness else (None, *_PARTED)
        lasts = (next((it for it in reads if it.outcome != "OK"), None) for reads in self.reads.values())
        lasts = sorted(
            (it for it in lasts if self.shared and it and it.outcome in taking), key=lambda it: -it.began
        )
        left, beyond = [it.cells for it in lasts], []
        reads = [call for calls in self.reads.values() for call in calls] if missing else []
        for (lane, number), cells in reversed(missing):
            later = (it.ended for it in reads if any(run[0] == lane and run[1] > number for run in it.runs))
            overtaken, written = min(later, default=math.inf), self.writes[lane, number].call.began
            for at, read in enumerate(lasts):
                gone = read.ended if read.outcome else self.harm.death(read.actor)[1]
                if read.began < overtaken and written < gone + DEADLINE:
                    spent = min(cells, left[at])
                    cells, left[at] = cells - spent, left[at] - spent
            beyond += [((lane, number), cells)] if cells else []
        return beyond[::-1]

    def _all_back(self):
        """When each sharer that was parted had read on to its final error, if nothing has died.

        That error follows all that was kept for it, so from then on nothing is left for a recovery.
        """
        if not self.shared or any(it.dead or it.killed for it in self.played.faults):
            return math.inf
        finals = []
        for hold in self.readers:
            reads = [it for it in hold.calls if it.op == "read"]
            if final := next((it for it in reads if it.outcome == "LOST"), None):
                blow = self.harm.blow_to(hold, final.ended)
                finals.append(math.inf if blow and blow.limit else final.ended)
            elif any(it.outcome == "CUT_OFF" for it in reads) or reads and reads[-1].outcome not in _ANSWERED:
                return math.inf
        return max(finals, default=math.inf)

    def _witness(self):
        """A read that shows that some reader stayed to the end, and so is owed every saved byte."""
        for hold, reads in self.reads.items():
            actor = self.played.actors[hold.actor]
            ending = next((call for call in reads if call.outcome not in ("OK", None)), None)
            if ending is None or (self.shared and actor.fate != "done"):
                continue
            if actor.outside:
                excused = self.harm.death(actor.name)[0] < ending.ended
            else:
                excused = self.shared and ending.outcome in _PARTED and self._may_be_parted(hold, ending)
            if ending.outcome == "END" or not excused:
                return ending
        return None

    def _has_read_on(self):
        """Whether a sharer that was cut off has read again after the healing, and nothing has died that had its bytes."""
        faults = self.played.faults
        if any(it.dead or it.killed for it in faults):
            return False
        healed = max((it.ended for it in faults), default=math.inf)
        reads = (it for it in self.reads.values() if any(call.outcome == "CUT_OFF" for call in it))
        is_last = lambda call: call.outcome == "LOST" or call.began > healed + DEADLINE
        return any(it[-1].began > healed and is_last(it[-1]) for it in reads)

    def _may_be_parted(self, hold, ending):
        """Whether a fault may have left the queue on its far side. A reader that is alone has it."""
        if not (blow := self.harm.blow_to(hold, ending.ended)):
            return False
        since = blow.began - _SETTLING
        closes = (it.first("close") for it in self.readers if it is not hold and it.actor != hold.actor)
        return (
            bool(blow.limit)
            or any(not close or close.ended > since for close in closes)
            or (len(self.readers) > 1 and (hold.message or hold.t > since))
        )

    def _endings(self):
        # A TCP client's writes are not saved, but its door's loss must not look like its close either.
        writers = {write.hold for write in self.writes.values() if write.call.outcome == "OK"}
        writers |= {it for it in self.played.streams[self.name] if it.writes and self._is_surely_open(it)}
        every_read = [call for reads in self.reads.values() for call in reads] if self.shared else []
        for reads in self.reads.values():
            for call, after in zip(reads, reads[1:]):
                follows = {"OK": after.outcome, "WRITER_LOST": "END"}.get(call.outcome, call.outcome)
                # A sharer that was refused for being cut off may yet get the bytes that were saved before.
                if self.shared and call.outcome == "CUT_OFF" and after.outcome == "OK":
                    continue
                # A reader that is itself lost after the end learns nothing wrong from hearing so.
                if after.outcome not in (follows, None, "LOST"):
                    yield self._found("resumed", after, f"after {call.outcome}")
            ending = next((call for call in reads if call.outcome != "OK"), None)
            if ending and ending.outcome == "END":
                if late := next((it for it in every_read if it.runs and it.began > ending.ended), None):
                    yield self._found("false-end", ending, f"bytes were left for {late}")
                for writer in writers:
                    close = writer.first("close")
                    if close is None or close.began > ending.ended:
                        yield self._found("false-end", ending, f"{writer.actor} had not closed")

    def _is_surely_open(self, writer):
        """Of one that has saved nothing. A FIFO's may have joined the next FIFO of that name."""
        actor = self.played.actors[writer.actor]
        if not writer.message:
            return not writer.named and not actor.outside
        # One that lies in a saved message is closed with that message's socket, and lost with it.
        is_it = lambda call: call.op == "write" and call.writes[0][:2] == writer.message
        carrier = next((it.hold for it in self.played.calls if is_it(it) and it.outcome == "OK"), None)
        takers = self.played.opposite(self.played.holds[carrier]) if carrier else ()
        return bool(takers) and not any(it.first("close") or it.first("abort") for it in takers)


def _covered(pieces):
    total = reached = 0
    for start, end, _ in pieces:
        total += max(0, end - max(start, reached))
        reached = max(reached, end)
    return total

"""The calls that a process has in progress, and where each reply is to go.

Only the pump's thread touches any of this. It does no I/O, and all of it moves with the process.
"""

import collections
import functools
import threading

from . import _wire
from ._errors import BEFORE_THE_END, EXPIRED, NO_ROOM, Cause
from ._openings import Openings
from ._wire import DONE, Kind, failed

#: How far writes may run ahead of being saved.
_AHEAD_BYTES_MAX = 1 << 20
_AHEAD_WRITES_MAX = 256
#: Past so many calls in all, each stream carries one write at a time. A frozen process hears no refusal.
_CALLS_MAX = 2048
#: How long to wait before offering again a call that the node was not ready for.
_RETRY_MICROS = 2_000
_CLOSED = failed(Cause.BAD_DESCRIPTOR, "the endpoint is closed")
_CANCELLED = failed(Cause.CANCELLED, "the call was cancelled")
_SHUT = failed(Cause.BROKEN_PIPE, "the endpoint is shut down for writing")


def _marking(kind: Kind) -> tuple[int, ...]:
    """The number after a read's own, which asks the node to say whether the reply is a message."""
    return (1,) if kind in (Kind.READ, Kind.BORROW_BYTES) else ()


class Job:
    """What one of the program's threads waits for."""

    def __init__(self, action, arguments):
        self.action, self.arguments = action, arguments
        self.reply = None
        self.thread = threading.get_ident()
        #: The call that is in progress for it.
        self.call = None
        self.opening = None
        #: Its caller was interrupted, and will never see the reply.
        self.is_withdrawn = False
        self.woken = threading.Lock()
        self.woken.acquire()

    @property
    def is_awaited(self) -> bool:
        """A job with no action is the library's own."""
        return self.action is not None and self.reply is None

    def finish(self, reply):
        if self.reply is None:
            self.reply = reply
            self.wake()

    def wake(self):
        if self.woken.locked():
            self.woken.release()

    def __getstate__(self):
        return {name: it for name, it in vars(self).items() if name not in ("woken", "arguments")}

    def __setstate__(self, kept):
        self.__init__(None, ())
        vars(self).update(kept)


class Books:
    def __init__(self):
        #: The parts of frames that have yet to be sent.
        self.outgoing = collections.deque()
        #: Why there is no node any more.
        self.gone = None
        self.lanes = {}
        self.openings = Openings(self)
        #: See `Node.require_close`.
        self.requires_close = False
        self.calls_made = 0
        self._thread = None
        #: For each call in progress: who gets its reply, and whether it may have delivered something.
        self._pending = {}

    def tell(self, kind, numbers=(), data=b""):
        if not self.gone:
            self.outgoing.append(_wire.head(kind, numbers, len(data)))
            self.outgoing.extend([data] if data else [])

    def make(self, kind, numbers, data=b"", then=None):
        """Makes a call, whose reply goes to `then` later on. Returns its number."""
        self.tell(kind, numbers, data)
        delivers = kind in (Kind.WRITE, Kind.CLOSE, Kind.EXIT, Kind.GIVE_BACK) and not self.gone
        self._pending[self.calls_made] = then, delivers
        self.calls_made += 1
        return self.calls_made - 1

    def speak_for(self, thread: int) -> None:
        """Tells the node whose read or write comes next."""
        if thread != self._thread:
            self._thread = thread
            self.tell(Kind.THREAD, (thread,))

    def is_crowded(self) -> bool:
        return len(self._pending) >= _CALLS_MAX

    def cancel(self, call):
        if call in self._pending:
            self.tell(Kind.CANCEL, (call,))

    def rest(self, then):
        """The node keeps the time, so that this too moves with the process."""
        self.make(Kind.WAIT, (_RETRY_MICROS,), then=then)

    def lane(self, descriptor):
        if descriptor not in self.lanes:
            self.lanes[descriptor] = Lane(self, descriptor)
        return self.lanes[descriptor]

    def call(self, job, kind, numbers, data):
        if kind == Kind.OPEN_FIFO:
            job.opening = self.openings.begin(job, numbers, data)
        elif kind == Kind.DUPLICATE:
            job.call = self.make(kind, numbers, data, functools.partial(self._on_duplicated, self.lanes.get(numbers[0]), job))
        else:
            job.call = self.make(kind, numbers, data, functools.partial(self._on_answer, job))

    def withdraw(self, job):
        job.is_withdrawn = True
        self.cancel(job.call)
        if job.opening:
            self.openings.keep(job.opening)
        elif job.action == "call" and job.reply:
            self.discard(job.reply)

    def discard(self, reply, is_lost=False):
        """Gives up the descriptors of a reply that nobody will see."""
        for lane in map(self.lane, reply.opened):
            (lane.abort if is_lost else lane.close)(Job(None, ()))

    def on_reply(self, call, reply):
        then, _ = self._pending.pop(call, (None, False))
        if then:
            then(reply)

    def fail_calls(self):
        """Once there is no node."""
        self.outgoing.clear()
        while self._pending:
            call, (_, delivers) = next(iter(self._pending.items()))
            unknown = failed(Cause.UNKNOWN, f"{self.gone}; the write may have been delivered")
            self.on_reply(call, unknown if delivers else failed(Cause.DISCONNECTED, self.gone))

    def _on_duplicated(self, original: "Lane | None", job: Job, reply: _wire.Reply) -> None:
        if original and not reply.cause:
            original.lead(reply.numbers[0])
        self._on_answer(job, reply)

    def _on_answer(self, job, reply):
        if job.is_withdrawn:
            self.discard(reply)
        job.finish(reply)


class Slot:
    """The reads, the recoveries or the accepts of one endpoint.

    Replies are counted, and the latest is kept until a caller asks for the next. So a caller that is
    interrupted at any point asks for the same one again, and gets it.
    """

    def __init__(self, kind, count):
        self.kind, self.count, self.reply = kind, count, None
        #: Jobs, each with the numbers of the call that it wants.
        self.waiters = []
        self.call = None
        #: The call has been cancelled for the sake of a waiter who has less time.
        self.is_displaced = False
        self.has_had_loss = False
        #: What every call gets once its stream has stopped reading a `fileno()` that others still read.
        self.last_word = None

    def fill(self, reply):
        self.has_had_loss |= reply.cause in BEFORE_THE_END
        self.count, self.reply = self.count + 1, reply
        for job, _ in self.waiters:
            job.finish(reply)
        self.waiters.clear()

    def first_waiter(self):
        """The one with the shortest timeout."""
        self.waiters = [it for it in self.waiters if it[0].reply is None and not it[0].is_withdrawn]
        return min(self.waiters, key=lambda it: it[1][:1], default=(None, None))

    def untaken(self, count):
        """Removes the reply that a caller who has had `count` of them has not seen."""
        if self.count <= count:
            return None
        reply, self.count, self.reply = self.reply, count, None
        if reply and reply.cause in BEFORE_THE_END:
            self.has_had_loss = False
        return reply


class Output:
    """A write, or what must wait for the writes before it: a shutdown, a close or, with no kind, a flush."""

    def __init__(self, job, kind, numbers=(), data=b"", is_ahead=False):
        self.job, self.kind, self.numbers, self.data = job, kind, numbers, data
        #: Its job ends before it is saved, so its failure is every later one's.
        self.is_ahead = is_ahead
        #: It may be in flight beside others.
        self.chains = is_ahead
        #: Its own call, and the one that ends when its time is up, if it has had to wait for its turn.
        self.call = self.alarm = None
        #: What it is to be told if that has cancelled it.
        self.overdue = None

    @property
    def is_awaited_write(self):
        return self.kind == Kind.WRITE and not self.is_ahead

    @property
    def has_timeout(self) -> bool:
        """As its first number. So has the flush before a stream is handed on."""
        return self.is_awaited_write or (self.kind is None and bool(self.numbers))

    @property
    def could_overtake(self) -> bool:
        return self.is_ahead or (self.has_timeout and not self.job.is_withdrawn)


class Lane:
    """All that one descriptor has in progress."""

    def __init__(self, books, descriptor):
        self.books, self.descriptor = books, descriptor
        #: As an `Opening` has it, if the program has opened it by name.
        self.fifo = None
        #: Its program has failed, so ends that came for it and that it never took are lost too.
        self.has_failed = False
        #: By the kind of call, and by which of the streams that share a `fileno()` asks.
        self.slots = {}
        #: The bridge or the acceptor that serves its `fileno()`, and so its reads or accepts.
        self.proxy = None
        #: The error before the input's end. The node gives it once, however many streams share the descriptor.
        self.loss = None
        #: Final, for a later write would leave a gap.
        self.failure = None
        #: Something that was meant for it was never written, so it must not end cleanly.
        self.is_spoiled = False
        #: Bytes were read from it that the program will never have, which other sharers must be told.
        self.forfeits = False
        #: The size of the proxy's latest read, while the node would still take some of it back.
        self.borrowed = 0
        self._is_giving_back = False
        #: Whether what it reads comes in messages. That is known once it has read anything.
        self.has_messages = False
        #: The jobs that are to shut reading down, once nothing more can come of it.
        self._stopping = []
        self.is_ending = False
        #: Outputs pass through these in turn: held up by the window, waiting to be sent, in flight.
        self._waiting, self._queue, self._flying = collections.deque(), collections.deque(), {}
        self._refused, self._is_resting, self._is_chaining = [], False, False
        self._ahead_bytes = self._ahead_writes = 0
        #: How many writes ahead have returned.
        self._returned = 0
        #: A duplicate has a window of its own. So its writes wait for so many writes ahead of each of these lanes.
        self._leaders = []
        self._followers = []
        #: Who waits for it to be abandoned, and what they are to be told. `None` unless it is to be.
        self._mourners = None

    # Reading and accepting.

    def take(self, job, kind, sharer, count, numbers):
        slot = self.slots.get((kind, sharer)) or self.slots.setdefault((kind, sharer), Slot(kind, count))
        if slot.count > count:
            # If it is gone, another thread has taken it, and the caller will notice.
            return job.finish(slot.reply or DONE)
        slot.reply = None
        slot.waiters.append((job, numbers))
        if slot.call is not None and not self._is_proxied(slot) and slot.first_waiter()[0] is job:
            slot.is_displaced = True
            self.books.cancel(slot.call)
        self.ask(slot)

    def ask(self, slot):
        job, numbers = slot.first_waiter()
        if self._is_proxied(slot):
            self.proxy.stir()
        elif job and slot.call is None:
            then = functools.partial(self._on_taken, slot, job)
            # Only a proxy needs to be told whether a whole message or only a line is wanted.
            numbers = (self.descriptor, *numbers[:2], *_marking(slot.kind))
            self.books.speak_for(job.thread)
            job.call = slot.call = self.books.make(slot.kind, numbers, then=then)

    def ask_ahead(self, kind, numbers):
        """Makes a call whose reply goes to the proxy."""
        borrows = kind in (Kind.BORROW_BYTES, Kind.REDEEM)
        taking = Kind.READ if borrows else kind
        slot = self.slots.setdefault((taking, None), Slot(taking, 0))

        def then(reply):
            self.borrowed = reply.input_size if borrows else 0
            self._on_taken(slot, None, reply)

        self.borrowed = 0
        # Any thread may read the proxy, so each counts as one of its own.
        self.books.speak_for(self.descriptor)
        slot.call = self.books.make(kind, (self.descriptor, *numbers, *_marking(kind)), then=then)
        return slot.call

    def give_back(self, count, then):
        """Tells `then` whether the last `count` borrowed bytes have gone back to the stream, or may have."""

        def offer(_=None):
            self.books.make(Kind.GIVE_BACK, (self.descriptor, count), then=on_answer)

        def on_answer(reply):
            if reply.cause in (Cause.OVERLOADED, Cause.ARBITER_UNAVAILABLE) and self._mourners is None:
                return self.books.rest(offer)
            self._is_giving_back = False
            is_back = reply.cause in (None, Cause.UNKNOWN)
            self.borrowed = 0 if is_back else self.borrowed
            then(is_back)
            self._advance()

        self._is_giving_back = True
        offer()

    def leave_unused(self, count):
        """The program will never have the last `count` bytes that were read."""

        def then(is_back):
            self.forfeits |= not is_back

        if 0 < count <= self.borrowed:
            self.give_back(count, then)
        else:
            self.forfeits |= count > 0

    def stop_reading(self, job, counts, has_unread):
        """The node is told no more after this, so whatever the program has not had yet counts as unused."""
        self.forfeits |= has_unread or any(
            slot.count > counts.get(key, slot.count) and slot.reply.input_size > 0
            for key, slot in self.slots.items()
        )
        self._stopping.append(job)
        for call in self._calls_before_end():
            self.books.cancel(call)
        self._advance()

    def forsake(self, sharer, counts, has_unread, has_failed=False):
        """Gives up what was taken for an endpoint that has had only `counts` of its replies. Says whether that has bytes."""
        had_forfeited, self.forfeits = self.forfeits, has_unread
        for kind, count in counts.items():
            if (slot := self.slots.get((kind, sharer))) and (reply := slot.untaken(count)):
                self.discard(reply, has_failed)
        has_bytes, self.forfeits = self.forfeits, self.forfeits or had_forfeited
        return has_bytes

    def find_untaken(self, job: Job, sharer: int, counts: dict[int, int], _: object = None) -> None:
        """Replies whether there is more than `counts`, once the calls of interrupted callers have ended."""
        slots = [(slot, count) for kind, count in counts.items() if (slot := self.slots.get((kind, sharer)))]
        if any(slot.call is not None and not slot.first_waiter()[0] for slot, _ in slots):
            self.books.rest(functools.partial(self.find_untaken, job, sharer, counts))
        else:
            job.finish(_wire.Reply(Kind.DONE, (any(slot.count > count for slot, count in slots),)))

    def report_unused(self) -> None:
        """For an end that comes now. The node knows of a loan, but takes all other bytes that were read for used."""
        if self.forfeits or (self.proxy and self.proxy.holds_unlent()):
            self.forfeits = False
            self.books.make(Kind.FORFEIT, (self.descriptor,))

    def discard(self, reply, is_lost=False):
        self.forfeits |= reply.input_size > 0
        # A connection that was accepted for nobody is reset, so that its maker does not take it as served.
        self.books.discard(reply, is_lost or self.has_failed or reply.kind == Kind.OPENED)

    def _is_proxied(self, slot):
        return bool(self.proxy) and self.proxy.serves(slot)

    def _on_taken(self, slot, job, reply):
        was_displaced, slot.call, slot.is_displaced = slot.is_displaced, None, False
        self.has_messages |= isinstance(reply, _wire.Message)
        if reply.cause in BEFORE_THE_END:
            self.loss = reply
        if self._is_proxied(slot):
            self.proxy.adopt(reply)
        elif reply.cause in EXPIRED:
            if not was_displaced or reply.cause != Cause.CANCELLED:
                job.finish(reply)
            if self.is_ending:
                for waiter, _ in slot.waiters:
                    waiter.finish(_CANCELLED)
            self.ask(slot)
        elif (self.is_ending or self._stopping) and slot.first_waiter()[0] is None:
            self.discard(reply)
        else:
            slot.fill(reply)
        self._advance()

    # Writing and ending.

    def has_output(self):
        return bool(self._waiting or self._queue or self._flying or self._refused)

    def send(self, output):
        """Puts it after all that has been written so far, by whatever way."""
        if self.proxy:
            self.proxy.save_all()
        self.append(output)

    def save_ahead(self, job: Job, timeout: int) -> None:
        """Waits for the writes that have returned, which a new sharer's could overtake."""
        if self.proxy:
            self.proxy.save_all()
        if self._ahead_writes or self._leaders or any(it.is_ahead for it in self._waiting):
            self.append(Output(job, None, (timeout,)))
        else:
            job.finish(DONE)

    def lead(self, duplicate: int) -> None:
        """Puts the writes of a new descriptor behind all that this one's would follow."""
        for leader, count in (*self._leaders, (self, self._returned)):
            if leader._owes(count):
                follower = self.books.lane(duplicate)
                follower._leaders.append((leader, count))
                leader._followers.append((follower, count))

    def _owes(self, count: int) -> bool:
        """Whether one of its first `count` writes ahead may yet be delivered. They end in their order, unless they fail."""
        return self.has_output() and (bool(self.failure) or self._returned - self._ahead_writes < count)

    def _release_followers(self) -> None:
        released = [it for it in self._followers if not self._owes(it[1])]
        self._followers = [it for it in self._followers if self._owes(it[1])]
        for follower, count in released:
            follower._leaders.remove((self, count))
            follower._advance()

    def append(self, output):
        if self._mourners is not None:
            return output.job.finish(_CLOSED)
        if output.kind in (Kind.CLOSE, Kind.SHUTDOWN, Kind.EXIT) and self.has_output():
            self.books.tell(Kind.CLOSING, (self.descriptor,))
        self._waiting.append(output)
        self._advance()
        is_held_up = output.has_timeout and output.call is None and output.job.reply is None
        if is_held_up and output.numbers[0] != _wire.NO_TIMEOUT:
            then = functools.partial(self._on_alarm, output)
            output.alarm = self.books.make(Kind.WAIT, output.numbers[:1], then=then)

    def _on_alarm(self, output, reply):
        if output.job.reply is not None:
            return
        if reply.cause in (None, *EXPIRED):
            reply = failed(Cause.TIMED_OUT if output.numbers[0] else Cause.WOULD_BLOCK, "earlier writes were not saved in time")
        if output.call is not None:
            output.overdue = reply
            return self.books.cancel(output.call)
        (self._waiting if output in self._waiting else self._queue).remove(output)
        output.job.finish(reply)
        self._advance()

    def break_writes_off(self) -> None:
        """Before a shutdown, which fails the writes that other threads are blocked in, as a socket's does."""
        for outputs in self._refused, self._queue, self._waiting:
            for output in [it for it in outputs if it.kind == Kind.WRITE and it.job.is_awaited]:
                outputs.remove(output)
                self.books.cancel(output.alarm)
                output.job.finish(_SHUT)
        for output in self._flying.values():
            if output.is_awaited_write:
                output.overdue = _SHUT
                self.books.cancel(output.call)
        self._advance()

    def close(self, job):
        if self._mourners is not None:
            return self._mourners.append((job, DONE))
        self._end(Output(job, Kind.CLOSE))

    def settle(self, job):
        """Before the process exits: waits for its writes, and loses it unless they are all of its output."""
        if self._mourners is not None:
            return self._mourners.append((job, DONE))
        self._end(Output(job, Kind.EXIT))

    def _end(self, output):
        self.is_ending = True
        for call in self._calls_before_end():
            self.books.cancel(call)
        # The exit does not wait here for other threads' writes, whose reader may be this very process.
        outputs = *self._waiting, *self._queue, *self._flying.values()
        if output.kind == Kind.EXIT and all(it.is_awaited_write for it in outputs):
            self._queue.appendleft(output)
            return self._advance()
        self.append(output)

    def _calls_before_end(self):
        """Those that may yet bring something for nobody. The node ends a read that somebody waits for."""
        slots = [slot for slot in self.slots.values() if slot.call is not None]
        return [slot.call for slot in slots if slot.kind == Kind.ACCEPT or not slot.first_waiter()[0]]

    def abort(self, job, reply=DONE):
        if self._mourners is not None:
            return self._mourners.append((job, reply))
        self.is_ending, self.has_failed, self._mourners = True, True, [(job, reply)]
        if self.proxy:
            forfeits = self.forfeits or self.proxy.holds_unlent()
            self.proxy.abort()
            # The node sets a lost borrower's loan aside, where the others can recover it.
            self.forfeits = forfeits
        for output in (*self._refused, *self._queue, *self._waiting):
            self.books.cancel(output.alarm)
            output.job.finish(_CANCELLED)
        for outputs in self._refused, self._queue, self._waiting:
            outputs.clear()
        self._release_followers()
        self._abandon()

    def lose_one_sharer(self) -> None:
        """The node has one descriptor for all the streams that share a `fileno()`, so another is made, and abandoned."""
        self.send(Output(Job(None, ()), Kind.DUPLICATE))

    def report_failure(self) -> "_wire.Reply | None":
        """The failure, for a caller. A cause that says to try again is given only once, since no try can succeed."""
        failure = self.failure
        if failure and failure.cause == Cause.ARBITER_UNAVAILABLE:
            self.failure = failed(Cause.LOST, "an earlier write was refused, so the stream cannot go on without a gap")
        return failure

    def _abandon(self, _=None):
        for slot in self.slots.values():
            for job, _ in slot.waiters:
                job.finish(_CANCELLED)
            self.books.cancel(slot.call)
        for call in self._flying:
            self.books.cancel(call)
        if any(slot.kind != Kind.ACCEPT and slot.call is not None for slot in self.slots.values()):
            return self.books.rest(self._abandon)
        self.report_unused()
        self.books.make(Kind.ABANDON, (self.descriptor,), then=self._on_abandoned)

    def _on_abandoned(self, reply):
        # Only an idle descriptor can be abandoned, and a cancelled call takes a while to end.
        if reply.cause in (Cause.BUSY, Cause.OVERLOADED):
            return self.books.rest(self._abandon)
        self._strike()
        mourners, self._mourners = self._mourners, None
        for job, told in mourners:
            job.finish(told)

    def _strike(self):
        if self.books.lanes.get(self.descriptor) is self:
            del self.books.lanes[self.descriptor]

    def _is_still_taking(self):
        return self._is_giving_back or bool(self._calls_before_end())

    def _advance(self):
        while self._stopping and not self._is_still_taking():
            call = (Kind.FORFEIT, (self.descriptor,)) if self.forfeits else (Kind.SHUTDOWN, (self.descriptor, 0))
            self.forfeits = False
            self.books.call(self._stopping.pop(), *call, b"")
        while self._mourners is None:
            self._admit()
            if not self._queue or not self._may_begin(self._queue[0]):
                break
            self._begin(self._queue.popleft())
        if self._followers:
            self._release_followers()
        if self.proxy:
            self.proxy.stir()

    def _admit(self):
        while self._waiting:
            output = self._waiting[0]
            if output.is_ahead:
                is_full = self._ahead_bytes > _AHEAD_BYTES_MAX or self._ahead_writes > _AHEAD_WRITES_MAX
                is_full |= self._ahead_writes > 0 and self.books.is_crowded()
                gone = self.books.gone and failed(Cause.DISCONNECTED, self.books.gone)
                refusal = self.report_failure() or gone or (output.job.is_withdrawn and _CANCELLED)
                if is_full and not refusal:
                    return
                output.job.finish(refusal or DONE)
                if refusal:
                    self._waiting.popleft()
                    continue
                self._count(output, 1)
                self._returned += 1
            self._queue.append(self._waiting.popleft())

    def _count(self, output, sign):
        self._ahead_bytes += sign * len(output.data)
        self._ahead_writes += sign

    def _may_begin(self, output):
        # A write that is sent while earlier ones wait to go again would overtake them.
        if self._is_resting or self._refused:
            return False
        if self._leaders and output.could_overtake:
            return False
        if output.kind in (Kind.CLOSE, Kind.EXIT) and self._is_still_taking():
            return False
        if output.kind == Kind.EXIT:
            return all(it.is_awaited_write for it in self._flying.values())
        return not self._flying or (output.chains and self._is_chaining and not self.failure)

    def _begin(self, output):
        job, kind = output.job, output.kind
        ends = kind in (Kind.CLOSE, Kind.EXIT) or (kind == Kind.SHUTDOWN and self.is_spoiled)
        if kind in (Kind.CLOSE, Kind.EXIT):
            self.report_unused()
        if ends and (self.failure or self.is_spoiled):
            self.abort(job, self.report_failure() or DONE)
        elif self.failure and output.is_ahead:
            self._conclude(output, self.failure)
        elif self.failure or (kind == Kind.WRITE and job.is_withdrawn and not output.is_ahead):
            self._conclude(output, self.report_failure() or _CANCELLED)
        elif kind in (None, Kind.EXIT):
            job.finish(DONE)
        else:
            numbers = output.numbers
            if kind == Kind.WRITE:
                numbers = (numbers[0], bool(self._flying), *numbers[1:])
                self.books.speak_for(job.thread)
            then = functools.partial(self._on_sent, output)
            output.call = self.books.make(kind, (self.descriptor, *numbers), output.data, then)
            job.call = None if output.is_ahead else output.call
            self._flying[output.call], self._is_chaining = output, output.chains

    def _on_sent(self, output, reply):
        del self._flying[output.call]
        is_patient = output.kind != Kind.WRITE or output.numbers[0] == _wire.NO_TIMEOUT
        if output.kind == Kind.DUPLICATE:
            self.is_spoiled |= bool(reply.cause)
            self.discard(reply)
        elif reply.cause in NO_ROOM and is_patient and self._mourners is None and not output.overdue:
            output.chains = False
            self._refused.append(output)
        elif output.kind == Kind.CLOSE:
            self._strike()
            # A caller who was interrupted may close again.
            output.job.finish(DONE if reply.cause == Cause.BAD_DESCRIPTOR else reply)
        else:
            self._conclude(output, reply)
        if self._refused and not self._flying:
            self._queue.extendleft(sorted(self._refused, key=lambda it: -it.call))
            self._refused.clear()
            self._is_resting = True
            self.books.rest(self._on_rested)
        self._advance()

    def _on_rested(self, _):
        self._is_resting = False
        self._advance()

    def _conclude(self, output, reply):
        self.books.cancel(output.alarm)
        output.job.finish(output.overdue if output.overdue and reply.cause in (Cause.CANCELLED, *NO_ROOM) else reply)
        if output.is_ahead:
            self._count(output, -1)
            if reply.cause == Cause.UNKNOWN or (reply.cause and not self.failure):
                self.failure = reply

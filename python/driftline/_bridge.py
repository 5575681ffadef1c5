"""Descriptors of the kernel that stand for endpoints, for code that insists on `fileno()`.

The pump's thread serves them, and they are of no use to a movable program.
"""

import collections
import contextlib
import math
import os
import select
import socket
import time

from . import _wire
from ._books import Job, Output, Slot
from ._children import Children
from ._errors import BEFORE_THE_END, EXPIRED, HOLDS_BYTES, REFUSED, Cause
from ._marker import Marker, has_unread, queued
from ._wire import DONE, Kind, Reply, failed

_CHUNK_BYTES = 64 << 10
_LOAN_BYTES = 192 << 10
#: How long borrowed bytes are the program's to read, whoever else wants them.
_OFFER_SECONDS = 0.01
#: How long the other sharers have the stream to themselves after bytes have gone back. It doubles while
#: the program reads nothing, so that an idle one seldom holds them up.
_PAUSE_SECONDS_MIN, _PAUSE_SECONDS_MAX = 0.005, 0.32
#: Before a read that the node has refused is made again.
_RETRY_SECONDS = 0.05
_RECALLED = 3
#: Between looks at a child that has closed the descriptor, and not yet ended.
_CHILD_SECONDS = 0.02
#: For a thread that was blocked in a write to wake, before there is an error that it could take.
_WAKING_SECONDS = 0.1
_SO_PEEK_OFF = 42
#: Empty messages take no room in the socket pair, so only this bounds them.
_OUTGOING_MAX = 4096
_LEFT_UNUSED = failed(Cause.WRITER_LOST, "a duplicate has left bytes unused that it had read ahead")


class Proxy:
    """A socket pair whose `outer` end is the program's, and the reads or accepts that it serves."""

    def __init__(self, pump, flush, lane, kind, count):
        self._pump, self._flush, self._lane, self._kind = pump, flush, lane, kind
        self._is_serving = True
        self.outer, self._inner = socket.socketpair()
        self.outer.settimeout(None)
        self._inner.setblocking(False)
        #: When each job that waits here runs out of time.
        self._deadlines = {}
        slot = lane.slots.get((kind, 0))
        #: The call that brings more. A caller who was interrupted may have left one, or its reply.
        self._call = slot and slot.call
        self._left = slot and slot.untaken(count)

    def start(self):
        self._lane.proxy = self
        self._pump.watch(self._inner, self.stir)
        if self._left:
            self.adopt(self._left)
        self.stir()

    def stir(self):
        self._pump.soon(self._on_stirred)

    def serves(self, slot):
        """Whether the slot's replies come from here, and not straight from the node."""
        return self._is_serving and slot.kind == self._kind

    def save_all(self):
        """Hands the lane all that has been written to `outer`."""

    def holds_unlent(self) -> bool:
        """Whether it has unread bytes that could not go back to the stream."""
        return False

    def _on_stirred(self):
        self._turn()
        self._flush()

    def _serve(self):
        now, deadlines = time.monotonic(), {}
        for slot in list(filter(self.serves, self._lane.slots.values())):
            job, numbers = slot.first_waiter()
            if job and (reply := slot.last_word or self._take(slot, *numbers[1:])):
                slot.fill(reply)
            for job, (timeout, *_) in slot.waiters:
                deadline = self._deadlines.get(job, now + timeout / 1e6)
                if deadline <= now and not self._is_answer_due():
                    job.finish(failed(Cause.TIMED_OUT if timeout else Cause.WOULD_BLOCK, "nothing has come yet"))
                elif timeout != _wire.NO_TIMEOUT:
                    deadlines[job] = deadline
        self._deadlines = deadlines
        self._pump.set_timer(self._on_stirred, min((it for it in deadlines.values() if it > now), default=None))

    def _is_answer_due(self) -> bool:
        """Whether the node is about to send what has made the descriptor readable."""
        return False

    def _close_outer(self):
        # The program may have closed the descriptor behind our back.
        with contextlib.suppress(OSError):
            self.outer.close()


class Bridge(Proxy):
    """Copies between the inner end and a stream.

    A Unix socket can report a loss in one way only: its peer closes with bytes unread, and its reader
    gets `ECONNRESET`. So the last byte that the program has written is always left unread. At first
    that is a byte of our own.

    Nor does it say when its reader wants bytes. So from a shared stream it is fed one borrowed read at a
    time, which is taken out again and given back if another sharer asks before the program has read it.
    The endpoints that were passed with it stay in the stream until the program comes for them.
    """

    def __init__(self, pump, flush, lane, unread, count, is_shared):
        super().__init__(pump, flush, lane, Kind.READ, count)
        self.outer.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 * _CHUNK_BYTES)
        self._inner.setsockopt(socket.SOL_SOCKET, _SO_PEEK_OFF, 0)
        self.outer.send(b"\0")
        self._inner.recv(1, socket.MSG_PEEK)

        #: The program's streams that share it.
        self.sharers = {0}
        #: Those that have shut each direction down. The last one to do so ends it.
        self._shut = {socket.SHUT_RD: set(), socket.SHUT_WR: set()}
        self.children = Children()
        #: A `Detached` for each stream that has given the descriptor to the program.
        self.detached = []
        #: How many bytes have been put into the socket pair for the program, and taken from it.
        self._fed = self._taken = 0
        #: What has been read from the stream, and has not fitted into the socket pair yet.
        self._unfed = unread
        #: The first so many bytes were read ahead before `fileno()`, and have lost the bounds of their messages.
        self._joined = len(unread)
        #: Where each message ends in those two counts. Incoming ones have the descriptors that came along,
        #: and say whether they are empty. Outgoing ones have their start, and what did not fit.
        self._incoming, self._outgoing = collections.deque(), collections.deque()
        self._incoming.extend([(len(unread), [], False)] if unread else [])
        #: An empty message follows all those. Nothing is read ahead of it, so it can go back.
        self._is_at_empty = False
        self._marker = Marker(self._inner, self.outer)
        #: How many bytes the program has written with `send`, and not through the descriptor.
        self._sent = 0
        #: The reply that ended the input.
        self._ending = None
        self._is_reading = self._is_feeding = self._is_saving = True
        self._is_leaving = self._is_over = False
        #: When a loss may be shown to the descriptor's reader, once its writers have been stopped.
        self._resets_at = None
        self._outer_stat = os.fstat(self.outer.fileno())
        self._is_shared = is_shared
        #: The jobs that would pass the stream on, and wait for its last read that was no loan.
        self._passing = []
        #: The call that waits for another sharer to want the borrowed bytes.
        self._recall = None
        #: While the node has yet to say whether it takes back so many bytes, they are nobody's to read.
        self._is_giving_back, self._given_back = False, 0
        self._pause = self._paused_until = 0
        #: Why the node has just refused a read, until it is time for another.
        self._refusal = None
        #: The loan came without its endpoints. Once the program wants it, it is dropped and fetched with them.
        self._is_withheld = self._is_redeeming = False

    def adopt(self, reply):
        self._call = None
        self._is_withheld = isinstance(reply, (_wire.Withheld, _wire.WithheldMessage))
        self._is_redeeming &= reply.cause not in (None, Cause.WOULD_BLOCK)
        if not self._is_reading:
            self._lane.leave_unused(reply.input_size)
            self._lane.books.discard(reply, self._lane.has_failed)
        elif reply.kind == Kind.DATA:
            if self._lane.borrowed:
                self._pump.set_timer(self._await_recall, time.monotonic() + _OFFER_SECONDS)
            self._unfed = bytes(self._unfed) + reply.data
            if reply.data:
                self._incoming.append((self._fed + len(self._unfed), list(reply.numbers), False))
            self._is_at_empty = not reply.data
        elif reply.cause in REFUSED or (self._is_redeeming and reply.cause == Cause.CUT_OFF):
            # A descriptor cannot say "try later", so to its reader the stream is only slow.
            self._refusal = reply
            self._pump.set_timer(self._retry, time.monotonic() + _RETRY_SECONDS)
        elif reply.kind == Kind.END and self._lane.loss is _LEFT_UNUSED:
            self._ending = _LEFT_UNUSED
        elif reply.cause not in EXPIRED:
            # The latter says that it has no reading end.
            self._ending = Reply(Kind.END) if reply.cause == Cause.BAD_DESCRIPTOR else reply
        self.stir()

    def is_reached_by(self, stat):
        return os.path.samestat(stat, self._outer_stat)

    def write_now(self, data, is_whole):
        """As a non-blocking socket's `send`. It takes all or nothing of what may be a message."""
        if self._lane.failure:
            return self._lane.report_failure()
        self.children.forget_those_seen()
        if len(self._outgoing) >= _OUTGOING_MAX:
            return failed(Cause.WOULD_BLOCK, "earlier writes have yet to be saved")
        start = self._taken + self._unsaved()
        count = self.outer.send(data, socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
        # If somebody has written to the descriptor just now, nothing says where the rest belongs.
        rest = data[count:] if is_whole and self._taken + self._unsaved() == start + count else b""
        self._outgoing.append((start + count, start, rest))
        self._sent += count
        self.stir()
        return Reply(Kind.DONE, (count + len(rest),))

    def holds_unlent(self) -> bool:
        if not self._is_reading or self._lane.borrowed:
            return False
        return bool(self._is_redeeming or self._in_hand() or has_unread(self._inner))

    def shut_down(self, sharer: int, how: int) -> bool:
        """Says whether that direction is to end, as no other stream has it."""
        self._shut[how].add(sharer)
        if is_last := self.sharers <= self._shut[how]:
            self._shut[how].clear()
        return is_last

    def writes(self, sharer: int) -> bool:
        """As far as that is not the node's to know."""
        return sharer not in self._shut[socket.SHUT_WR]

    def part_with(self, sharer: int, count: int, last_word: Reply, has_unused: bool) -> None:
        """One stream, which has had `count` replies, reads no more. The others go on."""
        self._lane.slots.setdefault((Kind.READ, sharer), Slot(Kind.READ, count)).last_word = last_word
        if has_unused:
            self._lane.loss = self._lane.loss or _LEFT_UNUSED
        self.stir()

    def share(self, job):
        """Fails if it holds bytes that could not go back to the new sharer."""
        self._is_shared = True
        self._passing.append(job)
        self._lane.books.cancel(self._call)
        self.stir()

    def stop_reading(self):
        if self._is_reading:
            self._take_out()
            self._leave_input()
        self.outer.shutdown(socket.SHUT_RD)
        self._ending = self._ending or Reply(Kind.END)
        self.stir()

    def save_all(self):
        written = self._taken + self._unsaved()
        while self._is_saving and (self._taken < written or self._outgoing) and self._save():
            pass

    def close(self, job, sharer):
        """If another process still has the descriptor, the stream stays open until that closes it."""
        self.sharers.discard(sharer)
        if not self.sharers:
            self._close_outer()
        elif self.sharers <= self._shut[socket.SHUT_WR]:
            self.outer.shutdown(socket.SHUT_WR)
        if self.sharers and self.sharers <= self._shut[socket.SHUT_RD]:
            self.stop_reading()
            self._lane.stop_reading(Job(None, ()), {}, False)
        if self.sharers or not self._may_end():
            self.stir()
            return self._lane.send(Output(job, None))
        self._finish(job)

    def on_exit(self):
        """A child that still has the descriptor is cut short, which no peer must take for an end."""
        self._is_leaving = True
        self._close_outer()
        self.save_all()
        if not self._may_end():
            self._lane.is_spoiled = True
        self._close_inner()

    def abort(self):
        self._is_over, self._lane.borrowed = True, 0
        if self.outer.fileno() >= 0:
            self._forget_what_was_read()
        for _, passed, _ in self._incoming:
            self._lane.discard(Reply(Kind.DATA, tuple(passed)))
            passed.clear()
        self._close_outer()
        self._close_inner()

    def _turn(self):
        while self._passing and self._call is None:
            refusal = failed(Cause.BUSY, "a stream has taken what nobody has read yet")
            self._passing.pop().finish(refusal if self.holds_unlent() else DONE)
        self._feed()
        self._serve()
        self._feed()
        if self._is_saving and self._lane.failure:
            self._is_saving = False
            self._inner.shutdown(socket.SHUT_RD)
            # A writer that polls wakes only for room. The last byte stays, for a reset.
            self._inner.recv(max(queued(self._inner) - 1, 0))
        if self._is_saving and not self._lane.has_output():
            self._save()
        if self._inner.fileno() >= 0 and self._is_lost() and self._may_reset():
            self._reset()
        self.end_if_unused()

    def end_if_unused(self) -> None:
        if not self.sharers and not self._is_over and not self._is_leaving and self._may_end():
            self._finish(Job(None, ()))

    def _feed(self):
        if self._inner.fileno() < 0 or self._is_giving_back:
            return
        try:
            while self._unfed:
                count = self._inner.send(self._unfed, socket.MSG_NOSIGNAL)
                self._fed, self._unfed = self._fed + count, memoryview(self._unfed)[count:]
        except BlockingIOError:
            return
        except ConnectionError:
            # Nobody reads the outer end any more.
            self._leave_input()
            self._ending = Reply(Kind.END)
        if self._ending and not self._ending.cause and self._is_feeding:
            # Only once, since each time wakes the pump again.
            self._is_feeding = False
            self._inner.shutdown(socket.SHUT_WR)
        elif self._ending or self._refusal or self._call is not None or self._show_empty():
            return
        elif self._is_redeeming and self._is_reading:
            self._call = self._lane.ask_ahead(Kind.REDEEM, ())
        elif not self._is_shared and self._is_reading:
            self._forget_what_was_read()
            self._call = self._lane.ask_ahead(Kind.READ, (_wire.NO_TIMEOUT, _CHUNK_BYTES))
        elif self._may_borrow():
            self._forget_what_was_read()
            self._stop_awaiting_recall()
            self._pause = 0 if self._lane.borrowed else self._pause
            self._call = self._lane.ask_ahead(Kind.BORROW_BYTES, (_wire.NO_TIMEOUT, _LOAN_BYTES))

    def _show_empty(self) -> bool:
        """Says whether an empty message waits, and has it make the descriptor readable in its turn."""
        if not self._is_at_empty:
            return False
        if not self._is_all_read() or (not self._marker.is_sent and self._marker.send()):
            return True
        # Either a read of the descriptor has gone past it, or only what follows can wake the program.
        if not self._marker.is_sent:
            self._incoming.append((self._fed, [], True))
        self._part_with_empty()
        return False

    def _part_with_empty(self) -> None:
        self._marker.forget()
        self._is_at_empty = False

    def _in_hand(self) -> int:
        """How much input is where no read of the descriptor can take it."""
        return len(self._unfed) + (self._is_at_empty and not self._marker.is_sent)

    def _is_all_read(self) -> bool:
        # A close empties the socket too, and says so before it does.
        return self._is_reading and not has_unread(self._inner) and not _polled(self._inner, select.POLLERR, 0)

    def _retry(self):
        self._refusal = None
        self.stir()

    def _may_borrow(self):
        """The next read tells the node that the last has been used."""
        if any(slot.kind == Kind.READ and slot.first_waiter()[0] for slot in self._lane.slots.values()):
            self._paused_until = 0
        is_paused = time.monotonic() < self._paused_until
        self._pump.set_timer(self.stir, self._paused_until if is_paused else None)
        return not is_paused and self._is_all_read()

    def _await_recall(self):
        def then(reply):
            if call == self._recall:
                self._recall = None
                self._on_recalled()

        interest = _wire.NO_TIMEOUT, self._lane.descriptor, _RECALLED
        call = self._recall = self._lane.books.make(Kind.WAIT, interest, then=then)
        self._flush()

    def _stop_awaiting_recall(self):
        self._pump.set_timer(self._await_recall, None)
        self._lane.books.cancel(self._recall)
        self._recall = None

    def _on_recalled(self):
        def then(is_back):
            self._is_giving_back = False
            if is_back:
                self._pause = min(max(2 * self._pause * is_idle, _PAUSE_SECONDS_MIN), _PAUSE_SECONDS_MAX)
                self._paused_until = time.monotonic() + self._pause
                self._drop_unfed()
            elif not self._is_reading:
                self._lane.forfeits |= count > 0
                self._drop_unfed()

        self._take_out()
        # Only what follows all that the program can still read may go back.
        count = 0 if has_unread(self._inner) else self._in_hand()
        is_idle, self._is_giving_back = count == self._lane.borrowed, True
        self._lane.give_back(count, then)
        self._given_back = count

    def _redeem(self) -> None:
        """If a read of the descriptor has begun the loan, its endpoints are closed, as by the kernel."""
        self._is_withheld = False
        self._take_out()
        if 0 < self._in_hand() == self._lane.borrowed:
            self._stop_awaiting_recall()
            self._drop_unfed()
            self._is_redeeming = True

    def _is_answer_due(self) -> bool:
        return self._is_redeeming

    def _take_out(self):
        """Takes the borrowed bytes that the program has not read out of the socket, if that is still ours."""
        with contextlib.suppress(OSError):
            if self._lane.borrowed and self.is_reached_by(os.fstat(self.outer.fileno())):
                if self._is_at_empty:
                    return self._marker.take_out()
                # One call takes them all, so no other reader of the socket can come between.
                data = self.outer.recv(self._lane.borrowed, socket.MSG_DONTWAIT)
                self._fed, self._unfed = self._fed - len(data), data + self._unfed

    def _leave_input(self, has_left_some=False):
        """The program reads no more. The kernel does not say how much a closed socket held, only whether."""
        self._lane.forfeits |= has_left_some
        if not self._is_reading:
            return
        self._is_reading = False
        self._stop_awaiting_recall()
        has_left_some |= self._is_redeeming or has_unread(self._inner) or self._was_closed_with_unread()
        self._lane.forfeits |= has_left_some
        if self._is_giving_back:
            self._lane.forfeits |= self._in_hand() > self._given_back
        else:
            self._lane.leave_unused(0 if has_left_some else self._in_hand())
            self._drop_unfed()

    def _has_empty_message(self) -> bool:
        """Whether one waits to be taken. No count of bytes shows that."""
        return any(is_empty and end >= self._fed for end, _, is_empty in self._incoming)

    def _was_closed_with_unread(self):
        return bool(self._inner.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR))

    def _drop_unfed(self):
        self._unfed = b""
        self._is_at_empty &= self._marker.is_sent
        while self._incoming and self._incoming[-1][0] > self._fed:
            for passed in map(self._lane.books.lane, self._incoming.pop()[1]):
                # Another sharer would have served it.
                (passed.abort if self._is_shared else passed.close)(Job(None, ()))

    def _take(self, slot, size, is_whole, is_line):
        """Up to `size` bytes of one message or line, or all the message's rest, and the descriptors passed along."""
        if self.outer.fileno() < 0:
            return failed(Cause.BAD_DESCRIPTOR, "the endpoint is closed")
        if self._is_giving_back:
            return None
        if self._is_withheld:
            self._redeem()
        position = self._forget_what_was_read()
        if is_whole and self._lane.has_messages and position < self._joined:
            return failed(Cause.BUSY, HOLDS_BYTES)
        if self._is_at_empty and not self._incoming and self._is_reading:
            self._marker.take_out()
            self._part_with_empty()
            return _wire.Message(Kind.DATA, (), b"")
        data = b""
        if self._incoming:
            end, passed, is_empty = self._incoming[0]
            if is_empty:
                self._incoming.popleft()
                return _wire.Message(Kind.DATA, (), b"")
            count = min(end - position, math.inf if is_whole and self._lane.has_messages else size)
            data = self._receive(position, self._line_size(count) if is_line else count)
        if data:
            reply = _wire.Message if self._lane.has_messages else Reply
            return reply(Kind.DATA, tuple(passed.pop(0) for _ in range(len(passed))), data)
        ending = self._ending
        if ending and ending.cause in BEFORE_THE_END:
            self._reset()
            self._ending = Reply(Kind.END)
        elif ending and ending.cause == Cause.CUT_OFF:
            # That is the end of the descriptor, but the stream's own reads may yet get the saved bytes.
            self._is_serving = False
        if ending and self._lane.loss:
            return self._ending if slot.has_had_loss else self._lane.loss
        return ending or self._refusal

    def _receive(self, position: int, count: int) -> bytes:
        """Takes up to `count` bytes, of which the first is at `position`."""
        data = b""
        with contextlib.suppress(OSError):
            data = self.outer.recv(count, socket.MSG_DONTWAIT)
        if position + len(data) == self._fed:
            more = bytes(self._unfed[: count - len(data)])
            self._fed, self._unfed = self._fed + len(more), self._unfed[len(more) :]
            data += more
        return data

    def _line_size(self, count: int) -> int:
        """Of the first line in the next `count` bytes. What follows it stays for whoever reads the descriptor."""
        data = b""
        with contextlib.suppress(OSError):
            data = self.outer.recv(count, socket.MSG_PEEK | socket.MSG_DONTWAIT)
        return data.find(b"\n") + 1 or (data + self._unfed[: count - len(data)]).find(b"\n") + 1 or count

    def _forget_what_was_read(self):
        """Returns how many bytes the program has read."""
        position = self._fed - self._marker.other_bytes()
        # An empty message waits until it is taken, or a read of the descriptor has gone past it.
        while self._incoming and self._incoming[0][0] + self._incoming[0][2] <= position:
            self._lane.discard(Reply(Kind.DATA, self._incoming.popleft()[1]))
        return position

    def _save(self):
        """Hands the lane one message or chunk, and says whether there was one."""
        has_ended = _polled(self._inner, select.POLLRDHUP)
        # The kernel queues a small write whole. So to take all that is queued tears none, and no other writer's comes between.
        whole = min(self._unsaved(), _wire.DATA_BYTES_MAX)
        end, start, _ = self._outgoing[0] if self._outgoing else (self._taken + whole, 0, b"")
        if not self._outgoing and end == self._taken:
            if not has_ended:
                return False
            end += 1
        is_before = self._taken < start
        size = (start if is_before else end) - self._taken
        try:
            data = self._inner.recv(size, socket.MSG_PEEK)
        except BlockingIOError:
            return False
        except ConnectionResetError:
            # The kernel says this once, if the program has closed with bytes unread.
            self._leave_input(has_left_some=True)
            return self._save()
        if size and not data:
            # A shutdown is taken at its word, but a child's death looks the same.
            if self._has_hung_up() and not self._may_end():
                return False
            self._is_saving = False
            if not self._is_leaving and not self._is_lost():
                self._lane.append(Output(Job(None, ()), Kind.SHUTDOWN, (1,)))
            return False
        self._inner.recv(len(data))
        self._taken += len(data)
        if self._outgoing and not is_before and self._taken == end:
            data += self._outgoing.popleft()[2]
        self._lane.append(Output(Job(None, ()), Kind.WRITE, (_wire.NO_TIMEOUT,), data, is_ahead=True))
        return True

    def _is_lost(self):
        return bool(self._ending and self._ending.cause and not self._unfed)

    def _may_reset(self):
        """The kernel gives the error to one call only, and that must be a read.

        Some event loops take a hang-up beside a short read for the end, so the bytes must have been read first.
        A write that is asleep would take the error and return a count, so it must have been woken.
        """
        if self._resets_at is None:
            self._stop_writers()
            self._resets_at = time.monotonic() + _WAKING_SECONDS * (self._taken > self._sent)
        is_early = time.monotonic() < self._resets_at
        self._pump.set_timer(self._reset_again, self._resets_at if is_early else None)
        return not is_early and not has_unread(self._inner)

    def _reset_again(self):
        self.stir()

    def _reset(self):
        self._stop_writers()
        self._close_inner()

    def _stop_writers(self):
        if self._is_saving:
            was_finished = self._inner.fileno() < 0 or _polled(self._inner, select.POLLRDHUP)
            self._inner.shutdown(socket.SHUT_RD)
            self.save_all()
            # Whoever writes to the descriptor is cut short.
            self._lane.is_spoiled |= not was_finished and self._taken > self._sent
            self._is_saving = False

    def _finish(self, job):
        self._is_over = True
        self.save_all()
        self._close_inner()
        self._lane.close(job)

    def _close_inner(self):
        """Whoever still reads the outer end gets `ECONNRESET`, unless it has been given the end."""
        if self._inner.fileno() < 0:
            return
        is_whole = not self._unfed
        self._lane.forfeits |= self._has_empty_message()
        # After the end nothing is borrowed, and the program may read on.
        if self._unfed or not self._ending:
            self._leave_input()
        self._is_reading = False
        self._lane.forfeits |= self._was_closed_with_unread()
        if self._ending and not self._ending.cause and is_whole:
            with contextlib.suppress(OSError):
                self._inner.recv(queued(self._inner))
        self._ending = self._ending or failed(Cause.CANCELLED, "the endpoint is closed")
        self._is_saving = False
        self._pump.close(self._inner)
        self._lane.books.cancel(self._call)
        if self.outer.fileno() < 0:
            self._forget_what_was_read()
        self.stir()

    def _close_outer(self):
        self._take_out()
        super()._close_outer()

    def _may_end(self):
        """Whether nobody has the outer end, and it is known how those who wrote to it have fared."""
        if not self._has_hung_up():
            return False
        verdicts = [self.children.have_failed(), *(it.has_failed(self._is_leaving) for it in self.detached)]
        have_failed = any(verdicts) or (None if None in verdicts else False)
        self._pump.set_timer(self._turn_again, time.monotonic() + _CHILD_SECONDS if have_failed is None else None)
        self._lane.is_spoiled |= bool(have_failed)
        return have_failed is not None

    def _turn_again(self):
        self.stir()

    def _has_hung_up(self):
        """Whether both directions have ended, as they have once nobody holds the outer end."""
        return self._inner.fileno() < 0 or _polled(self._inner, 0)

    def _unsaved(self):
        return queued(self._inner) - 1 if self._is_saving else 0


class Acceptor(Proxy):
    """The outer end is readable while a connection waits to be taken.

    It accepts one ahead, since a listener that is merely ready may still make `accept` wait.
    """

    def __init__(self, pump, flush, lane, count):
        super().__init__(pump, flush, lane, Kind.ACCEPT, count)
        #: The connection, or the listener's error.
        self._waiting = None

    def adopt(self, reply):
        self._call = None
        if self._inner.fileno() < 0:
            self._lane.discard(reply)
        elif reply.cause not in EXPIRED:
            self._waiting = reply
            with contextlib.suppress(ConnectionError):
                self._inner.send(b"\0", socket.MSG_NOSIGNAL)
        self.stir()

    def close(self, job, _sharer):
        self.abort()
        self._lane.close(job)

    def abort(self):
        self._close_outer()
        self._pump.close(self._inner)
        self._lane.books.cancel(self._call)
        self._lane.discard(self._waiting or DONE)
        self._waiting = None
        self.stir()

    on_exit = abort

    def _turn(self):
        self._serve()
        if self._inner.fileno() >= 0 and self._call is None and not self._waiting:
            self._call = self._lane.ask_ahead(Kind.ACCEPT, (_wire.NO_TIMEOUT,))

    def _take(self, _slot):
        if self._inner.fileno() < 0:
            return failed(Cause.BAD_DESCRIPTOR, "the listener is closed")
        waiting, self._waiting = self._waiting, None
        if waiting:
            with contextlib.suppress(OSError):
                self.outer.recv(1, socket.MSG_DONTWAIT)
        return waiting


def _polled(end, events, implied=select.POLLHUP):
    poll = select.poll()
    poll.register(end, events)
    return any(found & (events | implied) for _, found in poll.poll(0))

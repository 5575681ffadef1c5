"""One connection to a node, as the pump's thread has it: the socket, the books, and each job's work."""

import errno
import functools
import itertools
import socket
import time

from . import _endings, _forks, _wire
from ._books import Books, Job, Output
from ._bridge import Acceptor, Bridge
from ._closings import Detached
from ._errors import Cause
from ._wire import DONE, Kind, Reply

_PARTS_MAX = 256
_STOPPED = "the node has stopped, or has ended this process"
_CLOSED = _wire.failed(Cause.CANCELLED, "the endpoint is closed")

#: A descriptor, a sharer of it, and the other arguments of `Lane.forsake`.
_Identity = tuple[int, int, dict[int, int], bool]


class Link:
    """Each job's action names one of the methods `do_*`, which sees to it that the job finishes."""

    def __init__(self, pump, connection):
        self._pump, self._socket = pump, connection
        self.books = Books()
        self._received = bytearray()
        self._awaits_room = True
        #: The jobs that wait for a frame of each kind that is no reply, and such frames that came early.
        self._expected, self._notices = {}, {}
        self._give_up_joining = None
        #: What waits until all has been sent.
        self._draining = []
        #: The endpoints that the program has dropped and that are still open, each with its `Drop`.
        self.dropped = {}
        #: Nothing is closed from now on, since the program may yet turn out to have failed.
        self.is_leaving = False
        self.attempts_of_forks = _forks.Attempts()

    def begin(self, job, caller):
        """`caller` is as `_endings.caller` gives it."""
        if caller and self.dropped:
            self._close_dropped(caller)
        try:
            getattr(self, f"do_{job.action}")(job, *job.arguments)
        except OSError as error:
            job.finish(Reply(None, (error.errno,)))
        job.arguments = ()
        self._pump.soon(self._flush)

    def withdraw(self, job):
        self.books.withdraw(job)
        self._pump.soon(self._flush)

    def drop(self, endpoint, drop):
        """`endpoint` is an `_Identity`."""
        _, earlier = self.dropped.get(endpoint[:2], (None, drop))
        is_lost = drop.is_lost or earlier.is_lost or self.books.requires_close
        self.dropped[endpoint[:2]] = endpoint, drop._replace(is_lost=is_lost)
        self._pump.soon(self._close_dropped)

    def on_thread_failed(self):
        for key, (endpoint, drop) in list(self.dropped.items()):
            if drop.fate.has_failed:
                self.dropped[key] = endpoint, drop._replace(is_lost=True)
        self._close_dropped()

    def hang_up(self, reason):
        """Leaves as if the process had died."""
        self.books.gone = self.books.gone or reason
        if self._socket.fileno() >= 0:
            self._pump.close(self._socket)
        self._pump.links.discard(self)
        self._pump.soon(self._close_dropped)
        self._pump.soon(self._flush)

    def do_greet(self, job, numbers, command, patience):
        def give_up() -> None:
            # The welcome may have come while this process was stopped.
            self._on_ready()
            job.finish(_wire.failed(Cause.TIMED_OUT, _wire.SILENT))

        self._give_up_joining = give_up
        self._pump.set_timer(give_up, patience and time.monotonic() + patience)
        self._pump.links.add(self)
        self._pump.watch(self._socket, self._on_ready)
        self.books.tell(Kind.HELLO, numbers, command)
        self.do_expect(job, Kind.WELCOME)

    def do_expect(self, job, kind):
        if kind in self._notices:
            job.finish(self._notices.pop(kind))
        else:
            self._expected[kind] = job

    def do_call(self, job, kind, numbers, data):
        self.books.call(job, kind, numbers, data)

    def do_take(self, job, descriptor, *arguments):
        self.books.lane(descriptor).take(job, *arguments)

    def do_write(self, job, descriptor, numbers, is_ahead, data):
        lane = self.books.lane(descriptor)
        # A program that writes on has dealt with its children's failures.
        self.attempts_of_forks.take(descriptor)
        if isinstance(lane.proxy, Bridge):
            lane.proxy.children.forget_those_seen()
        lane.send(Output(job, Kind.WRITE, numbers, data, is_ahead))

    def do_write_now(self, job, descriptor, data, is_whole):
        self.attempts_of_forks.take(descriptor)
        job.finish(self._proxy(descriptor).write_now(data, is_whole))

    def do_flush(self, job, descriptor):
        self.books.lane(descriptor).send(Output(job, None))

    def do_save_ahead(self, job: Job, descriptor: int, timeout: int) -> None:
        self.books.lane(descriptor).save_ahead(job, timeout)

    def do_stop_writing(self, job, descriptor, sharer):
        lane = self.books.lane(descriptor)
        lane.fifo = None
        lane.is_spoiled |= self.attempts_of_forks.take(descriptor)
        if lane.proxy:
            if lane.proxy.shut_down(sharer, socket.SHUT_WR):
                lane.break_writes_off()
                lane.proxy.outer.shutdown(socket.SHUT_WR)
            job.finish(DONE)
        else:
            lane.break_writes_off()
            lane.send(Output(job, Kind.SHUTDOWN, (1,)))

    def do_stop_reading(self, job, endpoint):
        descriptor, sharer, counts, has_unread = endpoint
        lane = self.books.lane(descriptor)
        if lane.proxy and not lane.proxy.shut_down(sharer, socket.SHUT_RD):
            self._forsake(endpoint, Reply(Kind.END))
            return job.finish(DONE)
        if lane.proxy:
            lane.proxy.stop_reading()
        lane.stop_reading(job, {(kind, sharer): count for kind, count in counts.items()}, has_unread)

    def do_require_close(self, job: Job) -> None:
        self.books.requires_close = True
        job.finish(DONE)

    def do_spoil(self, job, descriptor):
        self.books.lane(descriptor).is_spoiled = True
        job.finish(DONE)

    def do_close(self, job, endpoint, waits):
        lane, sharer = self.books.lane(endpoint[0]), endpoint[1]
        lane.is_spoiled |= self.attempts_of_forks.take(endpoint[0])
        self._forsake(endpoint)
        if self.is_leaving:
            return job.finish(DONE)
        if lane.proxy and not waits:
            job.finish(DONE)
        if lane.proxy:
            lane.proxy.close(job, sharer)
        else:
            lane.close(job)

    def do_abort(self, job, endpoint):
        lane = self.books.lane(endpoint[0])
        self.attempts_of_forks.take(endpoint[0])
        if self._forsake(endpoint, has_failed=True) and not self.is_leaving:
            if lane.proxy.writes(endpoint[1]):
                lane.lose_one_sharer()
            lane.proxy.close(Job(None, ()), endpoint[1])
            job.finish(DONE)
        else:
            lane.abort(job)

    def do_find_untaken(self, job: Job, descriptor: int, sharer: int, counts: dict[int, int]) -> None:
        self.books.lane(descriptor).find_untaken(job, sharer, counts)

    def do_forget(self, job, descriptors):
        """They are another process's now."""
        for descriptor in descriptors:
            self.books.lanes.pop(descriptor, None)
        job.finish(DONE)

    def do_bridge(self, job, descriptor, sharer, unread, count, is_shared):
        lane = self.books.lane(descriptor)
        if not lane.proxy:
            Bridge(self._pump, self._flush, lane, unread, count, is_shared).start()
        lane.proxy.sharers.add(sharer)
        job.finish(Reply(Kind.DONE, (lane.proxy.outer.fileno(),)))

    def do_await_child(self, job, child, sockets):
        for lane in self.books.lanes.values():
            if isinstance(lane.proxy, Bridge) and any(map(lane.proxy.is_reached_by, sockets)):
                lane.proxy.children.add(child)
        job.finish(DONE)

    def do_excuse_children(self, job, descriptor):
        self._proxy(descriptor).children.excuse()
        job.finish(DONE)

    def do_share(self, job, descriptor):
        self._proxy(descriptor).share(job)

    def do_acceptor(self, job, descriptor, count):
        lane = self.books.lane(descriptor)
        if not lane.proxy:
            Acceptor(self._pump, self._flush, lane, count).start()
        job.finish(Reply(Kind.DONE, (lane.proxy.outer.fileno(),)))

    def do_detach(self, job: Job, descriptor: int, sharer: int, detached: Detached) -> None:
        bridge = self._proxy(descriptor)
        bridge.detached.append(detached)
        outer = bridge.outer.dup() if bridge.sharers - {sharer} else bridge.outer
        bridge.sharers.discard(sharer)
        detached.descriptor = outer.detach()
        job.finish(Reply(Kind.DONE, (detached.descriptor,)))
        bridge.stir()

    def do_leave(self, job, endpoints):
        """Replies with the descriptors that have yet to be settled."""
        self.is_leaving = True
        self.books.openings.give_all_up()
        for endpoint, drop in self.dropped.values():
            self.books.lane(endpoint[0]).is_spoiled |= drop.is_lost
        for descriptor, *left in (*endpoints, *(it for it, _ in self.dropped.values())):
            self.books.lane(descriptor).forsake(*left)
        job.finish(Reply(Kind.DONE, tuple(self.books.lanes)))

    def do_list_ending(self, job):
        for lane in list(self.books.lanes.values()):
            if isinstance(lane.proxy, Bridge):
                lane.proxy.end_if_unused()
        job.finish(Reply(Kind.DONE, tuple(it for it, lane in self.books.lanes.items() if lane.is_ending)))

    def do_settle(self, job, descriptor):
        lane = self.books.lane(descriptor)
        lane.is_spoiled |= self.attempts_of_forks.take(descriptor)
        if lane.proxy:
            lane.proxy.on_exit()
        lane.settle(job)

    def do_drain(self, job):
        self._draining.append(functools.partial(job.finish, DONE))

    def do_detach_socket(self, job):
        """From now on only the caller's copy keeps the connection up. Replies with where it stands."""
        if self.books.gone:
            return job.finish(_wire.failed(Cause.DISCONNECTED, self.books.gone))
        if self.books.outgoing:
            return self._draining.append(functools.partial(self.do_detach_socket, job))
        job.finish(Reply(Kind.DONE, (self._socket.dup().detach(), self.books.calls_made), self._received))
        self.hang_up("this process has left its node")

    def do_hang_up(self, job, reason, endpoints):
        if self._socket.fileno() >= 0:
            for endpoint in (*endpoints, *(it for it, _ in self.dropped.values())):
                self._forsake(endpoint, has_failed=True)
            for lane in list(self.books.lanes.values()):
                lane.report_unused()
            self._flush()
            # A child that is between its fork and its exec has a copy.
            self._socket.shutdown(socket.SHUT_RDWR)
        self.hang_up(reason)
        self._flush()
        job.finish(DONE)

    def _forsake(self, endpoint: _Identity, last_word: Reply = _CLOSED, has_failed: bool = False) -> bool:
        """Says whether other streams still have its `fileno()`."""
        descriptor, sharer, counts, has_unread = endpoint
        lane = self.books.lane(descriptor)
        has_unused = lane.forsake(sharer, counts, has_unread, has_failed)
        if has_twins := isinstance(lane.proxy, Bridge) and bool(lane.proxy.sharers - {sharer}):
            lane.proxy.part_with(sharer, counts[Kind.READ], last_word, has_unused)
        return has_twins

    def _proxy(self, descriptor):
        lane = self.books.lanes.get(descriptor)
        if not lane or not lane.proxy:
            raise OSError(errno.EBADF, "the endpoint is closed")
        return lane.proxy

    def _close_dropped(self, caller=None):
        """An exception that unwinds a stack drops endpoints too, so a drop alone is no sign of success."""
        now = time.monotonic()
        for key, (endpoint, drop) in list(self.dropped.items()):
            is_overdue = now >= drop.time + _endings.DROP_SECONDS and (caller or not drop.is_main)
            if drop.is_lost or self.books.gone:
                del self.dropped[key]
                self.do_abort(Job(None, ()), endpoint)
            elif self.is_leaving:
                continue
            elif drop.is_outlived_by(caller) or (is_overdue and _endings.has_gone_on(drop)):
                del self.dropped[key]
                self.do_close(Job(None, ()), endpoint, True)
        # Another thread may never call again, and no exit comes at its end.
        is_waiting = not self.is_leaving and any(not drop.is_main for _, drop in self.dropped.values())
        self._pump.set_timer(self._close_dropped, now + _endings.DROP_SECONDS / 2 if is_waiting else None)
        self._pump.soon(self._flush)

    def _on_ready(self):
        if self._socket.fileno() < 0:
            return
        self._pump.soon(self._flush)
        try:
            count = self._socket.recv_into(self._pump.buffer, 0, socket.MSG_DONTWAIT)
        except BlockingIOError:
            return
        except ConnectionError:
            count = 0
        self._received += self._pump.buffer[:count]
        while frame := _wire.take_frame(self._received):
            self._on_frame(*frame)
        if not count:
            self.hang_up(_STOPPED)
        # A short read has emptied the socket, but does not reveal its end.
        elif count == len(self._pump.buffer) or self._socket.fileno() in self._pump.ended:
            self._pump.soon(self._on_ready)

    def _await_room(self, is_wanted: bool) -> None:
        """To watch for room all the time would wake the pump whenever the node reads a call."""
        if is_wanted != self._awaits_room and self in self._pump.links:
            self._awaits_room = is_wanted
            self._pump.watch_for_room(self._socket, is_wanted)

    def _on_frame(self, kind, numbers, data):
        if kind == Kind.MESSAGE:
            self.books.on_reply(numbers[0], _wire.Message(Kind.DATA, numbers[1:], data))
        elif kind == Kind.WITHHELD:
            reply = _wire.WithheldMessage if numbers[1] else _wire.Withheld
            self.books.on_reply(numbers[0], reply(Kind.DATA, (), data))
        elif kind >= Kind.DONE:
            self.books.on_reply(numbers[0], Reply(kind, numbers[1:], data))
        elif kind == Kind.GOODBYE:
            self.hang_up(f"the node dropped this process: {data.decode(errors='replace')}")
        elif kind in self._expected:
            self._pump.set_timer(self._give_up_joining, None)
            self._expected.pop(kind).finish(Reply(kind, numbers, data))
        else:
            self._notices[kind] = Reply(kind, numbers, data)

    def _flush(self):
        outgoing = self.books.outgoing
        while outgoing and not self.books.gone:
            try:
                parts = list(itertools.islice(outgoing, _PARTS_MAX))
                sent = self._socket.sendmsg(parts, (), socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
            except (BlockingIOError, ConnectionError):
                # If the node has gone, reading finds that out, after its last words.
                return self._await_room(True)
            while outgoing and sent >= len(outgoing[0]):
                sent -= len(outgoing.popleft())
            if sent:
                outgoing[0] = memoryview(outgoing[0])[sent:]
        self._await_room(False)
        while self._draining:
            self._draining.pop()()
        if self.books.gone:
            self.books.fail_calls()
            while self._expected:
                self._expected.popitem()[1].finish(_wire.failed(Cause.DISCONNECTED, self.books.gone))

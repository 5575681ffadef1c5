"""Streams and listeners.

An exception from a signal handler may come between any two lines here, and the handler may use the same
endpoint. So all that a call takes stays where the next call will find it, until one line both takes it
and returns it. Such a line calls no function and loops nowhere, which are the only places at which Python
runs a handler or another thread. Python also runs one after a call with `*arguments`, so nothing that was
taken is returned through such a call.
"""

import io
import itertools
import math
import os
from collections.abc import Iterable
from socket import SHUT_RD, SHUT_RDWR, SHUT_WR
from sys import is_finalizing
from threading import get_ident
from typing import NamedTuple

from . import _children, _closings, _endings, _forks, _wire
from ._errors import EXPIRED, FINAL, HOLDS_BYTES, NO_ROOM, Cause, cause_of, failure
from ._socketlike import SocketLike, StreamLike, check_flags
from ._text import Text, has_unread
from ._wire import Kind

_READ_BYTES = 64 << 10
#: Of a `send` of bytes that does not block. A write holds its reader's quota until it is read to its end.
_WHOLE_BYTES_MAX = 256 << 10
_READ, _RECOVER, _ACCEPT = int(Kind.READ), int(Kind.RECOVER), int(Kind.ACCEPT)
_sharers = itertools.count(1)


class Status(NamedTuple):
    writers_lost: int
    #: How many reads' worth of bytes have ever been set aside; see `Stream.recover`.
    set_aside: int
    reading_lost: bool
    writing_lost: bool
    #: The last reader has closed the stream that this endpoint writes.
    broken: bool
    #: A node that the stream depends on has not answered for over 4 s. That is no loss: calls wait or time out,
    #: and the stream goes on if the node answers before the cluster's `give-up`.
    unreachable: bool = False


class _Unread(NamedTuple):
    """The bytes that have been taken from a stream and not handed out. The buffer only ever grows."""

    buffer: bytes = b""
    start: int = 0
    end: int = 0
    #: Once `fileno()` has been called: what was unread then, and so comes first out of that descriptor.
    bridged: bytes | None = None

    @property
    def size(self):
        return self.end - self.start

    def first(self, count):
        return bytes(self.buffer[self.start : self.start + count])

    def without(self, count):
        if count == self.size:
            return _Unread(bridged=self.bridged)
        return _Unread(self.buffer, self.start + count, self.end, self.bridged)

    def plus(self, data):
        if not self.size:
            return _Unread(data, 0, len(data), self.bridged)
        is_shared = self.start == 0 and isinstance(self.buffer, bytearray)
        buffer = self.buffer if is_shared else bytearray(self.buffer[self.start : self.end])
        # Whoever else does this from the same state puts the same bytes in the same place.
        buffer[self.size : self.size + len(data)] = data
        return _Unread(buffer, 0, self.size + len(data), self.bridged)


class Endpoint:
    """Leaving its `with` block by an exception aborts it, so that no peer sees a clean end."""

    #: The session that unpickled endpoints belong to, while a program is being restored.
    restoring = None
    #: Holds `True` once the program has been given it. Until then, dropping it closes nothing.
    _is_given = (False,)
    _descriptor = _fileno = None
    #: The fate of the thread, the task or the pool's job that made it or last wrote to it.
    _work = None
    _asyncio_writer = None
    #: The thread that is in its `with` block.
    _entered_by = None
    #: A `close` is to accept the statuses of the children that have written to it. The end of a `with` does not.
    _may_have_children = False
    #: For a connection that nothing has been done with since it was accepted: how often the process had forked then.
    _unused_since = None

    def __init__(self, session, descriptor, is_given=(True,)):
        self._session, self._descriptor = session, descriptor
        self._timeout = None
        #: Tells apart the streams that share a `fileno()`, and so a descriptor.
        self._sharer = 0
        #: For each kind of call that takes something: how many replies it has had, and has asked for.
        self._taken = dict.fromkeys((_READ, _RECOVER, _ACCEPT), 0)
        self._asked = dict(self._taken)
        self._born_in = _endings.handled()
        self._note_work()
        _endings.watch_threads()
        self._is_given = is_given

    @property
    def closed(self):
        return self._descriptor is None

    def settimeout(self, seconds):
        """A call that runs out of time has had no effect. Zero makes calls non-blocking."""
        _wire.timeout(seconds)
        self._timeout = seconds

    def gettimeout(self):
        return self._timeout

    def getblocking(self):
        return self._timeout != 0

    def setblocking(self, blocking):
        self.settimeout(None if blocking else 0.0)

    def dup(self):
        """Another sharer of the same stream or listener."""
        return self._session.open(type(self), Kind.DUPLICATE, (self._number(),))[0]

    def close(self):
        """Returns once all that was written, and the close, are saved."""
        if self.closed or self._session.is_leaving:
            return
        has_failed = _endings.is_leaving_a_with(self._born_in) or self._is_left_to_a_fork()
        if has_failed or (self._has_asyncio_failed() and _endings.is_closing_a_transport()):
            self.abort()
        elif _endings.is_finalizing():
            self._drop()
        else:
            if self._may_have_children and not _endings.is_ending_a_with():
                self._session.attempt("excuse_children", self._number())
            self._close()

    def abort(self):
        """Gives the endpoint up as if this process had died, so that its peer sees a loss."""
        if not self.closed:
            self._session.attempt("abort", self._identity())
            self._descriptor = None

    def __enter__(self):
        self._entered_by = get_ident()
        return self

    def __exit__(self, _kind, error, _traceback):
        self._entered_by, self._may_have_children = None, False
        if _endings.is_failure(error):
            self.abort()
        else:
            self.close()

    def __del__(self):
        if not self._is_given[0]:
            return
        try:
            self._drop()
        except BaseException:
            # A signal's exception goes no further than a finalizer, and must not leave the endpoint open.
            self._drop()
            raise

    def __reduce_ex__(self, _protocol):
        local = "_session", "_born_in", "_work", "_asyncio_writer", "_entered_by", "_texts", "_unused_since"
        kept = {name: it for name, it in vars(self).items() if name not in local}
        return _restored, (type(self),), kept

    def __setstate__(self, kept):
        vars(self).update(kept)

    def _number(self, session=None):
        if self.closed:
            raise failure(Cause.BAD_DESCRIPTOR, "the endpoint is closed")
        if session not in (None, self._session):
            raise failure(Cause.BAD_DESCRIPTOR, "the endpoint is another Node's")
        self._unused_since = None
        return self._descriptor

    def _to_pass(self, session, _timeout, _stand_ins):
        return self._number(session)

    def _identity(self):
        """For a job that ends its reading."""
        return self._number(), self._sharer, dict(self._taken), self._has_unread()

    def _is_left_to_a_fork(self) -> bool:
        """A forking server closes its copy of a connection before the child has found that it cannot use it."""
        return self._unused_since not in (None, _forks.count) and not self._session.gone

    def _has_unread(self):
        return False

    def _close(self):
        # If this is interrupted the close may or may not be under way, so it stays open to be closed again.
        reply = self._session.attempt("close", self._identity(), self._timeout != 0)
        self._descriptor = None
        if reply.cause:
            raise reply.error()

    def _drop(self):
        """It stays usable, as the collector may finalize it before the file that has yet to flush to it."""
        if not self.closed:
            work = self._work
            is_lost = self._is_left_to_a_fork() or bool(work and (work.has_failed or work.was_cancelled))
            self._session.drop(self._identity(), self._born_in, is_lost)

    def _note_work(self):
        self._work = None if self._session.epilogue else _endings.work_in_hand()

    def _has_asyncio_failed(self):
        work, writer = self._work, self._asyncio_writer
        has_failed = work and work.has_failed
        return (has_failed and work.is_handler) or (writer and writer.is_cut_short(has_failed))

    def _is_cut_short(self):
        """Whether the exit finds it unfinished. Background tasks are cancelled at every exit, which is no sign of that."""
        return bool(self._work and self._work.has_failed) or self._entered_by not in (None, get_ident())

    def _check_may_have_fileno(self):
        self._number()
        if self._session.movable:
            raise io.UnsupportedOperation("a descriptor of the kernel cannot move; use `node.wait`")

    def _holds_something(self):
        return any(asked > self._taken[kind] for kind, asked in self._asked.items())

    def _has_taken_ahead(self) -> bool:
        """A call that it holds may be another thread's, or have been interrupted before it took anything."""
        arguments = self._number(), self._sharer, dict(self._taken)
        return self._holds_something() and bool(self._session.run("find_untaken", *arguments).numbers[0])

    def _peek(self, kind, count, *numbers):
        """The reply after the first `count`, which is given again until `_taken` says that it was taken.

        A failure is taken, and raised. `None` means that somebody else took it.
        """
        taken = self._taken
        self._asked[kind] = count + 1
        reply = self._session.attempt("take", self._number(), kind, self._sharer, count, numbers)
        if not reply.cause:
            return reply if reply.kind != Kind.DONE else None
        if reply.cause in EXPIRED:
            self._asked[kind] = count
            raise reply.error()
        # In a cycle with this frame, the error would keep the callers' streams open. So the line that raises
        # it also forgets it. An exception at a later line would take its place, and hide it for good.
        error = reply.error()
        if taken[kind] == count: taken[kind] = count + 1; raise (error, error := None)[0]  # fmt: skip

    def _take(self, kind, shape, numbers=()):
        """If this is interrupted, say by Ctrl-C, the next one gets what it would have."""
        taken = self._taken
        while True:
            count, is_given = taken[kind], [False]
            if reply := self._peek(kind, count, *numbers):
                result = shape(reply, [Stream(self._session, it, is_given) for it in reply.opened])
                if taken[kind] == count: taken[kind] = count + 1; is_given[0] = True; return result  # fmt: skip


def _restored(kind):
    if Endpoint.restoring is None:
        raise TypeError("an endpoint can be unpickled only in Movable.restore")
    return kind(Endpoint.restoring, None)


class Listener(Endpoint, SocketLike):
    def fileno(self):
        """A descriptor that is readable while a connection waits, for `select` and event loops.

        From now on one connection is accepted ahead.
        """
        if self._fileno is None:
            self._check_may_have_fileno()
            self._fileno = self._session.run("acceptor", self._number(), self._taken[_ACCEPT]).numbers[0]
        return -1 if self.closed else self._fileno

    def _has_taken_ahead(self) -> bool:
        return super()._has_taken_ahead() or self._is_bridged()

    def _is_bridged(self) -> bool:
        return self._fileno is not None

    def listen(self, backlog=None):
        """It listens already."""

    def accept(self):
        """As a socket's: a stream, and an address, which is always empty."""
        return self._take(_ACCEPT, lambda _, streams: (streams[0]._as_accepted(), ""), (_wire.timeout(self._timeout),))


class Stream(Endpoint, StreamLike, io.BufferedIOBase):
    """One end of a pipe, a FIFO or a socket: both a binary file and a socket-like object.

    A write is saved when it returns. Without a `fileno()`, `readline` and iteration read ahead, so on a stream
    that others read too, use `read` or `recv`. One thread may read while others write.
    """

    #: Whether it may have other readers. A new pipe or connection has none until it is duplicated or passed.
    _is_shared = True
    #: `None` until the node has been asked.
    _sends_messages = None
    #: A text file from `makefile` was closed with bytes that it had read ahead.
    _has_lost_text = False
    #: The ways in which it has been shut down.
    _shut = frozenset()

    def __init__(self, session, descriptor, is_given=(True,)):
        #: The `vars` of its open text files, by token. The files themselves would be in a cycle with it.
        self._texts = {}
        self._unread = _Unread()
        #: One token for each open file from `makefile`.
        self._views, self._closing = set(), False
        super().__init__(session, descriptor, is_given)

    @classmethod
    def _private(cls, session, descriptor, is_given):
        return cls(session, descriptor, is_given)._as_private()

    def _as_private(self):
        self._is_shared = False
        return self

    def _as_accepted(self) -> "Stream":
        self._unused_since = _forks.count
        return self._as_private()

    def as_listener(self):
        """For a listener that was passed or inherited."""
        is_given = [False]
        listener = Listener(self._session, self._number(), is_given)
        self._descriptor = None; is_given[0] = True; return listener  # fmt: skip

    # As a socket.

    def settimeout(self, seconds: float | None) -> None:
        """As a socket's. Zero makes its `fileno()` non-blocking too."""
        was_blocking = self.getblocking()
        super().settimeout(seconds)
        if self._fileno is not None and not self.closed and self.getblocking() != was_blocking:
            os.set_blocking(self._fileno, self.getblocking())

    def fileno(self):
        """A socket of the kernel that leads to this stream, for `select`, asyncio, ssl and subprocess.

        From now on the stream is read ahead, into that socket. What lies there goes back if another
        sharer asks. What is written to the socket, or with a non-blocking `send`, is saved a little later;
        `flush` and `close` wait for that.
        """
        if self._fileno is None:
            self._check_may_have_fileno()
            while (unread := self._unread).bridged is None:
                bridged = _Unread(bridged=unread.first(unread.size))
                if self._unread is unread: self._unread = bridged  # fmt: skip
            arguments = self._number(), self._sharer, unread.bridged, self._taken[_READ], self._is_shared
            _children.watch(self._session)
            self._may_have_children = True
            descriptor = self._session.run("bridge", *arguments).numbers[0]
            if not self.getblocking():
                os.set_blocking(descriptor, False)
            self._fileno = descriptor
        _closings.watch_transports()
        return -1 if self.closed else self._fileno

    def dup(self):
        """Another sharer. After `fileno()` it shares that descriptor, and what was read into it.

        It fails with `EBUSY` while this stream holds bytes that it has read ahead, which the other would miss.
        """
        is_bridged = self._is_bridged()
        self._check_holds_no_bytes()
        if not is_bridged:
            self._is_shared = True
            return super().dup()
        is_given = [False]
        twin = Stream(self._session, self._number(), is_given)
        twin._sharer, is_given[0] = next(_sharers), True
        twin.fileno()
        for how in self._shut:
            twin.shutdown(how)
        return twin

    def detach(self):
        """Gives `fileno()` to the caller. The stream ends when that descriptor is closed."""
        detached = _closings.Detached(self.fileno())
        self.flush()
        _, (descriptor,), _ = self._session.run("detach", self._number(), self._sharer, detached)
        self._descriptor = None
        return descriptor

    def recv(self, size, flags=0):
        """Up to `size` bytes. The rest of a longer message waits for the next read."""
        check_flags(flags)
        if size < 0:
            raise ValueError("a read cannot have a negative size")
        return self._read(size)

    def receive(self, size=_READ_BYTES):
        """One whole message, or up to `size` bytes, and the streams passed along. `None` at the end.

        It fails with `EBUSY` while another kind of read holds bytes, as those have no bounds and no streams any more.
        """
        self._is_bridged()
        self._check_holds_no_bytes()
        return self._take(_READ, _message, self._read_numbers(size, True))

    def send(self, data, flags=0, *, passing=()):
        """Sends all of `data` as one write. The reader gets duplicates of `passing` with it."""
        check_flags(flags)
        # A view that lived on in a traceback would keep the caller from resizing its buffer.
        with memoryview(data) as given, given.cast("B") as data:
            if self._is_bridged() and self._timeout == 0 and not passing:
                return self._send_now(data)
            stand_ins = []
            try:
                passed = [endpoint._to_pass(self._session, self._timeout, stand_ins) for endpoint in passing]
                self._write((_wire.timeout(self._timeout), *passed), False, data)
            finally:
                for stand_in in stand_ins:
                    self._close_ends((stand_in._number(),))
                    stand_in._descriptor = None
            return len(data)

    def _send_now(self, data: memoryview) -> int:
        self._check_not_shut()
        if not _endings.is_sending_a_rest():
            self._note_work()
            self._asyncio_writer = self._asyncio_writer or _endings.AsyncioWriter.of_caller()
        is_whole = len(data) <= _WHOLE_BYTES_MAX or self._may_be_a_message(len(data))
        if is_whole and len(data) > _wire.DATA_BYTES_MAX and not _endings.is_a_transports_call():
            _wire.check_size((), data)
        with data[: _wire.DATA_BYTES_MAX] as part:
            return self._session.run("write_now", self._number(), _copied(part), is_whole).numbers[0]

    def _may_be_a_message(self, size: int) -> bool:
        try:
            if self._sends_messages is None:
                self._sends_messages = bool(self._session.call(Kind.STATUS, (self._number(), 1)).numbers[5])
        except OSError as error:
            if cause_of(error) not in (Cause.CUT_OFF, *NO_ROOM) or size > _wire.DATA_BYTES_MAX:
                raise
        return self._sends_messages is not False

    def sendall(self, data, flags=0):
        check_flags(flags)
        if not self.write(data) and self._may_be_a_message(0):
            self.send(b"")

    def shutdown(self, how):
        """Affects this endpoint, and not its duplicates."""
        if how not in (SHUT_RD, SHUT_WR, SHUT_RDWR):
            raise failure(Cause.INVALID, f"{how!r} is no way to shut down")
        if how != SHUT_RD:
            self._session.run("stop_writing", self._number(), self._sharer)
            self._shut |= {SHUT_WR}
        if how != SHUT_WR:
            self._session.run("stop_reading", self._identity())
            self._shut |= {SHUT_RD}

    def makefile(self, mode="r", buffering=None, *, encoding=None, errors=None, newline=None):
        """As a socket's. What it returns cannot be part of a movable program's state."""
        view = _View(self, mode)
        if buffering == 0 and "b" in mode:
            view.read = self._read_raw
        return view if "b" in mode else Text(view, encoding, errors, newline)

    # As a file.

    def readable(self):
        return True

    def writable(self):
        return True

    def read(self, size=-1):
        """After an error, the bytes that came before it are there for the next read."""
        return self._read(_limit(size), until="full")

    def read1(self, size=-1):
        return self._read(_READ_BYTES if size < 0 else size)

    def _read_raw(self, size: int | None = -1) -> bytes:
        limit = _limit(size)
        return self._read(limit, until="full" if limit == math.inf else "any")

    def readline(self, size=-1):
        return self._read(_limit(size), until="line")

    def readlines(self, hint=-1):
        """After an error, the lines that came before it are there for the next read."""
        if hint is None or hint <= 0:
            return self._read(math.inf, until="full", shape=_lines)
        return self._read(math.inf, until="line", shape=_lines, skipped=hint)

    def write(self, data):
        """Over 4 MiB, this is several writes. An error after the first has `characters_written`."""
        data = memoryview(data).cast("B")
        sent = 0
        try:
            while sent < len(data):
                sent += self.send(data[sent : sent + _wire.DATA_BYTES_MAX])
        except BaseException as error:
            # Nobody is told of a finalizer's failure, so the peer must be.
            if _endings.this_thread.is_finalizing:
                self._spoil()
            if sent and isinstance(error, OSError):
                raise _after_a_part(error, sent) from None
            raise
        return len(data)

    def writelines(self, lines: Iterable[bytes]) -> None:
        """Each is a `write`. An error after the first has `characters_written`."""
        self._checkClosed()
        sent = 0
        for line in lines:
            try:
                sent += self.write(line)
            except OSError as error:
                if sent:
                    raise _after_a_part(error, sent + getattr(error, "characters_written", 0)) from None
                raise

    def write_ahead(self, data):
        """Writes without waiting. Call `flush` before counting on it."""
        self._write((_wire.NO_TIMEOUT,), True, memoryview(data).cast("B"))

    def flush(self):
        """Waits until every write in flight is saved."""
        # The interpreter flushes its standard output after the exit has settled every stream, and would
        # make a failure here its own status.
        if not self.closed and not is_finalizing():
            self._session.run("flush", self._number())

    def close(self):
        try:
            self._closing = True
            if not self._views or _endings.is_leaving_a_with(self._born_in):
                super().close()
        finally:
            _endings.this_thread.is_finalizing = False

    # Beyond POSIX.

    def status(self):
        _, numbers, _ = self._session.call(Kind.STATUS, (self._number(), 2))
        return Status(*numbers[:2], *map(bool, numbers[2:5]), unreachable=bool(numbers[6]))

    def recover(self):
        """Bytes that were set aside when another reader was lost, and whether it may have had them."""
        try:
            return self._take(_RECOVER, lambda reply, _: (reply.data, bool(reply.numbers[0])))
        except BlockingIOError:
            return None

    def _dealloc_warn(self, _wrapper):
        """The files of `io` call this when they are finalized, before they flush and close what they wrap."""
        _endings.this_thread.is_finalizing = True

    def _spoil(self):
        if not self.closed:
            self._session.attempt("spoil", self._number())

    def _to_pass(self, session, timeout, stand_ins):
        number = self._number(session)
        if self._has_unread():
            raise failure(Cause.BUSY, "a stream has taken what nobody has read yet")
        self._session.run("save_ahead", number, _wire.timeout(timeout))
        self._is_shared = True
        if self._is_bridged():
            self._session.run("share", number)
            if self._shut:
                return self._shut_duplicate(stand_ins)
        return number

    def _shut_duplicate(self, stand_ins: list["Stream"]) -> int:
        """The node does not know of the shutdowns of a stream that shares its `fileno()`."""
        stand_ins.append(duplicate := super().dup())
        for how in self._shut:
            try:
                duplicate.shutdown(how)
            except OSError as error:
                if cause_of(error) not in (Cause.UNKNOWN, *FINAL):
                    raise
        return duplicate._number()

    def _has_unread(self):
        return self._has_lost_text or self._holds_bytes()

    def _holds_bytes(self) -> bool:
        return bool(self._unread.size) or any(map(has_unread, list(self._texts.values())))

    def _check_holds_no_bytes(self) -> None:
        self._number()
        if self._holds_bytes():
            raise failure(Cause.BUSY, HOLDS_BYTES)

    def _close_ends(self, ends: tuple[int, ...]) -> None:
        for descriptor in ends:
            self._session.attempt("close", (descriptor, 0, {}, False), True)

    def _is_bridged(self):
        """Also finishes a `fileno()` that was interrupted."""
        return self._unread.bridged is not None and self.fileno() is not None

    def _has_taken_ahead(self) -> bool:
        return super()._has_taken_ahead() or bool(self._unread.size) or self._is_bridged()

    def _check_not_shut(self) -> None:
        """The node cannot tell apart the streams that share a `fileno()`."""
        if SHUT_WR in self._shut and self._fileno is not None and not self.closed:
            raise failure(Cause.BROKEN_PIPE, "the endpoint is shut down for writing")

    def _write(self, numbers, is_ahead, data):
        self._check_not_shut()
        _wire.check_size((0, 0, *numbers), data)
        self._note_work()
        self._session.run("write", self._number(), numbers, is_ahead, _copied(data))

    def _read_numbers(self, size, is_whole, is_line=False):
        numbers = _wire.timeout(self._timeout), size, is_whole, is_line
        _wire.check_size(numbers, b"")
        return numbers

    def _read(self, limit, until="any", shape=bytes, skipped=0):
        """Up to `limit` bytes, once there are any, a line's end after the first `skipped`, or all that were asked for."""
        searched, filled, is_over = 0, None, False
        while True:
            unread = self._unread
            if unread is not filled:
                searched, is_over = 0, False
            count = min(unread.size, limit)
            is_enough = is_over or count == limit or (until == "any" and count)
            if until == "line":
                end = unread.buffer.find(b"\n", unread.start + max(searched, skipped), unread.start + count) + 1
                count, is_enough = (end - unread.start, True) if end else (count, is_enough)
            if is_enough:
                result, rest = shape(unread.first(count)), unread.without(count)
                if self._unread is unread: self._unread = rest; return result  # fmt: skip
            else:
                size = _READ_BYTES if until == "line" or limit == math.inf else limit - count
                reply, filled = self._fill(unread, size, until == "line")
                # An empty message ends a `recv` too.
                is_over = reply is not None and (reply.kind == Kind.END or until == "any")
                searched = count

    def _fill(self, unread, size, is_line):
        """Adds one reply to `unread`, unless somebody else has changed that. Returns it, and the sum."""
        self._is_bridged()
        taken = self._taken
        count = taken[_READ]
        if self._unread is not unread:
            return None, None
        reply = self._peek(_READ, count, *self._read_numbers(size, False, is_line))
        if not reply or taken[_READ] != count or self._unread is not unread:
            return None, None
        # As the kernel's `read` does. Their sender may wait for their close before it sends the rest.
        self._close_ends(reply.opened)
        filled = unread.plus(reply.data)
        if self._unread is unread and taken[_READ] == count: self._unread, taken[_READ] = filled, count + 1  # fmt: skip
        return reply, filled


class _View(io.BufferedIOBase):
    """What `makefile` returns. The stream stays open until it and all these are closed."""

    def __init__(self, stream, mode):
        self.raw, self._mode, self._token = stream, mode, object()
        self.read, self.read1, self.readline = stream.read, stream.read1, stream.readline
        self.readlines, self.readable, self.writable = stream.readlines, stream.readable, stream.writable
        self._dealloc_warn = stream._dealloc_warn
        stream._views.add(self._token)

    def writelines(self, lines: Iterable[bytes]) -> None:
        self._checkClosed()
        self.raw.writelines(lines)

    def on_wrapped(self, text: dict) -> None:
        self.raw._texts[self._token] = text

    def write(self, data):
        try:
            return self.raw.write(data)
        except BaseException:
            # A text file forgets what it has failed to write, though `print` had returned for it.
            if "b" not in self._mode:
                self.raw._spoil()
            raise

    def close(self):
        stream = self.raw
        try:
            if not self.closed:
                super().close()
                if text := stream._texts.get(self._token):
                    stream._has_lost_text |= has_unread(text)
                stream._texts.pop(self._token, None)
                stream._views.discard(self._token)
                if stream._closing or ("w" in self._mode and _endings.is_leaving_a_with(stream._born_in)):
                    stream.close()
        finally:
            _endings.this_thread.is_finalizing = False

    def __del__(self):
        self.raw._views.discard(self._token)
        if self.raw._closing and not self.raw._views:
            self.raw._drop()


def _message(reply, passed):
    return None if reply.kind == Kind.END else (reply.data, passed)


def _lines(data):
    return io.BytesIO(data).readlines()


def _limit(size):
    return math.inf if size is None or size < 0 else size


def _copied(view):
    """The pump may send it after an interrupted caller has changed it."""
    return view.obj if type(view.obj) is bytes and len(view.obj) == len(view) else bytes(view)


def _after_a_part(error, sent):
    """An error that invites another try would have the first part delivered twice.

    Only of a `BlockingIOError` does Python's own `io` teach a program to ask for `characters_written`.
    """
    if cause_of(error) not in (None, Cause.UNKNOWN, Cause.WOULD_BLOCK, *FINAL):
        error = failure(Cause.UNKNOWN, f"{error.strerror}, after {sent} bytes had been delivered")
    error.characters_written = sent
    return error

"""Streams and listeners."""

import collections
import contextlib
import io
import socket
import threading
from typing import NamedTuple

from . import _wire
from ._bridge import Acceptor, Bridge
from ._errors import Cause, cause_of, failure
from ._socketlike import SocketLike, StreamLike, check_flags
from ._wire import Kind

_READ_BYTES = 64 << 10
#: How far writes may run ahead of being saved.
_AHEAD_BYTES_MAX = 1 << 20
_AHEAD_WRITES_MAX = 256
_RETRY_SECONDS = 0.002
_NO_ROOM = (Cause.OVERLOADED, Cause.EARLIER_REFUSED)
_EXPIRED = (Cause.CANCELLED, Cause.TIMED_OUT, Cause.WOULD_BLOCK)


class Status(NamedTuple):
    writers_lost: int
    #: How many reads' worth of bytes have ever been set aside; see `Stream.recover`.
    set_aside: int
    reading_lost: bool
    writing_lost: bool
    #: The last reader has closed the stream that this endpoint writes.
    broken: bool


class Endpoint:
    """Leaving its `with` block by an exception aborts it, so that no peer sees a clean end."""

    #: The session that unpickled endpoints belong to, while a program is being restored.
    restoring = None

    def __init__(self, session, descriptor):
        self._session, self._descriptor = session, descriptor
        self._timeout = None
        #: Calls that take something, by kind, whose caller was interrupted.
        self._asked = {}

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
        self._timeout = None if blocking else 0.0

    def dup(self):
        """Another sharer of the same stream or listener."""
        _, (descriptor,), _ = self._session.call(Kind.DUPLICATE, (self._number(),))
        return type(self)(self._session, descriptor)

    def close(self):
        """Returns once all that was written, and the close, are saved."""
        if not self.closed:
            self._session.call(Kind.CLOSE, (self._disown(),))

    def abort(self):
        """Gives the endpoint up as if this process had died, so that its peer sees a loss."""
        if self.closed:
            return
        for call in self._calls_in_progress():
            self._session.cancel(call)
            with contextlib.suppress(OSError):
                self._session.result(call)
        try:
            self._session.call(Kind.ABANDON, (self._disown(),))
        except OSError as error:
            self._session.hang_up(f"this process left its node, as an abort failed: {error}")

    def __enter__(self):
        return self

    def __exit__(self, kind, *_):
        if kind is None or kind is SystemExit:
            self.close()
        else:
            self.abort()

    def __del__(self):
        # The collector's timing would make a movable program's steps unrepeatable.
        if getattr(self, "_descriptor", None) is not None and not self._session.movable:
            self._session.collect(self._descriptor)

    def __reduce_ex__(self, _protocol):
        kept = {name: it for name, it in vars(self).items() if name not in ("_session", "_lock")}
        return _restored, (type(self),), kept

    def __setstate__(self, kept):
        vars(self).update(kept)

    def _number(self, session=None):
        if self.closed:
            raise failure(Cause.BAD_DESCRIPTOR, "the endpoint is closed")
        if session not in (None, self._session):
            raise failure(Cause.BAD_DESCRIPTOR, "the endpoint is another Node's")
        return self._descriptor

    def _check_may_have_fileno(self):
        self._number()
        if self._session.movable:
            raise io.UnsupportedOperation("a descriptor of the kernel cannot move; use `node.wait`")

    def _disown(self):
        descriptor, self._descriptor = self._number(), None
        self._session.unflushed.pop(descriptor, None)
        return descriptor

    def _calls_in_progress(self):
        return list(self._asked.values())

    def _holds_something(self):
        return bool(self._asked)

    def _take(self, kind, *numbers):
        """If this is interrupted, say by Ctrl-C, the next one gets what it would have."""
        while True:
            call = self._asked.pop(kind, None)
            resumed = call is not None
            if not resumed:
                call = self._session.submit(kind, (self._number(), *numbers))
            try:
                return self._session.result(call)
            except BaseException as error:
                if cause_of(error) is None:
                    self._asked[kind] = call
                    self._session.cancel(call)
                if not (resumed and cause_of(error) in _EXPIRED):
                    raise


def _restored(kind):
    if Endpoint.restoring is None:
        raise TypeError("an endpoint can be unpickled only in Movable.restore")
    return kind(Endpoint.restoring, None)


class Listener(Endpoint, SocketLike):
    _acceptor = None

    def fileno(self):
        """A descriptor that is readable while a connection waits, for `select` and event loops.

        From now on one connection is accepted ahead.
        """
        if not self._acceptor:
            self._check_may_have_fileno()
            self._acceptor = Acceptor(self._session, self._descriptor)
        return self._acceptor.outer.fileno()

    def listen(self, backlog=None):
        """It listens already."""

    def accept(self):
        """As a socket's: a stream, and an address, which is always empty."""
        if self._acceptor:
            self._number()
            descriptor = self._acceptor.take(self._timeout)
        else:
            _, (descriptor,), _ = self._take(Kind.ACCEPT, _wire.timeout(self._timeout))
        return Stream(self._session, descriptor), ""

    def _disown(self):
        if self._acceptor:
            self._acceptor.close()
        return super()._disown()


class Stream(Endpoint, StreamLike, io.BufferedIOBase):
    """One end of a pipe, a FIFO or a socket: both a binary file and a socket-like object.

    A write is saved when it returns. `readline` and iteration read ahead, so on a stream that others
    read too, use `read` or `recv`. One thread may read while others write.
    """

    def __init__(self, session, descriptor):
        super().__init__(session, descriptor)
        self._unread = bytearray()
        self._lock = threading.RLock()
        #: Writes that are not yet saved: each one's call and data.
        self._ahead = collections.deque()
        self._ahead_bytes = 0
        self._failure = None
        self._views, self._closing = 0, False
        self._bridge = None

    def as_listener(self):
        """For a listener that was passed or inherited."""
        return Listener(self._session, self._disown())

    # As a socket.

    def fileno(self):
        """A socket of the kernel that leads to this stream, for `select`, asyncio, ssl and subprocess.

        From now on the stream is read ahead, into that socket. What is written to the socket, or with
        a non-blocking `send`, is saved a little later; `flush` and `close` wait for that.
        """
        with self._lock:
            if not self._bridge:
                self._check_may_have_fileno()
                self.flush()
                twin = Stream(self._session, self._descriptor)
                twin._asked, self._asked = self._asked, {}
                self._bridge = Bridge(twin, self._hand_out(len(self._unread)))
            return self._bridge.outer.fileno()

    def dup(self):
        """Another sharer. After `fileno()` it shares that descriptor, and what was read into it."""
        if not self._bridge:
            return super().dup()
        twin = Stream(self._session, self._number())
        twin._bridge = self._bridge.duplicate()
        return twin

    def detach(self):
        """Gives `fileno()` to the caller. The stream ends when that descriptor is closed."""
        self.fileno()
        self.flush()
        self._disown()
        return self._bridge.detach()

    def recv(self, size, flags=0):
        """Up to `size` bytes. The rest of a longer message waits for the next read."""
        check_flags(flags)
        if size < 0:
            raise ValueError("a read cannot have a negative size")
        if size and not self._unread:
            self._fill(size)
        return self._hand_out(size)

    def receive(self, size=_READ_BYTES):
        """One whole message, or up to `size` bytes, and the streams passed along. `None` at the end."""
        if self._unread:
            return self._hand_out(len(self._unread)), []
        if self._bridge:
            self._number()
            data, passed = self._bridge.read(None, self._timeout)
            return (data, passed) if data else None
        kind, passed, data = self._take(Kind.READ, _wire.timeout(self._timeout), size)
        return None if kind == Kind.END else (data, [Stream(self._session, it) for it in passed])

    def send(self, data, flags=0, *, passing=()):
        """Sends all of `data` as one write. The reader gets duplicates of `passing` with it."""
        check_flags(flags)
        data = memoryview(data).cast("B")
        if self._bridge and self._timeout == 0 and not passing:
            self._number()
            return self._bridge.write_now(data)
        passed = [endpoint._number(self._session) for endpoint in passing]
        numbers = (self._number(), _wire.timeout(self._timeout), False, *passed)
        with self._lock:
            self.flush()
            self._write_patiently(numbers, data, self._timeout is None)
        return len(data)

    def sendall(self, data, flags=0):
        check_flags(flags)
        self.write(data)

    def shutdown(self, how):
        """Affects this endpoint, and not its duplicates."""
        directions = {socket.SHUT_RD: (0,), socket.SHUT_WR: (1,), socket.SHUT_RDWR: (1, 0)}.get(how)
        if not directions:
            raise failure(Cause.INVALID, f"{how!r} is no way to shut down")
        if self._bridge:
            self._number()
            self._bridge.outer.shutdown(how)
            directions = [it for it in directions if not it]
        for direction in directions:
            if direction:
                self.flush()
            self._session.call(Kind.SHUTDOWN, (self._number(), direction))

    def makefile(self, mode="r", buffering=None, *, encoding=None, errors=None, newline=None):
        """As a socket's. What it returns cannot be part of a movable program's state."""
        view = _View(self)
        return view if "b" in mode else io.TextIOWrapper(view, encoding, errors, newline)

    # As a file.

    def readable(self):
        return True

    def writable(self):
        return True

    def read(self, size=-1):
        """After an error, the bytes that came before it are there for the next read."""
        everything = size is None or size < 0
        while everything or len(self._unread) < size:
            if not self._fill(_READ_BYTES if everything else size - len(self._unread)):
                break
        return self._hand_out(len(self._unread) if everything else size)

    def read1(self, size=-1):
        return self.recv(_READ_BYTES if size < 0 else size)

    def readline(self, size=-1):
        limit = float("inf") if size is None or size < 0 else size
        searched = 0
        while not (end := self._unread.find(b"\n", searched) + 1):
            searched = len(self._unread)
            if searched >= limit or not self._fill(_READ_BYTES):
                break
        return self._hand_out(min(end or searched, limit))

    def write(self, data):
        """Over 4 MiB, this is several writes, and an error may come after the first."""
        data = memoryview(data).cast("B")
        sent = 0
        while sent < len(data):
            sent += self.send(data[sent : sent + _wire.DATA_BYTES_MAX])
        return len(data)

    def write_ahead(self, data):
        """Writes without waiting. Call `flush` before counting on it, or waiting for an answer."""
        data = bytes(memoryview(data))
        with self._lock:
            if self._bridge:
                return self._bridge.write_all(data)
            self._settle(_AHEAD_BYTES_MAX, _AHEAD_WRITES_MAX)
            numbers = (self._number(), _wire.NO_TIMEOUT, bool(self._ahead))
            self._ahead.append((self._session.submit(Kind.WRITE, numbers, data), data))
            self._ahead_bytes += len(data)
            self._session.unflushed[self._descriptor] = self

    def flush(self):
        """Waits until every write in flight is saved."""
        with self._lock:
            self._settle(0, 0)
        if self._bridge:
            self._bridge.flush()

    def abort(self):
        if self._bridge and not self.closed:
            self._disown()
            self._bridge.abort()
        super().abort()

    def close(self):
        self._closing = True
        if self._bridge and not self.closed and not self._views:
            self._disown()
            self._bridge.close(wait=self._timeout != 0)
        elif not self.closed and not self._views:
            try:
                self.flush()
            except BaseException:
                self.abort()
                raise
            super().close()

    # Beyond POSIX.

    def status(self):
        _, numbers, _ = self._session.call(Kind.STATUS, (self._number(),))
        return Status(*numbers[:2], *map(bool, numbers[2:]))

    def recover(self):
        """Bytes that were set aside when another reader was lost, and whether it may have had them."""
        try:
            _, (maybe_delivered,), data = self._take(Kind.RECOVER)
        except BlockingIOError:
            return None
        return data, bool(maybe_delivered)

    def __del__(self):
        # The bridge has the descriptor, and closes it once the collector has closed its socket.
        if getattr(self, "_bridge", None) and not self.closed:
            self._bridge.release()
        else:
            super().__del__()

    def __setstate__(self, kept):
        super().__setstate__(kept)
        if self._ahead:
            self._session.unflushed[self._descriptor] = self

    def _calls_in_progress(self):
        return super()._calls_in_progress() + [call for call, _ in self._ahead if call is not None]

    def _holds_something(self):
        return super()._holds_something() or bool(self._unread or self._bridge)

    def _fill(self, size):
        if self._bridge:
            self._number()
            data, passed = self._bridge.read(size, self._timeout)
            self._unread += data
            for stream in passed:
                stream.close()
            return bool(data)
        kind, passed, data = self._take(Kind.READ, _wire.timeout(self._timeout), size)
        self._unread += data
        for descriptor in passed:
            self._session.call(Kind.CLOSE, (descriptor,))
        return kind != Kind.END

    def _hand_out(self, size):
        data = bytes(self._unread[:size])
        del self._unread[:size]
        return data

    def _settle(self, bytes_max, writes_max):
        while not self._failure and (len(self._ahead) > writes_max or self._ahead_bytes > bytes_max):
            call, data = self._ahead[0]
            try:
                self._finish_write(call, data)
            except OSError as error:
                if cause_of(error) is None:
                    raise
                # Final, for a later write would leave a gap.
                self._failure = int(error.cause), error.strerror
            self._ahead.popleft()
            self._ahead_bytes -= len(data)
            # A write that is sent while earlier ones wait to go again would overtake them.
            if self._ahead and self._ahead[0][0] is None:
                writes_max = 0
        if not self._ahead:
            self._session.unflushed.pop(self._descriptor, None)
        if self._failure:
            raise failure(*self._failure)

    def _finish_write(self, call, data):
        interrupted = int(Cause.UNKNOWN), "a write was interrupted, and may have been delivered"
        try:
            if call is not None:
                self._session.result(call, delivers=True)
                return
        except OSError as error:
            if cause_of(error) not in _NO_ROOM:
                raise
            # All that were chained to it are refused as well.
            self._failure = interrupted
            for later, _ in list(self._ahead)[1:]:
                with contextlib.suppress(OSError):
                    self._session.result(later)
            self._ahead = collections.deque((None, it) for _, it in self._ahead)
        # This stays set if an exception cuts in, for to try again then could repeat the write.
        self._failure = interrupted
        self._write_patiently((self._number(), _wire.NO_TIMEOUT, False), data, True)
        self._failure = None

    def _write_patiently(self, numbers, data, patient):
        while True:
            try:
                return self._session.call(Kind.WRITE, numbers, data)
            except OSError as error:
                if not patient or cause_of(error) not in _NO_ROOM:
                    raise
            with contextlib.suppress(TimeoutError):
                self._session.call(Kind.WAIT, (_wire.timeout(_RETRY_SECONDS),))


class _View(io.BufferedIOBase):
    """What `makefile` returns. The stream stays open until it and all these are closed."""

    def __init__(self, stream):
        self._stream = stream
        stream._views += 1
        self.read, self.read1, self.readline = stream.read, stream.read1, stream.readline
        self.write, self.readable, self.writable = stream.write, stream.readable, stream.writable

    def close(self):
        if not self.closed:
            super().close()
            self._stream._views -= 1
            if self._stream._closing:
                self._stream.close()

    def __del__(self):
        # The collector must make no call that waits. The stream has its own way.
        self._stream._views -= not self.closed

"""Descriptors of the kernel that stand for endpoints, for code that insists on `fileno()`.

Threads of this process serve them, so they are of no use to a movable program.
"""

import _thread
import collections
import contextlib
import fcntl
import math
import select
import socket
import struct
import termios
import threading
import time

from . import _wire
from ._errors import Cause, cause_of, failure
from ._wire import Kind

_CHUNK_BYTES = 64 << 10
_SO_PEEK_OFF = 42
_GLANCE_SECONDS = 0.2


class Bridge:
    """One end of a socket pair, `outer`, whose other end is copied to and from `stream`.

    A Unix socket can report a loss in one way only: its peer closes with bytes unread, and its reader
    gets `ECONNRESET`. So bytes that the program writes are only peeked at until they are saved, and
    the last of them is always left unread. At first that is a byte of our own.
    """

    def __init__(self, stream, unread):
        self._stream = stream
        self.outer, self._inner = socket.socketpair()
        for end in self.outer, self._inner:
            end.settimeout(None)
        self.outer.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 * _CHUNK_BYTES)
        self._inner.setsockopt(socket.SOL_SOCKET, _SO_PEEK_OFF, 0)
        self.outer.send(b"\0")
        self._inner.recv(1, socket.MSG_PEEK)

        self._changed = threading.Condition()
        #: How many bytes have been put into the socket pair for the program, and saved from it.
        self._fed = self._saved = 0
        #: Where each message ends in those two counts. Incoming ones have the streams that came along.
        self._incoming, self._outgoing = collections.deque(), collections.deque()
        self._read_error = self._write_error = None
        self._is_saving = True
        #: The program and the saver. The program's streams beyond the first are counted apart.
        self._holders, self._duplicates = 2, 0
        self._is_aborted = self._is_reset = False
        stream._session.bridges.add(self)
        _start(self._feed, unread)
        self._saver = _start(self._save)

    def read(self, size, timeout):
        """Up to `size` bytes of one message, or with `None` all its rest, and the streams passed along."""
        deadline = None if timeout is None else time.monotonic() + timeout
        while True:
            if not _polled(self.outer, select.POLLIN, deadline):
                expiry = Cause.TIMED_OUT if timeout else Cause.WOULD_BLOCK
                raise failure(expiry, "there is nothing to read yet")
            with self._changed:
                position = self._forget_what_was_read()
                end, waiting = self._incoming[0] if self._incoming else (position + 1, [])
                count = min(end - position, size or math.inf)
                try:
                    data = self.outer.recv(count, socket.MSG_DONTWAIT)
                except BlockingIOError:
                    continue
                except ConnectionResetError:
                    data = b""
                if not data and self._read_error:
                    error = self._read_error
                    if cause_of(error) == Cause.WRITER_LOST:
                        self._read_error = None
                    raise error
                passed = [waiting.pop(0) for _ in range(len(waiting))]
            while size is None and data and len(data) < count:
                _polled(self.outer, select.POLLIN, None)
                data += self.outer.recv(count - len(data))
            return data, passed

    def write_now(self, data):
        """As a non-blocking socket's `send`."""
        with self._changed:
            self._check_writes()
            start = self._saved + self._unsaved()
            count = self.outer.send(data, socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
            self._outgoing.extend((start, start + count))
            return count

    def write_all(self, data):
        data = memoryview(data)
        while data:
            _polled(self.outer, select.POLLOUT, None)
            with contextlib.suppress(BlockingIOError):
                data = data[self.write_now(data) :]

    def flush(self):
        with self._changed:
            written = self._saved + self._unsaved()
            self._changed.wait_for(lambda: self._saved >= written or not self._is_saving)
            self._check_writes()

    def duplicate(self):
        with self._changed:
            self._duplicates += 1
        return self

    def close(self, wait):
        """If another process still has the descriptor, the stream stays open until that closes it."""
        if not wait:
            return self.release()
        with self._changed:
            self._duplicates -= 1
            if self._duplicates >= 0:
                return self.flush()
        self._close_outer()
        self._let_go()
        self._check_writes()

    def release(self):
        """Closes without waiting, so that neither an event loop nor the collector is held up."""

        def close():
            with contextlib.suppress(OSError):
                self.close(wait=True)

        # The collector may strike inside one of `threading`'s locks, or as the interpreter exits.
        if not self._stream._session.gone:
            _thread.start_new_thread(close, ())

    def detach(self):
        with self._changed:
            if self._duplicates:
                self._duplicates -= 1
                return self.outer.dup().detach()
            descriptor = self.outer.detach()
        self._let_go()
        return descriptor

    def abort(self):
        self._is_aborted = True
        self._stream._session.bridges.discard(self)
        self._reset()
        with self._changed:
            self.outer.close()
        self._stream.abort()

    def on_exit(self):
        """A child that still has the descriptor is cut short, which its peer must not take for an end."""
        if not self._close_outer() and self._is_saving:
            self.flush()
            self.abort()

    def _close_outer(self):
        """Says whether nobody has the descriptor now, and then waits until all is saved."""
        with self._changed:
            self.outer.close()
            is_last = self._inner.fileno() < 0 or _polled(self._inner, 0, 0)
        if is_last:
            self._saver.join()
        return is_last

    def _feed(self, data):
        try:
            received = (data, []) if data else self._stream.receive(_CHUNK_BYTES)
            while received is not None and self._put(*received):
                received = self._stream.receive(_CHUNK_BYTES)
        except OSError as error:
            self._read_error = error
            # Those two say that it has no reading end, or has been closed.
            if cause_of(error) not in (Cause.BAD_DESCRIPTOR, Cause.CANCELLED):
                return self._reset()
        with self._changed, contextlib.suppress(OSError):
            self._inner.shutdown(socket.SHUT_WR)

    def _put(self, data, passed):
        rest = memoryview(data)
        with self._changed:
            self._forget_what_was_read()
            self._incoming.append((self._fed + len(rest), passed))
        while rest:
            with self._changed:
                try:
                    count = self._inner.send(rest, socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
                except BlockingIOError:
                    count, watch = 0, self._inner.dup()
                except OSError:
                    return False
                self._fed, rest = self._fed + count, rest[count:]
            if not count:
                with watch:
                    _polled(watch, select.POLLOUT, None)
        return True

    def _forget_what_was_read(self):
        """Returns how many bytes the program has read."""
        unread = _queued(self.outer) if self.outer.fileno() >= 0 else 0
        while self._incoming and self._incoming[0][0] <= self._fed - unread:
            self._incoming.popleft()
        return self._fed - unread

    def _save(self):
        try:
            while (data := self._peek(_CHUNK_BYTES)) and not self._is_aborted:
                self._save_messages(data)
        except OSError as error:
            self._write_error = error
        with self._changed:
            self._is_saving = False
            self._changed.notify_all()
            self._inner.shutdown(socket.SHUT_RD)
        if not self._is_reset:
            try:
                self._stream.shutdown(socket.SHUT_WR)
            except OSError as error:
                if cause_of(error) != Cause.BAD_DESCRIPTOR:
                    self._write_error = self._write_error or error
            # Until both directions have ended. A reset must not show as an end, so `poll` cannot see it.
            while not self._is_reset and not _polled(self._inner, 0, time.monotonic() + _GLANCE_SECONDS):
                pass
        with self._changed:
            if not self._is_reset:
                self._inner.recv(_queued(self._inner))
            self._inner.close()
        self._let_go()

    def _peek(self, size):
        try:
            return self._inner.recv(size, socket.MSG_PEEK)
        except ConnectionResetError:
            # The kernel says this once, if the program has closed with bytes unread.
            return self._inner.recv(size, socket.MSG_PEEK)

    def _save_messages(self, data):
        while data:
            with self._changed:
                while self._outgoing and self._outgoing[0] <= self._saved:
                    self._outgoing.popleft()
                count = self._outgoing[0] - self._saved if self._outgoing else len(data)
            if count > len(data):
                data += self._peek(count - len(data))
                continue
            self._stream.send(data[:count])
            with self._changed:
                self._inner.recv(count)
                self._saved, data = self._saved + count, data[count:]
                self._changed.notify_all()

    def _reset(self):
        """Makes the saver close the inner end, with its last byte unread."""
        with self._changed, contextlib.suppress(OSError):
            self._is_reset = True
            self._inner.shutdown(socket.SHUT_RD)

    def _unsaved(self):
        return _queued(self._inner) - 1 if self._is_saving else 0

    def _check_writes(self):
        if self._write_error:
            raise self._write_error

    def _let_go(self):
        """The stream is closed when both the program and the saver have done with it."""
        with self._changed:
            self._holders -= 1
            if self._holders:
                return
        self._stream._session.bridges.discard(self)
        try:
            self._stream.close()
        except OSError as error:
            self._write_error = self._write_error or error


class Acceptor:
    """A descriptor that is readable while a connection waits to be taken.

    It accepts one ahead, since a listener that is merely ready may still make `accept` wait.
    """

    def __init__(self, session, descriptor):
        self._session = session
        self.outer, self._inner = socket.socketpair()
        for end in self.outer, self._inner:
            end.settimeout(None)
        self._lock = threading.Lock()
        #: The descriptor of the connection, or the listener's error.
        self._waiting = None
        _start(self._accept, descriptor)

    def take(self, timeout):
        deadline = None if timeout is None else time.monotonic() + timeout
        while _polled(self.outer, select.POLLIN, deadline):
            with self._lock:
                if self.outer.fileno() < 0:
                    raise failure(Cause.BAD_DESCRIPTOR, "the listener is closed")
                waiting, self._waiting = self._waiting, None
                if waiting is None:
                    continue
                self.outer.send(self.outer.recv(1))
            if isinstance(waiting, OSError):
                raise waiting
            return waiting
        raise failure(Cause.TIMED_OUT if timeout else Cause.WOULD_BLOCK, "no connection waits")

    def close(self):
        with self._lock:
            self.outer.close()

    def _accept(self, descriptor):
        with self._inner, contextlib.suppress(OSError):
            while self._waiting is None:
                try:
                    _, (waiting,), _ = self._session.call(Kind.ACCEPT, (descriptor, _wire.NO_TIMEOUT))
                except OSError as error:
                    waiting = error
                with self._lock:
                    self._waiting = waiting
                    self._inner.send(b"\0", socket.MSG_NOSIGNAL)
                self._inner.recv(1)
        # Nobody took it. It is reset, so that its maker does not count it as served.
        if isinstance(self._waiting, int):
            with contextlib.suppress(OSError):
                self._session.call(Kind.ABANDON, (self._waiting,))


def _start(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, name="driftline", daemon=True)
    thread.start()
    return thread


def _queued(end):
    return struct.unpack("i", fcntl.ioctl(end, termios.FIONREAD, bytes(4)))[0]


def _polled(end, events, deadline):
    """With no events, whether both directions have ended."""
    poll = select.poll()
    poll.register(end, events)
    left = None if deadline is None else max(0, deadline - time.monotonic()) * 1000
    return bool(poll.poll(left))

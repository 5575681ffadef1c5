"""One connection to a node: making calls, and waiting for their replies.

Any number of threads may wait. One of them reads the socket for all.
"""

import contextlib
import os
import select
import socket
import sys
import threading

from . import _wire
from ._errors import Cause, failure
from ._wire import Kind

_RECEIVE_BYTES = 64 << 10
_STOPPED = "the node has stopped, or has ended this process"


class Session:
    movable = False

    def __init__(self, path, name=None):
        self._socket = _wire.dial(path, name)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2 << 20)
        self._pid = os.getpid()
        self._sending = threading.Lock()
        self._changed = threading.Condition()
        self._received = bytearray()
        self._reading = False
        self._calls_made = 0
        self._replies = {}
        self._unwanted = set()
        self._garbage = []
        #: The latest frame of each kind that is not a reply.
        self._notices = {}
        #: Why there is no node any more.
        self.gone = None
        #: Endpoints that have writes in flight, and so must not be collected.
        self.unflushed = {}
        #: The bridges of the streams that have a `fileno()`, until those are closed.
        self.bridges = set()

        argv = [sys.executable, *sys.orig_argv[1:]]
        arguments, command = _wire.command(argv, ".", os.environ if self.movable else {})
        self._tell(Kind.HELLO, (_wire.VERSION, self.movable, arguments), command)
        numbers, name = self._expect(Kind.WELCOME)
        if numbers[0] != _wire.VERSION:
            raise failure(Cause.DISCONNECTED, f"the node does not speak version {_wire.VERSION}")
        _, birth, serial, self.inherited, self.arriving = numbers
        self.process, self.name = f"{birth:x}-{serial}", name.decode()

    def call(self, kind, numbers=(), data=b""):
        call = self.submit(kind, numbers, data)
        try:
            return self.result(call, delivers=kind in (Kind.WRITE, Kind.CLOSE, Kind.EXIT))
        except BaseException as error:
            if not hasattr(error, "cause"):
                self._forget(call)
            raise

    def submit(self, kind, numbers=(), data=b""):
        if len(data) > _wire.DATA_BYTES_MAX:
            problem = f"a write may hold {_wire.DATA_BYTES_MAX} bytes, not {len(data)}; split it"
            raise failure(Cause.TOO_LARGE, problem)
        if len(numbers) > _wire.NUMBERS_MAX:
            raise failure(Cause.INVALID, "too many endpoints for one call")
        head = _wire.head(kind, numbers, len(data))
        with self._sending:
            self.check()
            call = self._number()
            self._send(head, data)
        self._close_garbage()
        return call

    def result(self, call, delivers=False):
        """The reply's kind, numbers and data. If interrupted, this can be called again."""
        self._until(lambda: call in self._replies)
        if call not in self._replies:
            if delivers:
                raise failure(Cause.UNKNOWN, f"{self.gone}; the write may have been delivered")
            self.check()
        kind, numbers, data = self._take(call)
        if kind == Kind.FAILED:
            raise failure(numbers[0], data.decode())
        return kind, numbers, data

    def cancel(self, call):
        self._tell(Kind.CANCEL, (call,))

    def collect(self, descriptor):
        """Closes a descriptor for the garbage collector, which may strike inside any lock."""
        self._garbage.append(descriptor)
        self._close_garbage()

    def check(self):
        if self.gone:
            raise failure(Cause.DISCONNECTED, self.gone)

    def hang_up(self, reason):
        """Leaves as if the process had died. A forked child only lets go of its copy."""
        self.gone = self.gone or reason
        if os.getpid() != self._pid:
            self._socket.close()
            self._sending, self._changed = threading.Lock(), threading.Condition()
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def __del__(self):
        if hasattr(self, "_socket"):
            self._socket.close()

    def _take(self, call):
        return self._replies.pop(call)

    def _forget(self, call):
        with self._changed:
            self._unwanted.add(call)
            if call in self._replies:
                self._on_reply(call, self._replies.pop(call))
        self.cancel(call)

    def _number(self):
        self._calls_made += 1
        return self._calls_made - 1

    def _close_garbage(self):
        while self._garbage and not self.gone and self._sending.acquire(blocking=False):
            try:
                if self._garbage:
                    self._unwanted.add(self._number())
                    self._send(_wire.head(Kind.CLOSE, (self._garbage.pop(),), 0), b"")
            finally:
                self._sending.release()

    def _tell(self, kind, numbers=(), data=b""):
        with self._sending:
            self._send(_wire.head(kind, numbers, len(data)), data)

    def _send(self, head, data):
        parts = [head, memoryview(data)]
        try:
            while parts and not self.gone:
                try:
                    sent = self._socket.sendmsg(parts, (), socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
                except BlockingIOError:
                    self._await_room()
                    continue
                while parts and sent >= len(parts[0]):
                    sent -= len(parts.pop(0))
                if parts:
                    parts[0] = parts[0][sent:]
        except ConnectionError:
            pass  # Reading finds that out, after the node's last words.
        except BaseException:
            self.hang_up("this process was interrupted in the middle of a call")
            raise

    def _await_room(self):
        # The node reads no more from a client that does not take its replies.
        poll = select.poll()
        poll.register(self._socket, select.POLLOUT | (0 if self._reading else select.POLLIN))
        poll.poll(10)
        self._glance()

    def _glance(self):
        with self._changed:
            if not self._reading:
                self._receive(socket.MSG_DONTWAIT)

    def _expect(self, kind):
        self._until(lambda: kind in self._notices)
        if kind not in self._notices:
            self.check()
        return self._notices.pop(kind)

    def _until(self, holds):
        with self._changed:
            while not holds() and not self.gone:
                if self._reading:
                    self._changed.wait()
                else:
                    self._receive(0)

    def _receive(self, flags):
        ended, self._reading = False, True
        self._changed.release()
        try:
            more = self._socket.recv(_RECEIVE_BYTES, flags)
            self._received += more
            ended = not more
        except BlockingIOError:
            pass
        except ConnectionError:
            ended = True
        finally:
            self._changed.acquire()
            self._reading = False
            self._changed.notify_all()
        while frame := _wire.take_frame(self._received):
            self._on_frame(*frame)
        if ended:
            self.gone = self.gone or _STOPPED

    def _on_frame(self, kind, numbers, data):
        if kind >= Kind.DONE:
            self._on_reply(numbers[0], (kind, numbers[1:], data))
        elif kind == Kind.GOODBYE:
            self.gone = self.gone or f"the node dropped this process: {data.decode()}"
        else:
            self._notices[kind] = numbers, data

    def _on_reply(self, call, reply):
        if call not in self._unwanted:
            self._replies[call] = reply
            return
        self._unwanted.remove(call)
        if reply[0] in (Kind.OPENED, Kind.DATA):
            self._garbage.extend(reply[1])

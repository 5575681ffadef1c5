"""The children of `subprocess` that write to a stream's `fileno()`.

The kernel closes a child's descriptors in the same way whether it succeeds or fails. So a stream does not
end until their statuses are known. They are only looked at here, and left for the program to collect.
"""

import contextlib
import fcntl
import functools
import os
import signal
import socket
import stat
import struct
import subprocess
import weakref
from collections.abc import Callable, Iterator
from typing import Any

from . import _endings

#: The status of a child that was reaped, and of which nobody can tell any more. It counts as a failure.
_UNKNOWN = 256
_LOOK = os.WEXITED | os.WNOHANG | os.WNOWAIT
#: The mask and the exit code of a `struct pidfd_info`.
_INFO = struct.Struct("Q52xi")
_PIDFD_GET_INFO, _PIDFD_INFO_EXIT = 0xC040FF0B, 8

#: How a shell reports that a signal has killed a command.
_SIGNALLED = range(128 + 1, 128 + signal.NSIG)
#: Where `Popen._execute_child` has `preexec_fn`, `pass_fds`, and the child's standard output.
_PRELUDE, _PASSED, _OUTPUT = 2, 4, 13

#: Those in which a stream has a `fileno()`.
_sessions = weakref.WeakSet()


def watch(session):
    """Has `subprocess` tell the session of each child that is given a socket.

    It may be given the stream, the number, a duplicate of that or a file, so only the kernel knows whose it is.
    """
    start = subprocess.Popen._execute_child

    @functools.wraps(start)
    def execute_child(process, *arguments):
        # The program may have given an iterator, which can be gone through only once.
        arguments = list(arguments)
        arguments[_PASSED] = passed = tuple(arguments[_PASSED] or ())
        if not (sockets := _sockets([arguments[_OUTPUT], *passed])):
            return start(process, *arguments)
        child = Child(process)
        with child.starting(arguments[_PRELUDE]) as arguments[_PRELUDE]:
            for it in _sessions.copy():
                it.tell_of_child(child, sockets)
            start(process, *arguments)

    if getattr(start, "__code__", None) is not execute_child.__code__:
        subprocess.Popen._execute_child = execute_child
    _sessions.add(session)


def _sockets(descriptors):
    found = []
    for descriptor in descriptors:
        with contextlib.suppress(OSError, TypeError, OverflowError):
            found.append(os.fstat(descriptor))
    return [it for it in found if stat.S_ISSOCK(it.st_mode)]


class Child:
    _pidfd: int | None = None
    _is_starting = True

    def __init__(self, process: subprocess.Popen) -> None:
        self.process = process
        #: Asyncio reaps its children on another thread, and tells their `Popen` only when its loop runs.
        self._is_asyncios = _endings.is_starting_a_child_of_asyncio()

    @contextlib.contextmanager
    def starting(self, prelude: Callable[[], object] | None) -> Iterator[Callable[[], object] | None]:
        """Gets its pidfd. Yields what the child is to run before its `exec`, in place of the program's `prelude`."""

        def introduce_itself() -> None:
            with contextlib.suppress(OSError, AttributeError):
                socket.send_fds(theirs, [b"\0"], [os.pidfd_open(os.getpid())])
            if prelude:
                prelude()

        try:
            if not _are_children_ignored():
                yield prelude
                with contextlib.suppress(OSError, AttributeError):
                    self._pidfd = os.pidfd_open(self.process.pid)
                return
            # It leaves no zombie, and may be gone with its status before its parent runs again.
            ours, low = socket.socketpair()
            # The child's standard streams would replace a lower number, and get the byte.
            with low:
                theirs = socket.socket(fileno=fcntl.fcntl(low, fcntl.F_DUPFD_CLOEXEC, 3))
            with ours, theirs:
                yield introduce_itself
                ours.setblocking(False)
                with contextlib.suppress(OSError, ValueError):
                    [self._pidfd] = socket.recv_fds(ours, 1, 1)[1]
                    os.set_inheritable(self._pidfd, False)
        finally:
            self._is_starting = False

    def __del__(self, close: Callable[[int], None] = os.close) -> None:
        if self._pidfd is not None:
            close(self._pidfd)

    def is_seen(self) -> bool:
        """Whether the program has its status, from the `Popen` or from a wait of its own."""
        return self.process.returncode is not None or (not _are_children_ignored() and self._is_reaped_by_hand())

    def has_succeeded(self) -> bool:
        return self.process.pid is not None and self.status() == 0

    def status(self) -> int | None:
        """As `Popen.returncode`, or `_UNKNOWN`. `None` while it may yet become known."""
        process = self.process
        if self._is_starting:
            return None
        if process.pid is None:
            return 0
        if process.returncode is None:
            with contextlib.suppress(ChildProcessError):
                if not (ended := os.waitid(os.P_PID, process.pid, _LOOK)):
                    return None
                return ended.si_status if ended.si_code == os.CLD_EXITED else -ended.si_status
        if (status := self._kept_status()) != _UNKNOWN:
            return status
        # A `Popen` that finds its child gone makes up a status of zero.
        if _are_children_ignored() or self._is_reaped_by_hand():
            return _UNKNOWN
        return process.returncode

    def _is_reaped_by_hand(self) -> bool:
        process: Any = self.process
        if process.pid is None or self._is_asyncios:
            return False
        with contextlib.suppress(ChildProcessError):
            os.waitid(os.P_PID, process.pid, _LOOK)
            return False
        return not process._waitpid_lock.locked() and process.returncode is None

    def _kept_status(self) -> int | None:
        """From Linux 6.15 on, a pidfd has it after the child was reaped. That is a moment after `waitid` has lost sight of it."""
        if self._pidfd is not None:
            with contextlib.suppress(OSError):
                known, status = _INFO.unpack(fcntl.ioctl(self._pidfd, _PIDFD_GET_INFO, _INFO.pack(_PIDFD_INFO_EXIT, 0)))
                return os.waitstatus_to_exitcode(status) if known & _PIDFD_INFO_EXIT else None
        return _UNKNOWN


def _are_children_ignored() -> bool:
    return signal.getsignal(signal.SIGCHLD) == signal.SIG_IGN


class Children:
    def __init__(self):
        self._all = []

    def add(self, child):
        self.forget_those_seen()
        self._all.append(child)

    def forget_those_seen(self):
        """A program that knows how a child has ended, and goes on with the output, has dealt with that."""
        self._all = [it for it in self._all if not it.is_seen() and not it.has_succeeded()]

    def excuse(self):
        """For an explicit close, which accepts the statuses that the program has seen. A signal's is never one of those."""
        self._all = [it for it in self._all if not it.is_seen() or _is_a_signals(it.status())]

    def have_failed(self):
        """`None` until that is known."""
        statuses = [child.status() for child in self._all]
        return any(statuses) or (None if None in statuses else False)


def _is_a_signals(status: int | None) -> bool:
    return status is None or status < 0 or status in _SIGNALLED

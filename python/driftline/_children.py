"""The children of `subprocess` that write to a stream's `fileno()`.

The kernel closes a child's descriptors in the same way whether it succeeds or fails. So a stream does not
end until their statuses are known. They are only looked at here, and left for the program to collect.
"""

import contextlib
import functools
import os
import signal
import stat
import subprocess
import time
import weakref

#: How long whoever has reaped a child gets to tell its `Popen`. That takes it for a success too, if nobody does.
_REAPED_SECONDS = 2

#: How a shell reports that a signal has killed a command.
_SIGNALLED = range(128 + 1, 128 + signal.NSIG)
#: Where `Popen._execute_child` has `pass_fds`, and the child's standard output.
_PASSED, _OUTPUT = 4, 13

#: Those in which a stream has a `fileno()`.
_sessions = weakref.WeakSet()


def watch(session):
    """Has `subprocess` tell the session of each child that is given a socket.

    It may be given the stream, the number, a duplicate of that or a file, so only the kernel knows whose it is.
    """
    start = subprocess.Popen._execute_child

    @functools.wraps(start)
    def execute_child(child, *arguments):
        # The program may have given an iterator, which can be gone through only once.
        passed = tuple(arguments[_PASSED] or ())
        if sockets := _sockets([arguments[_OUTPUT], *passed]):
            for it in _sessions.copy():
                it.tell_of_child(child, sockets)
        return start(child, *arguments[:_PASSED], passed, *arguments[_PASSED + 1 :])

    if getattr(start, "__code__", None) is not execute_child.__code__:
        subprocess.Popen._execute_child = execute_child
    _sessions.add(session)


def _sockets(descriptors):
    found = []
    for descriptor in descriptors:
        with contextlib.suppress(OSError, TypeError, OverflowError):
            found.append(os.fstat(descriptor))
    return [it for it in found if stat.S_ISSOCK(it.st_mode)]


class Children:
    def __init__(self):
        #: Each `Popen`, and since when its child has been missing.
        self._missing_since = {}

    def add(self, child):
        self.forget_those_seen()
        self._missing_since[child] = None

    def forget_those_seen(self):
        """A program that knows how a child has ended, and goes on with the output, has dealt with that."""
        self._missing_since = {it: since for it, since in self._missing_since.items() if it.returncode is None}

    def excuse(self):
        """For an explicit close, which accepts the statuses that the program has seen. A signal's is never one of those."""
        for child in [it for it in self._missing_since if (it.returncode or 0) > 0 and it.returncode not in _SIGNALLED]:
            del self._missing_since[child]

    def have_failed(self):
        """`None` until that is known."""
        statuses = [self._status(child) for child in self._missing_since]
        return any(statuses) or (None if None in statuses else False)

    def _status(self, child):
        if child.returncode is not None or child.pid is None:
            return child.returncode or 0
        try:
            ended = os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
            return ended and ended.si_status
        except ChildProcessError:
            since = self._missing_since[child] = self._missing_since[child] or time.monotonic()
            return 0 if time.monotonic() - since > _REAPED_SECONDS else None

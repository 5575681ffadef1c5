"""The children of `subprocess` that write to a stream's `fileno()`.

The kernel closes a child's descriptors in the same way whether it succeeds or fails. So a stream does not
end until their statuses are known. They are only looked at here, and left for the program to collect.
"""

import os
import time

#: How long whoever has reaped a child gets to tell its `Popen`. That takes it for a success too, if nobody does.
_REAPED_SECONDS = 2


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
        """For an explicit close, which accepts the statuses that the program has seen. A signal's is never one to accept."""
        self._missing_since = {it: since for it, since in self._missing_since.items() if (it.returncode or 0) <= 0}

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

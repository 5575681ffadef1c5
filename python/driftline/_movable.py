"""Programs that can move.

The program is saved before every step. If a move comes in the middle of one, that state goes along
with the replies that the step has had so far. The target runs the step again on those replies, and
the move commits only once it is back where it was.
"""

import os
import pickle
import sys
import threading
import zlib

from ._endpoints import Endpoint
from ._errors import Cause, failure
from ._node import Node
from ._session import Session
from ._wire import Kind

_READ_BYTES_MAX = 64 << 20
_DIVERGED = (
    "its step did not repeat the calls that it had made; "
    "a step's calls must depend only on the program's state and on their own results"
)
_ORPHANED = "driftline: its node stopped while this process was moving; it may be running elsewhere"


class Movable:
    """A program that can move, as a state and a step that it takes again and again.

    `__init__(self, node)` makes the state. Streams and listeners can be kept in it.

    A step is plain blocking code, and can be moved while it waits in any call. On the target the
    same command line is started, and the step runs again from its top. The calls that it had already
    made are not repeated: they return what they returned before.

    This leaves one rule. A step's calls must depend only on the state and on their own results. So
    read clocks, draw random numbers, print and write files after a step's last call, where they
    happen exactly once. A step that makes other calls on the target is caught before the move
    commits, and the process stays where it was.
    """

    def step(self, node):
        """Returns `False` to end the program."""
        raise NotImplementedError

    def save(self):
        """Runs before every step, so should be quick. An exception refuses a move, as its reason."""
        return pickle.dumps(self)

    @classmethod
    def restore(cls, saved):
        """An exception leaves the process on its source. Use pickle to get endpoints back."""
        return pickle.loads(saved)


def run(program_class):
    """Starts the program, or restores it if it has moved here, and runs it to its end.

    When it moves away, this OS process exits with status 0. If a step raises, the process is lost to
    its peers, so that none takes its output for complete.
    """
    session = _MovableSession(None)
    with Node(session) as node:
        try:
            program = session.restore(program_class) if session.arriving else None
            if program is None:
                program = program_class(node)
            elif program.step(node) is False:
                return session.end_step(None)
            while True:
                session.end_step(program)
                if program.step(node) is False:
                    return session.end_step(None)
        except BaseException as error:
            session.refuse(f"{type(error).__name__}: {error}")
            raise


class _MovableSession(Session):
    movable = True

    def __init__(self, path):
        self._thread = threading.get_ident()
        #: The program as its step began: none while it starts, or why it could not be saved.
        self._saved = None
        #: The number of the step's first call, and a fingerprint of each.
        self._first_call, self._fingerprints = 0, []
        self._taken, self._taken_bytes = {}, 0
        super().__init__(path)

    def restore(self, program_class):
        _, state = self._expect(Kind.RESTORE)
        self._saved, self._first_call, self._fingerprints, self._replies, idle = pickle.loads(state)
        self._calls_made = self._first_call
        if self._saved is None:
            return None
        self.inherited, Endpoint.restoring = 0, self
        try:
            program = program_class.restore(self._saved)
        finally:
            Endpoint.restoring = None
        if idle:
            self._hold(Kind.RESTORED)
        return program

    def end_step(self, program):
        """`program` is to take another, or else is `None`."""
        if self.arriving:
            self.refuse(_DIVERGED)
        self.check()
        self._first_call, self._fingerprints = self._calls_made, []
        self._taken, self._taken_bytes = {}, 0
        thread, self._thread = self._thread, None
        try:
            self._saved = "it is exiting" if program is None else bytes(program.save())
        except Exception as error:
            self._saved = f"{type(error).__name__}: {error}"
        self._thread = thread
        self._glance()
        self._answer_freeze(idle=True)

    def refuse(self, reason):
        """If the program was arriving, it stays on its source."""
        if self.arriving:
            self._tell(Kind.NOT_RESTORED, (), reason.encode(errors="replace"))
            self.hang_up(reason)

    def submit(self, kind, numbers=(), data=b""):
        if threading.get_ident() != self._thread:
            rule = "a movable program may call only from the thread of its steps, and not in `save`"
            raise failure(Cause.INVALID, rule)
        fingerprint = int(kind), tuple(map(int, numbers)), len(data), zlib.crc32(data)
        if self.arriving:
            at = self._calls_made - self._first_call
            if self._fingerprints[at : at + 1] == [fingerprint]:
                return self._number()
            self.refuse(_DIVERGED)
        call = super().submit(kind, numbers, data)
        if self._taken_bytes <= _READ_BYTES_MAX:
            self._fingerprints.append(fingerprint)
        return call

    def cancel(self, call):
        if not self.arriving:
            super().cancel(call)

    def result(self, call, delivers=False):
        if self.arriving and call not in self._replies:
            if self._calls_made == self._first_call + len(self._fingerprints):
                self._hold(Kind.RESTORED)
            else:
                self.refuse(_DIVERGED)
        while call not in self._replies and not self.gone:
            self._answer_freeze(idle=False)
            self._until(lambda: call in self._replies or Kind.FREEZE in self._notices)
        return super().result(call, delivers)

    def _take(self, call):
        reply = super()._take(call)
        self._taken_bytes += 256 + len(reply[2])
        if self._taken_bytes <= _READ_BYTES_MAX:
            self._taken[call] = reply
        return reply

    def _on_frame(self, kind, numbers, data):
        if kind == Kind.RUN:
            self._notices.pop(Kind.FREEZE, None)
        super()._on_frame(kind, numbers, data)

    def _answer_freeze(self, idle):
        if Kind.FREEZE not in self._notices:
            return
        (freeze, bytes_max), _ = self._notices.pop(Kind.FREEZE)
        replies = self._taken | self._replies
        state = pickle.dumps((self._saved, self._first_call, self._fingerprints, replies, idle))
        if isinstance(self._saved, str):
            problem = self._saved
        elif self._taken_bytes > _READ_BYTES_MAX:
            problem = f"its step has read over {_READ_BYTES_MAX} bytes; make steps shorter"
        elif len(state) > bytes_max:
            problem = f"its state has {len(state)} bytes, and the node takes {bytes_max}"
        else:
            return self._hold(Kind.STATE, (freeze,), state)
        self._hold(Kind.NOT_SAVED, (freeze,), problem.encode(errors="replace"))

    def _hold(self, kind, numbers=(), data=b""):
        """Gives the node its answer, and returns only if the process is to go on here."""
        self._notices.pop(Kind.RUN, None)
        try:
            self._tell(kind, numbers, data)
            self._until(lambda: Kind.RUN in self._notices or Kind.DEPARTED in self._notices)
        except BaseException:
            # It may be running elsewhere by now, so must not go on here.
            self.hang_up("this process was interrupted in the middle of a move")
            raise
        # No `finally` may run: the program has not ended, or has never been let run here.
        orphaned = Kind.RUN not in self._notices
        if Kind.DEPARTED in self._notices or (orphaned and self.arriving):
            _vanish(0)
        if orphaned and kind == Kind.STATE:
            _vanish(1, _ORPHANED + "\n")
        self.arriving = False


def _vanish(status, last_words=""):
    """Never returns or raises, even if its output was a pipe to a node that has died."""
    try:
        try:
            sys.stdout.flush()
        finally:
            print(last_words, end="", file=sys.stderr, flush=True)
    finally:
        os._exit(status)

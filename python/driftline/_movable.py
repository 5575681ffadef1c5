"""Programs that can move.

The program is saved before every step. If a move comes in the middle of one, that state goes along
with the replies that the step has had so far. The target runs the step again on those replies, and
the move commits only once it is back where it was.
"""

import contextlib
import dis
import functools
import gc
import inspect
import io
import os
import pickle
import signal
import sys
import threading
import types
import weakref
import zlib

from . import _endings, _stdio, _wire
from ._books import Job
from ._endpoints import Endpoint
from ._errors import Cause, failure
from ._link import Link
from ._node import Node
from ._session import Session, as_it_is
from ._wire import DONE, Kind, Reply

_READ_BYTES_MAX = 64 << 20
#: The wrappers that hold nothing back after a flush.
_FLUSHED_WHOLE = (io.FileIO, io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom)
_EXITING = "it is exiting"
_CUT_IN = "a signal handler or a finalizer is in a call, which no step would repeat; try again when that has returned"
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
            session.stop_saving()
            raise


class _MovableLink(Link):
    """While a move is undecided it sends nothing, and puts off every job."""

    def __init__(self, pump, connection):
        super().__init__(pump, connection)
        #: The numbers of the `Freeze` that has yet to be answered.
        self.freeze = None
        #: The kind of frame with which it has done its part of a move.
        self._answer = None
        self._is_held = self._is_arriving = False
        self._put_off = []
        #: The jobs whose callers have to hear of a `Freeze`.
        self._unfinished = []

    def begin(self, job, caller):
        if self._is_held and job.action not in ("expect", "adopt", "answer", "drain", "hang_up"):
            return self._put_off.append((self.begin, job, caller))
        self._unfinished = [it for it in self._unfinished if it.reply is None and not it.is_withdrawn] + [job]
        super().begin(job, caller)
        if self.freeze:
            job.wake()

    def withdraw(self, job):
        if self._is_held:
            return self._put_off.append((self.withdraw, job))
        super().withdraw(job)

    def hang_up(self, reason):
        # No `finally` may run: the program has never been let run here, or may be running elsewhere.
        if self._answer == Kind.RESTORED:
            _vanish(0)
        if self._answer == Kind.STATE:
            _vanish(1, _ORPHANED)
        super().hang_up(reason)
        self._go_on()

    def do_nothing(self, job):
        job.finish(DONE)

    def do_adopt(self, job, books, dropped, unfinished):
        books.gone, self.books = self.books.gone, books
        self._unfinished += unfinished
        self.dropped.update((endpoint[:2], (endpoint, drop)) for endpoint, drop in dropped)
        job.finish(DONE)

    def do_save(self, job, freeze, program, problem):
        """Finishes only if the process is to go on here."""
        if freeze is not self.freeze or self.books.gone:
            return job.finish(DONE)
        self.freeze, (number, bytes_max) = None, freeze
        # What has yet to be sent goes to this node, before the state.
        outgoing, self.books.outgoing = self.books.outgoing, type(self.books.outgoing)()
        try:
            dropped = [(endpoint, drop.is_lost) for endpoint, drop in self.dropped.values()]
            state = b"" if problem else pickle.dumps((self.books, dropped, *program))
        finally:
            self.books.outgoing = outgoing
        if len(state) > bytes_max:
            problem = f"its state has {len(state)} bytes, and the node takes {bytes_max}"
        if problem:
            self._give(Kind.NOT_SAVED, (number,), problem.encode(errors="replace"))
        else:
            self._give(Kind.STATE, (number,), state)
        self._finish_once_running(job)

    def do_answer(self, job, kind, numbers, data):
        if self.books.gone:
            return _vanish(0) if kind == Kind.RESTORED else job.finish(DONE)
        if self._is_arriving:
            self._is_arriving = False
            self._give(kind, numbers, data)
        if kind == Kind.NOT_RESTORED:
            self.do_drain(job)
        else:
            self._finish_once_running(job)

    def _give(self, kind, numbers, data):
        self.books.tell(kind, numbers, data)
        self._answer, self._is_held = kind, True

    def _finish_once_running(self, job):
        if self._is_held:
            self._put_off.append((job.finish, DONE))
        else:
            job.finish(DONE)

    def _close_dropped(self, caller=None):
        if not self._is_held:
            super()._close_dropped(caller)

    def _on_frame(self, kind, numbers, data):
        if kind == Kind.FREEZE:
            self.freeze = numbers
            for job in self._unfinished:
                job.wake()
        elif kind == Kind.RUN:
            self._go_on()
        elif kind == Kind.DEPARTED:
            _vanish(0)
        else:
            if kind == Kind.WELCOME:
                self._is_held = self._is_arriving = bool(numbers[-1])
            super()._on_frame(kind, numbers, data)

    def _go_on(self):
        self.freeze, self._answer, self._is_held = None, None, False
        put_off, self._put_off = self._put_off, []
        for task, *arguments in put_off:
            self._pump.post(task, *arguments)


class _MovableSession(Session):
    movable = True
    _link_class = _MovableLink

    def __init__(self, path):
        self._thread = threading.get_ident()
        #: The program as its step began: none while it starts, or why it could not be saved.
        self._saved = None
        #: How many descriptors it had yet to take from its parent then.
        self._inherited_then = 0
        self._directory_then, self._umask_then = None, []
        self._stdio = _stdio.Stdio()
        #: The step's jobs so far: each one's fingerprint, and its reply or else the job.
        self._journal, self._journal_bytes = [], 0
        #: What is left of the journal that it arrived with, last first.
        self._replay = []
        super().__init__(path)

    def restore(self, program_class):
        state = self._run_aside("expect", Kind.RESTORE).data
        books, dropped, self._saved, self._inherited_then, journal, idle, *surroundings = pickle.loads(state)
        self._directory_then, self._umask_then, *had_input = surroundings
        if any(had_input):
            _stdio.sever_input()
        self._replay = journal[::-1]
        drop = _endings.drop(_endings.handled())
        dropped = [(endpoint, drop._replace(is_lost=is_lost)) for endpoint, is_lost in dropped]
        self._run_aside("adopt", books, dropped, [it for _, it in journal if isinstance(it, Job)])
        if self._saved is None:
            return None
        if self._directory_then:
            os.chdir(self._directory_then)
        for word in self._umask_then:
            os.umask(int(word, 8))
        self.inherited, Endpoint.restoring = self._inherited_then, self
        try:
            program = program_class.restore(self._saved)
        finally:
            Endpoint.restoring = None
        if idle:
            self._arrive()
        return program

    def end_step(self, program):
        """`program` is to take another, or else is `None`."""
        if self.arriving:
            self.refuse(_DIVERGED)
        self.check()
        self._journal, self._journal_bytes = [], 0
        thread, self._thread = self._thread, None
        try:
            self._saved = _EXITING if program is None else bytes(program.save())
        except Exception as error:
            self._saved = f"{type(error).__name__}: {error}"
        self._thread, self._inherited_then = thread, self.inherited
        self._umask_then = _wire.umask()
        with contextlib.suppress(OSError):
            self._directory_then = os.getcwd()
        self._stdio.before_step()
        # The step has succeeded, so what it dropped is to be closed.
        if caller := self._caller():
            self._pump.post(self._link.begin, Job("nothing", ()), caller)
        # A signal handler may have made calls since the save, which the target could not repeat.
        self._answer_freeze(idle=not self._journal)

    def stop_saving(self) -> None:
        """For a step that has raised. To reach the calls of the exit, a target would run all of it again."""
        self._saved = _EXITING

    def refuse(self, reason):
        """If the program was arriving, it goes on at its source. So this copy ends, and runs no handler."""
        if self.arriving:
            try:
                self._run_aside("answer", Kind.NOT_RESTORED, (), reason.encode(errors="replace"))
            finally:
                _vanish(1)

    def attempt(self, action, *arguments, shape=as_it_is):
        if threading.get_ident() != self._thread:
            rule = "a movable program may call only from the thread of its steps, and not in `save`"
            raise failure(Cause.INVALID, rule)
        fingerprint = action, [(len(it), zlib.crc32(it)) if type(it) is bytes else it for it in arguments]
        job, is_posted = Job(action, arguments), False
        if self.arriving:
            if self._replay and self._replay[-1][0] == fingerprint:
                job, is_posted = self._replay.pop()[1], True
            else:
                self.refuse(_DIVERGED)
        entry = [fingerprint, job]
        if self._journal_bytes <= _READ_BYTES_MAX:
            self._journal.append(entry)
        if is_posted and not self._replay:
            self._arrive()
        elif is_posted and isinstance(job, Job):
            self.refuse(_DIVERGED)

        def record(reply):
            entry[1] = reply
            self._stdio.end_stretch()
            self._journal_bytes += 256 + len(reply.data)
            return shape(reply)

        return record(job) if isinstance(job, Reply) else self._await(job, record, is_posted)

    def _arrive(self):
        self._hold("answer", Kind.RESTORED, (), b"")

    def _wait(self, job):
        is_a_call = self._journal_bytes > _READ_BYTES_MAX or (self._journal and job is self._journal[-1][1])
        if self._link.freeze and is_a_call:
            self._answer_freeze(idle=False)
        else:
            super()._wait(job)

    def _answer_freeze(self, idle):
        if not (freeze := self._link.freeze):
            return
        problem = self._saved if isinstance(self._saved, str) else None
        if self._journal_bytes > _READ_BYTES_MAX:
            problem = f"its step has read over {_READ_BYTES_MAX} bytes; make steps shorter"
        # A target would run the whole step in search of this call, and with it all that must happen only once.
        if not problem and _is_in_a_handler():
            problem = _CUT_IN
        self._stdio.end_stretch()
        # The target would never hear of an endpoint that the collector has yet to find.
        gc.collect()
        problem = problem or _unfinished_archive() or _flush_files() or self._stdio.obstacle()
        surroundings = self._directory_then, self._umask_then, _stdio.has_input()
        program = self._saved, self._inherited_then, list(self._journal), idle, *surroundings
        self._hold("save", freeze, program, problem)

    def _hold(self, action, *arguments):
        """Gives the node its answer, and returns only if the process is to go on here.

        It may be running elsewhere by now, so an exception from a signal handler waits until that is known.
        """
        job = interruption = None
        while job is None or job.reply is None:
            try:
                # The link answers once, however often it is told to.
                job = Job(action, arguments)
                self._pump.post(self._link.begin, job, None)
                while job.reply is None:
                    job.woken.acquire()
            except BaseException as error:
                interruption = error
        self.arriving = False
        if interruption:
            raise interruption


def _is_in_a_handler() -> bool:
    """Whether this thread is in a signal handler or a finalizer that has cut into the program."""
    frame = sys._getframe()
    # Its arguments tell a handler from a plain call of the same function, unless it does away with them.
    handlers = filter(None, (_code_of(signal.getsignal(it)) for it in signal.valid_signals()))
    codes = {weakref.finalize.__call__.__code__, *filter(_changes_its_arguments, handlers)}
    while frame and frame.f_code is not run.__code__:
        if frame.f_code in codes or _has_interrupted_its_caller(frame):
            return True
        frame = frame.f_back
    return _endings.caller() is None


def _code_of(handler: object) -> types.CodeType | None:
    while isinstance(handler, functools.partial):
        handler = handler.func
    return getattr(handler, "__code__", None) or getattr(type(handler).__call__, "__code__", None)


def _changes_its_arguments(code: types.CodeType) -> bool:
    names, more, _ = inspect.getargs(code)
    changes = (it.argval for it in dis.get_instructions(code) if it.opname.startswith(("STORE_FAST", "DELETE_FAST")))
    # From Python 3.13, one instruction can have two names.
    return any({*names, more}.intersection(it if isinstance(it, tuple) else (it,)) for it in changes)


def _has_interrupted_its_caller(frame: types.FrameType) -> bool:
    """Python calls a handler, however that is wrapped, with the signal's number and the frame that it interrupts."""
    names, more, _, values = inspect.getargvalues(frame)
    rest = values.get(more)
    arguments = [*map(values.get, names), *(rest if isinstance(rest, tuple) else ())]
    return any(type(number) is int and it is frame.f_back for number, it in zip(arguments, arguments[1:], strict=False))


def _unfinished_archive() -> str | None:
    """A compressor or an archive writes its last bytes only when it is closed, which a move that fails could not undo."""
    files = [
        (file, bottom.name)
        for file, bottom in _endings.open_files()
        if isinstance(bottom, io.FileIO) and not isinstance(file, _FLUSHED_WHOLE) and _is_a_written_file(bottom)
    ]
    if zipfile := sys.modules.get("zipfile"):
        files += [(it, it.filename) for it in _endings.instances(zipfile.ZipFile) if it.fp and it.mode != "r" and it.filename]
    if tarfile := sys.modules.get("tarfile"):
        files += [(it, it.name) for it in _endings.instances(tarfile.TarFile) if it.name and not it.closed and it.mode != "r"]
    for file, name in files:
        return f"its {type(file).__name__} of {name!r} is whole only once it is closed; open and close it within a step"
    return None


def _is_a_written_file(file: io.FileIO) -> bool:
    return not file.closed and file.writable() and file.fileno() not in (1, 2)


def _flush_files():
    """What steps have written to files would be lost with this OS process. Returns why it cannot be flushed."""
    for file, bottom in _endings.open_files():
        if isinstance(bottom, io.FileIO) and not file.closed and bottom.writable():
            try:
                file.flush()
            except Exception as error:
                # A log that nobody reads any more must not pin the process down.
                if bottom.fileno() not in (1, 2):
                    return f"what it has written to {bottom.name!r} cannot be flushed: {error}"
    return None


def _vanish(status, last_words=None):
    """Never returns or raises, even if its output was a pipe to a node that has died."""
    try:
        if last_words:
            os.write(2, last_words.encode() + b"\n")
    finally:
        os._exit(status)

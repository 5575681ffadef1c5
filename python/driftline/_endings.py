"""Tells whether the program, or one of its threads, is ending in good order or failing.

A peer takes a clean close for proof that it has all the output. So whatever an exception closes, drops
or ends on its way must be lost instead.
"""

import collections
import contextlib
import dis
import gc
import io
import os
import sys
import threading
import time
import traceback
import typing
import weakref
from sys import _getframe, exc_info
from types import FunctionType, MethodType

from . import _pump

_WITH_EXCEPT_START, _RERAISE, _POP_EXCEPT = map(dis.opmap.get, ("WITH_EXCEPT_START", "RERAISE", "POP_EXCEPT"))
#: The attributes by which the standard library's files lead to the file that they wrap.
_INNER = ("buffer", "raw", "fileobj", "_fp")
_WRAPPING_MAX = 8
_CONTEXTS_MAX = 100
#: How long a thread that has dropped an endpoint gets to show that it is failing.
DROP_SECONDS = 0.2
_POOL_JOB = "concurrent.futures.thread", "run"
_CHILD_MAIN = "multiprocessing.process", "_bootstrap"
_STREAM_WRITES = ("asyncio.streams", "write"), ("asyncio.streams", "writelines")

#: The collector's latest phase is last. Its callback is no Python function, in which a signal's
#: exception could be raised and then swallowed.
_phases = collections.OrderedDict(start=None, stop=None)
_NOT_COLLECTING = _phases.copy()
gc.callbacks.append(_phases.move_to_end)


class _Fate:
    """Of a thread, a job of a thread pool, or a task of asyncio."""

    #: An exception has ended it.
    has_failed = False
    was_cancelled = False
    #: It is a handler of `asyncio.start_server`, whose connection asyncio closes if it fails.
    is_handler = False

    def on_done(self, future):
        self.was_cancelled = future.cancelled()
        # To ask for the exception would keep asyncio from reporting one that the program never asks for.
        self.has_failed = not self.was_cancelled and is_failure(future._exception)


class _Thread(threading.local):
    #: A file that wraps a stream is being finalized, and is about to flush and close it.
    is_finalizing = False
    #: Whether it is a worker of a thread pool, once that has been looked into.
    is_pooled = None

    @property
    def fate(self):
        # A finalizer could cut into an `__init__`, and find none.
        return vars(self).get("_fate") or vars(self).setdefault("_fate", _Fate())


this_thread = _Thread()
_fates = weakref.WeakKeyDictionary()
#: The outermost frame of the main thread, and in which process that was.
_main_frame = _main_pid = None
#: The process, if it is a child of `multiprocessing` whose work has failed.
_failed_pid = None


class Drop(typing.NamedTuple):
    """How the program came to let go of an endpoint that was open."""

    thread: int
    #: That thread's own, whereas the next one to start often gets the same number.
    fate: _Fate
    is_main: bool
    time: float
    #: The code of each frame on the stack, and its line, unless an exception from any line was passing.
    sites: frozenset
    #: The exception that was being handled.
    during: tuple | None
    #: The exception that was being handled when the endpoint was made, which is no failure of its own.
    born_in: tuple | None
    is_lost: bool

    def is_outlived_by(self, caller):
        """Whether a later call shows that no exception has caused this."""
        return caller in ((self.thread, None), (self.thread, self.born_in))

    def may_be_due_to(self, error):
        """Not every exception is to blame: an idle worker of a thread pool waits in a handler."""
        sites = set()
        for _ in range(_CONTEXTS_MAX):
            if error is None or _identify(error) == self.born_in:
                break
            if _identify(error) == self.during:
                return True
            for frame, line in traceback.walk_tb(error.__traceback__):
                sites |= {(frame.f_code, line), (frame.f_code, None)}
            error = error.__context__
        return not self.sites.isdisjoint(sites)


def watch_main():
    global _main_frame, _main_pid
    if _main_pid != os.getpid():
        _main_frame, _main_pid = _outermost_frame(), os.getpid()


def forget_main():
    """Its frame would keep the program's objects from being finalized."""
    global _main_frame
    _main_frame = None


def handled():
    """Identifies the exception that this thread is handling."""
    return _identify(exc_info()[1])


def drop(born_in, is_lost=False):
    thread = threading.get_ident()
    is_main = thread == threading.main_thread().ident
    sites = frozenset((it.f_code, None if _instruction(it) == _RERAISE else it.f_lineno) for it in _frames())
    fate = this_thread.fate
    is_lost = is_lost or fate.has_failed or _is_ending_a_handler()
    return Drop(thread, fate, is_main, time.monotonic(), sites, handled(), born_in, is_lost)


class Detachment:
    """Where a descriptor was taken out of its stream. A file that is made of it is closed in C, with no word to us.

    An exception closes such a file in two ways: by leaving its `with`, or by dropping it in the line that made it.
    """

    def __init__(self) -> None:
        self._thread, self._fate, self._during = threading.get_ident(), this_thread.fate, handled()
        self.is_main = self._thread == threading.main_thread().ident
        frames = [it for it in _frames() if it.f_globals.get("__package__") != __package__ and _place(it)[0] != "ssl"]
        self._codes = {it.f_code for it in frames}
        self._site = frames and (frames[0].f_code, frames[0].f_lineno)

    def is_in_progress(self) -> bool:
        """Whether its thread is still in that line, where it may have lost the processor as it drops the file."""
        top = sys._current_frames().get(self._thread)
        return bool(top) and (top.f_code, top.f_lineno) == self._site

    def has_failed(self) -> bool | None:
        """For another thread. It runs on meanwhile, so the signs are looked for in the order in which they show.

        `None` while it handles an exception that has left a `with` of some other function, which may have had the file.
        """
        error, is_in_doubt = _handled_by(self._thread), False
        running = {it for it, _ in traceback.walk_stack(top)} if (top := sys._current_frames().get(self._thread)) else ()
        for entry in _trail(error, self._during):
            frame, code = entry.tb_frame, entry.tb_frame.f_code
            still_in = _with_blocks(code, frame.f_lasti) if frame in running else set()
            if (code, entry.tb_lineno) == self._site or _with_blocks(code, entry.tb_lasti) - still_in:
                if code in self._codes:
                    return True
                is_in_doubt = True
        if self._fate.has_failed or (self.is_main and has_crashed()):
            return True
        return None if is_in_doubt else False


def _with_blocks(code, offset):
    """The handlers of the `with` blocks round an instruction."""
    if sys.version_info < (3, 11):
        return {it.argval for it in dis.get_instructions(code) if it.opname == "SETUP_WITH" and it.offset < offset < it.argval}
    entries, handlers = dis.Bytecode(code).exception_entries, set()
    while (offset := next((it.target for it in entries if it.start <= offset < it.end), None)) not in (None, *handlers):
        handlers.add(offset)
    # Each handler begins with `PUSH_EXC_INFO`.
    return {it for it in handlers if code.co_code[it + 2] == _WITH_EXCEPT_START}


def _trail(error, earlier):
    """The entries of its traceback, and of those of the exceptions that led to it since the `earlier` one."""
    for _ in range(_CONTEXTS_MAX):
        if error is None or _identify(error) == earlier:
            break
        entry = error.__traceback__
        while entry:
            yield entry
            entry = entry.tb_next
        error = error.__context__


def _handled_by(thread):
    error = sys._current_exceptions().get(thread)
    return error[1] if isinstance(error, tuple) else error


def is_in_the_pump() -> bool:
    return bool(_pump._current and _pump._current.is_here())


def has_left_a_thread() -> bool:
    """At the exit: whether the interpreter has stopped waiting for a thread, as it does at Ctrl-C."""
    ours = threading.current_thread(), threading.main_thread()
    return any(not it.daemon and it not in ours for it in threading.enumerate())


def work_in_hand():
    """The fate of the task or the pool's job that is running, or else of this thread."""
    future = None
    if (asyncio := sys.modules.get("asyncio")) and (loop := asyncio._get_running_loop()):
        future = asyncio.current_task(loop)
    elif this_thread.is_pooled is not False:
        job = next((it for it in _frames() if _place(it) == _POOL_JOB), None)
        this_thread.is_pooled = bool(this_thread.is_pooled or job)
        names = job.f_locals if job else {}
        future = getattr(names.get("self"), "future", None)
        if type(names) is dict:
            names.clear()  # It is a copy, which would keep the job's exception in a cycle.
    return this_thread.fate if future is None else _fate_of(future)


def _fate_of(future):
    if future not in _fates:
        _fates[future] = _Fate()
        callbacks = getattr(future, "_callbacks", None) or ()
        _fates[future].is_handler = any(getattr(it, "__module__", None) == "asyncio.streams" for it, _ in callbacks)
        future.add_done_callback(_fates[future].on_done)
    return _fates[future]


class AsyncioWriter:
    """Watches a `StreamWriter`. Asyncio closes one by itself if it is dropped, or if its server's handler fails."""

    def __init__(self, writer):
        self._writer, self._handler = weakref.ref(writer), _Fate()
        # A handler that is started eagerly is not yet known to its protocol.
        writer._loop.call_soon(self._watch_handler, writer._protocol)

    @classmethod
    def of_caller(cls):
        frame = next((it for it in _frames() if _place(it) in _STREAM_WRITES), None)
        return frame and cls(frame.f_locals["self"])

    def _watch_handler(self, protocol):
        if (task := getattr(protocol, "_task", None)) is not None:
            self._handler = _fate_of(task)

    def is_cut_short(self, has_writing_failed):
        is_dropped = self._writer() is None
        return self._handler.has_failed or (is_dropped and has_writing_failed)


def watch_unwinding(on_failure):
    """Calls `on_failure` if an exception is on its way out of the instruction that has run this finalizer.

    Python hides that from a finalizer, but shows it to a trace function right afterwards. So one is set
    for a single event. A debugger or the like then gets its own back, and is told of that event.
    """
    # Python 3.10 copies a traced frame's variables, keeps the copy, and writes it back over other threads' changes.
    if sys.version_info < (3, 11):
        return
    frame, unwinding = _program_frame(), sys.gettrace()
    if not frame or _is_collecting() or not _may_be_replaced(unwinding, frame):
        return
    if not isinstance(unwinding, _Unwinding) or not unwinding.is_at(frame):
        unwinding = _Unwinding(frame)
    unwinding.on_failure.append(on_failure)


def _may_be_replaced(tracer, frame):
    """A tool in C can leave any object as the tracer. Only one that Python could call can be put back."""
    return tracer is None or isinstance(tracer, (_Unwinding, FunctionType, MethodType)) or tracer is frame.f_trace


class _Unwinding:
    def __init__(self, frame):
        self._frame, self._instruction, self._during = frame, frame.f_lasti, handled()
        self.on_failure = []
        if isinstance(earlier := sys.gettrace(), _Unwinding):
            earlier._stop()
        #: The program's own trace functions, for the thread and for this frame.
        self._for_thread, self._for_frame = sys.gettrace(), frame.f_trace
        frame.f_trace = self._on_event
        _set_trace(self)

    def is_at(self, frame):
        return frame is self._frame and frame.f_lasti == self._instruction

    def __call__(self, frame, event, argument):
        # Other finalizers may run before the exception shows.
        if _program_frame(2) is not self._frame:
            self._stop()
        if not self._for_thread:
            return None
        is_watching, for_frame = self._frame, self._for_thread(frame, event, argument)
        # A tracer that is written in C sets itself again at each call.
        if is_watching and sys.gettrace() is self._for_thread:
            _set_trace(self)
        return for_frame

    def _on_event(self, frame, event, argument):
        self._stop()
        error = argument[1] if event == "exception" else exc_info()[1]
        if event == "return":
            has_failed = not dis.opname[_instruction(frame)].startswith(("RETURN_", "YIELD_", "RESUME"))
        elif isinstance(error, (StopIteration, StopAsyncIteration)) or not is_failure(error):
            has_failed = False
        else:
            here = argument[2] if event == "exception" else error.__traceback__
            is_from_here = here and (here.tb_frame, here.tb_lasti) == (frame, self._instruction)
            has_failed = is_from_here and _identify(error) != self._during
        for on_failure in self.on_failure if has_failed else ():
            on_failure()
        return self._for_frame(frame, event, argument) if self._for_thread and self._for_frame else None

    def _stop(self):
        if sys.gettrace() is self:
            _set_trace(self._for_thread)
        if self._frame:
            self._frame.f_trace, self._frame = self._for_frame, None


def _set_trace(function):
    try:
        sys.settrace(function)
    except OverflowError:
        pass  # Python 3.13 allows some millions of changes.


def _is_ending_a_handler():
    """Whether the finalizer runs as a caught exception is let go, and with it the frames that it has ended."""
    frame = _program_frame()
    if not frame or _is_collecting():
        return False
    # The exception may have been a successful exit. The ends of threads and children are judged by other signs.
    if "SystemExit" in frame.f_code.co_names or _place(frame)[0] == "threading":
        return False
    steps = frame.f_code.co_code[::2]
    at = frame.f_lasti // 2
    if steps[at] == _POP_EXCEPT:
        return True
    # This is how `except ... as name` goes on.
    names = [dis.opname[it] for it in steps[max(0, at - 4) : at + 1] if it != dis.EXTENDED_ARG]
    following = next((dis.opname[it] for it in steps[at + 1 : at + 5] if it != dis.EXTENDED_ARG), "")
    is_cleared = names[-1].startswith("STORE_") and following.startswith("DELETE_")
    return names[-3:-1] == ["POP_EXCEPT", "LOAD_CONST"] and is_cleared


def _program_frame(skipped=1):
    """The frame that finalizers have cut into, or else the caller's."""
    frame = found = _getframe(skipped)
    while frame:
        is_ours = frame.f_globals.get("__package__") == __package__
        if frame.f_code.co_name == "__del__" or (is_ours and frame is found):
            found = frame.f_back
        frame = frame.f_back
    return found


def watch_threads():
    """Chains `threading.excepthook`, unless that has been done since the program last set it."""
    earlier_hook = threading.excepthook

    def hook(arguments):
        if is_failure(arguments.exc_value):
            this_thread.fate.has_failed = True
            _pump.on_thread_failed()
        earlier_hook(arguments)

    if getattr(earlier_hook, "__code__", None) is not hook.__code__:
        threading.excepthook = hook


def watch_main_ending(on_raised, on_success):
    """`on_success` is for a forked child of `multiprocessing`, which ends by `os._exit` and has its status in a variable."""

    def on_main_ended():
        global _failed_pid
        for frame in _frames():
            if _place(frame) == _CHILD_MAIN:
                if frame.f_locals.get("exitcode") == 0:
                    return on_success()
                _failed_pid = os.getpid()
                return
        if has_main_raised():
            on_raised()

    # Nothing can be registered once the main thread has ended.
    with contextlib.suppress(RuntimeError, AttributeError):
        threading._register_atexit(on_main_ended)


def is_failure(error):
    """Whether an exception that leaves a `with` block, if one does, means that its work is unfinished."""
    return error is not None and not (isinstance(error, SystemExit) and error.code in (None, 0))


def is_leaving_a_with(born_in):
    """Whether the caller is cleaning up for a `with` block that has failed, such as a wrapper's."""
    error = exc_info()[1]
    if not is_failure(error) or _identify(error) == born_in:
        return False
    return any(_instruction(frame) == _WITH_EXCEPT_START for frame in _frames())


def is_ending_a_with():
    """Whether a `close` comes from the end of a wrapper's `with` block, whose call has arguments."""
    if not (frame := _program_frame()):
        return False
    return frame.f_code is contextlib.closing.__exit__.__code__ or frame.f_code.co_code[frame.f_lasti + 1] >= 2


def is_closing_a_transport():
    """Whether a `close` comes from asyncio, which also makes one by itself when a server's handler has failed."""
    return any(_place(frame) == ("asyncio.selector_events", "_call_connection_lost") for frame in _frames())


def is_starting_a_child_of_asyncio() -> bool:
    return any(_place(frame) == ("asyncio.unix_events", "_start") for frame in _frames())


def is_sending_a_rest():
    """Whether a write comes from asyncio's loop, with what did not fit at once when a task wrote it."""
    module, function = _place(frame) if (frame := _program_frame()) else ("", "")
    if module != "asyncio.selector_events" or not function.startswith(("_write_", "_sock_sendall")):
        return False
    # From Python 3.12, `writelines` makes its first try with the loop's own function.
    return not any(_place(it) == (module, "writelines") for it in _frames())


def is_a_transports_call() -> bool:
    """An asyncio transport joins the writes that wait, so what it sends is no message."""
    module, function = _place(frame) if (frame := _program_frame()) else ("", "")
    return module == "asyncio.selector_events" and function.startswith(("write", "_write_"))


def is_finalizing():
    """Whether the caller is a finalizer, which runs just as well when an exception unwinds a stack."""
    return this_thread.is_finalizing or any(frame.f_code.co_name == "__del__" for frame in _frames())


def caller():
    """This thread and the exception that it is handling, or `None` if its call proves nothing."""
    thread = threading.get_ident()
    has_ended = thread == threading.main_thread().ident and has_main_raised()
    return None if has_ended or _is_collecting() or is_finalizing() else (thread, handled())


def has_gone_on(drop):
    """Whether the thread of a drop seems to have outlived it, as far as another thread can see."""
    # The thread runs on meanwhile, so the signs of a failure are looked for in the order in which they show.
    # It may have lost the processor in the finalizer itself, where no exception shows.
    frame = sys._current_frames().get(drop.thread)
    is_dropping = frame and frame.f_globals.get("__package__") == __package__ and frame.f_code.co_name != "_wait"
    error = _handled_by(drop.thread)
    is_calm = not is_dropping and not drop.may_be_due_to(error) and not drop.fate.has_failed
    return is_calm and not _is_collecting() and not (drop.is_main and has_main_raised())


def has_main_raised():
    """Whether an exception, which may be a `SystemExit`, has ended the main thread's program."""
    if _main_frame is None or hasattr(sys, "ps1") or _main_frame is _outermost_frame():
        return False
    return not dis.opname[_instruction(_main_frame)].startswith("RETURN_")


def has_crashed():
    if _failed_pid == os.getpid():
        return True
    return hasattr(sys, "last_value") and not hasattr(sys, "ps1") and (_main_frame is None or has_main_raised())


def instances(base):
    gc.unfreeze()  # Frozen objects are not listed.
    everything = gc.get_objects()
    kinds = {kind for kind in set(map(type, everything)) if issubclass(kind, base)}
    return [it for it in everything if type(it) in kinds]


def open_files():
    """Every open file object, with what lies at the bottom of it. A wrapper comes before what it wraps."""
    chains = filter(None, map(_chain, instances(io.IOBase)))
    return [(chain[0], chain[-1]) for chain in sorted(chains, key=len, reverse=True)]


def _chain(file):
    try:
        chain = [] if file.closed else [file]
        while chain and len(chain) < _WRAPPING_MAX:
            inner = (getattr(chain[-1], name, None) for name in _INNER)
            if (found := next((it for it in inner if isinstance(it, io.IOBase)), None)) is None:
                break
            chain.append(found)
        return chain
    except Exception:
        return []  # It is detached, or was never finished.


def _identify(error):
    """To keep the exception would keep its frames' streams open, and its address alone is soon used again."""
    if error is None:
        return None
    origin = error.__traceback__
    while origin and origin.tb_next:
        origin = origin.tb_next
    return id(error), origin and (origin.tb_frame.f_code, origin.tb_lasti)


def _is_collecting():
    # The collector finalizes a stream and the file that wraps it in any order.
    # A comparison is one step, whereas a collection could come between those of an iteration.
    return _phases != _NOT_COLLECTING


def _frames():
    frame = _getframe(1)
    while frame:
        yield frame
        frame = frame.f_back


def _outermost_frame():
    frame = sys._current_frames().get(threading.main_thread().ident)
    while frame and frame.f_back:
        frame = frame.f_back
    return frame


def _place(frame):
    return frame.f_globals.get("__name__"), frame.f_code.co_name


def _instruction(frame):
    return frame.f_code.co_code[frame.f_lasti]

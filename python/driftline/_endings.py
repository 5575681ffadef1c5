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

from . import _pump

_WITH_EXCEPT_START, _RERAISE = dis.opmap["WITH_EXCEPT_START"], dis.opmap["RERAISE"]
#: The attributes by which the standard library's files lead to the file that they wrap.
_INNER = ("buffer", "raw", "fileobj", "_fp")
_WRAPPING_MAX = 8
_CONTEXTS_MAX = 100
_CHILD_MAIN = "multiprocessing.process", "_bootstrap"

#: The collector's latest phase is last. Its callback is no Python function, in which a signal's
#: exception could be raised and then swallowed.
_phases = collections.OrderedDict(start=None, stop=None)
gc.callbacks.append(_phases.move_to_end)


class _Fate:
    #: An exception has ended the thread.
    has_failed = False


class _Thread(threading.local):
    #: A file that wraps a stream is being finalized, and is about to flush and close it.
    is_finalizing = False

    def __init__(self):
        self.fate = _Fate()


this_thread = _Thread()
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


def handled():
    """Identifies the exception that this thread is handling."""
    return _identify(sys.exc_info()[1])


def drop(born_in):
    thread = threading.get_ident()
    is_main = thread == threading.main_thread().ident
    sites = frozenset((it.f_code, None if _instruction(it) == _RERAISE else it.f_lineno) for it in _frames())
    fate = this_thread.fate
    return Drop(thread, fate, is_main, time.monotonic(), sites, handled(), born_in, fate.has_failed)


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


def watch_children(on_success):
    """A forked child of `multiprocessing` ends by `os._exit`, and keeps its status in a local variable."""

    def on_main_ended():
        global _failed_pid
        for frame in _frames():
            if (frame.f_globals.get("__name__"), frame.f_code.co_name) == _CHILD_MAIN:
                if frame.f_locals.get("exitcode") == 0:
                    return on_success()
                _failed_pid = os.getpid()
                return

    # Nothing can be registered once the main thread has ended.
    with contextlib.suppress(RuntimeError, AttributeError):
        threading._register_atexit(on_main_ended)


def is_failure(error):
    """Whether an exception that leaves a `with` block, if one does, means that its work is unfinished."""
    return error is not None and not (isinstance(error, SystemExit) and error.code in (None, 0))


def is_leaving_a_with(born_in):
    """Whether the caller is cleaning up for a `with` block that has failed, such as a wrapper's."""
    error = sys.exc_info()[1]
    if not is_failure(error) or _identify(error) == born_in:
        return False
    return any(_instruction(frame) == _WITH_EXCEPT_START for frame in _frames())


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
    error = sys._current_exceptions().get(drop.thread)
    error = error[1] if isinstance(error, tuple) else error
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


def find_on_exit():
    """Returns a function that takes a socket and a frame's head, or `None` if the C library cannot help.

    Python tells nobody the status of a `SystemExit`, but the C library tells the functions of `on_exit`.
    So the head's last byte is left for `fputc` to supply, and `exit` then sends it. That byte is the high
    one of the count of numbers: with any status but zero the frame is incomplete, and the process is lost.
    """
    try:
        import ctypes

        libc = ctypes.CDLL(None)
        on_exit, libc.fdopen.restype = libc.on_exit, ctypes.c_void_p
    except (ImportError, OSError, AttributeError):
        return None

    def send_if_successful(descriptor, head):
        os.write(descriptor, head[:-1])
        if file := libc.fdopen(descriptor, b"w"):
            on_exit(libc.fputc, ctypes.c_void_p(file))

    return send_if_successful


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
    return next(reversed(_phases)) == "start"


def _frames():
    frame = sys._getframe(1)
    while frame:
        yield frame
        frame = frame.f_back


def _outermost_frame():
    frame = sys._current_frames().get(threading.main_thread().ident)
    while frame and frame.f_back:
        frame = frame.f_back
    return frame


def _instruction(frame):
    return frame.f_code.co_code[frame.f_lasti]

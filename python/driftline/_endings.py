"""Tells whether the program, or one of its threads, is ending in good order or failing.

A peer takes a clean close for proof that it has all the output. So whatever an exception closes, drops
or ends on its way must be lost instead.
"""

import collections
import dis
import gc
import io
import os
import sys
import threading
import time
import typing

_WITH_EXCEPT_START = dis.opmap["WITH_EXCEPT_START"]
#: The attributes by which the standard library's files lead to the file that they wrap.
_INNER = ("buffer", "raw", "fileobj", "_fp")
_WRAPPING_MAX = 8

#: The collector's latest phase is last. Its callback is no Python function, in which a signal's
#: exception could be raised and then swallowed.
_phases = collections.OrderedDict(start=None, stop=None)
gc.callbacks.append(_phases.move_to_end)


class _Thread(threading.local):
    #: An exception has ended it, and it is letting go of that.
    has_failed = False
    #: A file that wraps a stream is being finalized, and is about to flush and close it.
    is_finalizing = False


this_thread = _Thread()
#: The outermost frame of the main thread, and in which process that was.
_main_frame = _main_pid = None


class Drop(typing.NamedTuple):
    """How the program came to let go of an endpoint that was open."""

    thread: int
    is_main: bool
    time: float
    #: The exception that was being handled when the endpoint was made, which is no failure of its own.
    born_in: int
    is_lost: bool

    def is_outlived_by(self, caller):
        """Whether a later call shows that no exception has caused this."""
        return caller in ((self.thread, id(None)), (self.thread, self.born_in))


def watch_main():
    global _main_frame, _main_pid
    if _main_pid != os.getpid():
        _main_frame, _main_pid = _outermost_frame(), os.getpid()


def handled():
    """Identifies the exception that this thread is handling."""
    return id(sys.exc_info()[1])


def drop(born_in):
    thread = threading.get_ident()
    is_main = thread == threading.main_thread().ident
    return Drop(thread, is_main, time.monotonic(), born_in, this_thread.has_failed)


def is_failure(error):
    """Whether an exception that leaves a `with` block, if one does, means that its work is unfinished."""
    return error is not None and not (isinstance(error, SystemExit) and error.code in (None, 0))


def is_leaving_a_with(born_in):
    """Whether the caller is cleaning up for a `with` block that has failed, such as a wrapper's."""
    error = sys.exc_info()[1]
    if not is_failure(error) or id(error) == born_in:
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
    error = sys._current_exceptions().get(drop.thread)
    error = error[1] if isinstance(error, tuple) else error
    # It may have lost the processor in the finalizer itself, where no exception shows.
    frame = sys._current_frames().get(drop.thread)
    is_dropping = frame and frame.f_globals.get("__package__") == __package__ and frame.f_code.co_name != "_wait"
    is_calm = not is_dropping and (error is None or id(error) == drop.born_in)
    return is_calm and not _is_collecting() and not (drop.is_main and has_main_raised())


def has_main_raised():
    """Whether an exception, which may be a `SystemExit`, has ended the main thread's program."""
    if _main_frame is None or hasattr(sys, "ps1") or _main_frame is _outermost_frame():
        return False
    return not dis.opname[_instruction(_main_frame)].startswith("RETURN_")


def has_crashed():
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

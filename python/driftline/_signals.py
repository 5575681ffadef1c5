"""Keeps the program's signal handlers from running just as a read returns.

Python 3.10 runs handlers after every call, and later versions after one through C or with `*arguments`.
The result is in nobody's hands then, and a handler's exception would take it along. So every handler is
wrapped, and one that is due at such a place runs at the interpreter's next check, as it would have if its
signal had come a moment later. The module `signal` goes on showing the program its own handlers.
"""

import _signal
import os
import time
from sys import _getframe, is_finalizing
from threading import get_ident, main_thread

from . import _pump

#: C code that has called a read may go on to wait for something else, and the interpreter makes no check
#: meanwhile. So a signal whose handler has not run after this long is sent again.
_PATIENCE_SECONDS = 0.05
#: Room for the C library's `struct sigaction`.
_ACTION_BYTES = 512
#: A text file calls into these modules between its read and its return.
_DECODERS = "codecs", "encodings"

_get_handler, _set_handler = _signal.getsignal, _signal.signal
#: The instructions that have ever called for a read, directly or from within the library.
_sites = set()
#: The handlers that have yet to run, by their signal, each with the instruction at which that came.
_due = {}
#: The calls that were in progress when those were put off. Each may return the read's result in turn.
_callers = set()


def guard_return():
    """For a function that is about to take something and return it."""
    if get_ident() != main_thread().ident:
        return
    wrap_handlers()
    frame = _getframe(1)
    while frame := frame.f_back:
        _sites.add(_site(frame))
        if not _is_ours(frame):
            break


def wrap_handlers():
    """Only the main thread can."""
    global _has_unwrapped
    if not _has_unwrapped or get_ident() != main_thread().ident:
        return
    _signal.getsignal = lambda number: _unwrapped(_get_handler(number))
    _signal.signal = lambda number, it: _unwrapped(_set_handler(number, _Wrapper(it) if callable(it) else it))
    for number in range(1, _signal.NSIG):
        if callable(handler := _get_handler(number)) and not isinstance(handler, _Wrapper):
            # To set a handler also undoes `siginterrupt`, and whatever C code has put in front of Python's own.
            action = ctypes.create_string_buffer(_ACTION_BYTES)
            _c.sigaction(number, None, action)
            try:
                _set_handler(number, _Wrapper(handler))
            except ValueError:
                break  # This interpreter runs no handlers.
            finally:
                _c.sigaction(number, action, None)
    _has_unwrapped = False


class _Wrapper:
    def __init__(self, handler):
        self.handler = handler

    def __call__(self, number, frame):
        site = frame and _site(frame)
        # The interpreter checks once at an instruction. A second time, C code has been interrupted in a wait.
        is_overdue = _due.get(number) == (self.handler, site) and _interrupted(frame) is frame
        _due[number] = self.handler, site
        _run_due(_interrupted(frame), is_overdue)


class _Pending:
    """The interpreter's pending calls are C functions, so this one is made by way of `PyObject_IsTrue`.

    To raise the signal again instead would tell the descriptor of `set_wakeup_fd`, and so asyncio, twice.
    """

    def __bool__(self):
        _run_due(_interrupted(_getframe().f_back), False)
        return False


def _run_due(frame, is_overdue):
    try:
        if _due and not is_overdue and _is_returning(frame):
            return _put_off(frame)
        _callers.clear()
        for number in sorted(_due):
            if number in _due: handler = _due[number][0]; del _due[number]; handler(number, frame)  # fmt: skip
    finally:
        if _due:
            # No check follows an unpacking. After one within a pending call, Python 3.13 would overlook the new one.
            [*map(_c.Py_AddPendingCall, [_c.PyObject_IsTrue], [_PENDING])]


def _interrupted(frame):
    """Where the program stands, even if this signal has cut into the handling of another."""
    found = frame
    while frame and _is_ours(frame):
        if frame.f_code in (_Wrapper.__call__.__code__, _Pending.__bool__.__code__):
            found = frame.f_back
        frame = frame.f_back
    return found


def _is_returning(frame):
    while frame and str(frame.f_globals.get("__name__")).partition(".")[0] in _DECODERS:
        frame = frame.f_back
    return frame and not is_finalizing() and (_site(frame) in _sites or _site(frame) in _callers)


def _put_off(frame):
    if not _callers:
        while frame:
            _callers.add(_site(frame))
            frame = frame.f_back
        _pump.current().post(_be_patient)


def _be_patient():
    _pump.current().set_timer(_send_again, time.monotonic() + _PATIENCE_SECONDS)


def _send_again():
    thread = main_thread().ident
    for number in list(_due):
        # No other thread runs within this line, so the program cannot have taken its handler away.
        if number in _due: _signal.pthread_kill(thread, number)  # fmt: skip
        _be_patient()


def _site(frame):
    return id(frame.f_code), frame.f_lasti


def _is_ours(frame):
    return frame.f_globals.get("__package__") == __package__


def _unwrapped(handler):
    return handler.handler if isinstance(handler, _Wrapper) else handler


def _in_child():
    for it in _sites, _due, _callers:
        it.clear()


try:
    import ctypes

    _c, _PENDING = ctypes.PyDLL(None), ctypes.py_object(_Pending())
    _has_unwrapped = all(hasattr(_c, it) for it in ("Py_AddPendingCall", "PyObject_IsTrue", "sigaction"))
except (ImportError, OSError):
    _has_unwrapped = False
os.register_at_fork(after_in_child=_in_child)

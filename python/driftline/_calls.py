"""How the calls have ended that were in progress when a stream was last written.

An exception that the program keeps holds on to the frames that it has ended, and they to their streams.
When it is let go, those are dropped at a place like any other. So each frame that writes is marked. To
keep the frame itself would keep all its objects alive, and Python shows a finalizer no frame that is being
freed. But its memory still says where it stopped. That is read through the kernel, so a frame that has
gone does no harm, and what it means is learnt from a frame of our own.
"""

import dis
import os
import struct
import sys
import types
from sys import _getframe

_WORD = struct.Struct("P")
#: Python 3.10 counts a frame's instructions. Later versions point at them, behind the head of its code.
_IS_COUNTED = sys.version_info < (3, 11)
_POSITION = struct.Struct("i") if _IS_COUNTED else _WORD
_FRAME_BYTES = types.FrameType.__basicsize__


class Call:
    """A frame's mark, which it has as its trace function. That is not called unless the thread is traced."""

    __slots__ = "address", "code", "module", "caller"

    def __init__(self, frame, caller):
        self.address, self.code, self.caller = id(frame), frame.f_code, caller
        self.module = frame.f_globals.get("__name__")

    def __call__(self, _frame, _event, _argument):
        return None


def in_hand():
    """The program's innermost call. Frames that a debugger or the like traces cannot be marked."""
    frame, unmarked = _getframe(1), []
    while frame and not isinstance(frame.f_trace, Call):
        if frame.f_trace is None and frame.f_globals.get("__package__") != __package__:
            unmarked.append(frame)
        frame = frame.f_back
    call = frame and frame.f_trace
    for frame in reversed(unmarked if _layout else []):
        call = frame.f_trace = Call(frame, call)
    return call


def catcher(call, is_collecting):
    """The call that caught an exception, if that had ended `call` or a caller of it which is being freed now."""
    running = set()
    for frame in sys._current_frames().values():
        while frame:
            running.add(id(frame))
            frame = frame.f_back
    is_freed = False
    while call:
        references, has_failed = (None, False) if call.address in running else _state(call)
        if is_freed and not has_failed:
            return call
        is_freed |= has_failed and (is_collecting or references == 0)
        call = call.caller
    return None


def has_raised(code, offset):
    """Whether a frame that is not running, and has stopped at that instruction, was ended by an exception."""
    names = [dis.opname[it] for it in code.co_code[offset : offset + 4 : 2]] if offset >= 0 else []
    # A coroutine of Python 3.10 waits one instruction before its `YIELD_FROM`, and one of 3.13 one after its yield.
    return bool(names) and not names[0].startswith(("RETURN_", "YIELD_", "RESUME")) and "YIELD_FROM" not in names


def _state(call):
    """How many references its frame has, and whether an exception has ended that."""
    memory = _memory(call.address)
    mark_at, position_at, inner = _layout
    if not memory or _WORD.unpack_from(memory, mark_at)[0] != id(call):
        return None, False
    # Since Python 3.11 a frame's data is elsewhere until it has ended.
    if any(_WORD.unpack_from(memory, at)[0] != call.address + to for at, to in inner):
        return None, False
    position = _POSITION.unpack_from(memory, position_at)[0] - _position(call.code, 0)
    return _WORD.unpack_from(memory)[0], has_raised(call.code, 2 * position if _IS_COUNTED else position)


def _position(code, offset):
    return offset // 2 if _IS_COUNTED else id(code) + types.CodeType.__basicsize__ + offset


def _memory(address):
    try:
        descriptor = os.open("/proc/self/mem", os.O_RDONLY)
        try:
            memory = os.pread(descriptor, _FRAME_BYTES, address)
        finally:
            os.close(descriptor)
    except OSError:
        return None
    return memory if len(memory) == _FRAME_BYTES else None


def _learn_layout():
    """Where a frame that has ended has its mark, its position, and any pointer into itself. `None` if unknown."""
    names = {"_getframe": _getframe}
    # It is long enough for its position not to be taken for another number.
    exec("def sample():\n" + " it = _getframe\n" * 111 + " return it()", names)
    frame = names["sample"]()
    frame.f_trace = mark = Call(frame, None)
    memory = _memory(id(frame)) or b""
    mark_at = memory.find(_WORD.pack(id(mark)))
    position_at = memory.find(_POSITION.pack(_position(frame.f_code, frame.f_lasti)))
    if min(mark_at, position_at) < 0 or _WORD.unpack_from(memory)[0] != sys.getrefcount(frame) - 1:
        return None
    words = enumerate(word - id(frame) for (word,) in _WORD.iter_unpack(memory[:mark_at]))
    return mark_at, position_at, [(at * _WORD.size, to) for at, to in words if 0 < to < _FRAME_BYTES]


_layout = _learn_layout()

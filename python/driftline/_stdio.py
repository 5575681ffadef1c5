"""A movable program's standard input and output, which a move leaves behind.

The copy on the target has no input, and writes to its node's log. So a program that uses them stays.
"""

import contextlib
import fcntl
import os
import socket
import stat
import struct
import sys
import termios
from typing import Any

from . import _epilogue

_READS = "it has input on its stdin, which cannot move; read from a stream, or start it with </dev/null"
_WRITES = (
    "its steps write to its stdout, a pipe or a file that cannot move; "
    "write to a stream or open the file, and print logs to stderr"
)
_IN_MODIFY = 2
#: What the library writes to wake its thread.
_WAKE_UP_BYTES = 8


class _Output:
    """Finds the writes that do not go through `sys.stdout`, such as those of `os.write` or of a child.

    Nothing tells who has written to a descriptor, and other processes may share this one. So it counts as used once
    the file has been written to within a stretch in which this process, or a child that it has reaped, made a write.
    """

    def __init__(self, libc: Any) -> None:
        self._counters = os.open("/proc/self/io", os.O_RDONLY)
        self._changes = libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        #: If the user has no instance left, every write of its own counts.
        self._is_watched = libc.inotify_add_watch(self._changes, b"/proc/self/fd/1", _IN_MODIFY) >= 0
        self._own_writes = self._count_own_writes()

    def was_written(self) -> bool:
        """Since the last call."""
        is_changed = not self._is_watched
        with contextlib.suppress(BlockingIOError):
            is_changed = is_changed or bool(os.read(self._changes, 64))
        before, self._own_writes = self._own_writes, self._count_own_writes()
        return is_changed and before != self._own_writes

    def _count_own_writes(self) -> int:
        words = os.pread(self._counters, 256, 0).split()
        return int(words[words.index(b"wchar:") + 1]) - _WAKE_UP_BYTES * int(words[words.index(b"syscw:") + 1])


class Stdio:
    _output: _Output | None = None

    def __init__(self) -> None:
        self._has_had_input = self._is_watching = False
        self._used: set[str] = set()

    def before_step(self) -> None:
        """What the program has read or printed as it started is over and done with."""
        self._has_had_input = self._has_had_input or _has_bytes()
        if not self._is_watching:
            self._is_watching = True
            self._watch(sys.__stdin__, "readinto")
            self._watch(sys.__stdout__, "write")
            with contextlib.suppress(OSError, ValueError):
                self._output = _Output(libc) if _is_output_kept() and (libc := _epilogue.find_libc()) else None
        self.end_stretch()

    def end_stretch(self) -> None:
        """Due after each wait, so that other processes' writes in it are not taken for the program's."""
        with contextlib.suppress(OSError):
            if self._output and "write" not in self._used and self._output.was_written():
                self._used.add("write")

    def obstacle(self) -> str | None:
        """Why it has to stay. Its files must have been flushed."""
        if has_input() and (self._has_had_input or "readinto" in self._used or _has_bytes()):
            return _READS
        self.end_stretch()
        return _WRITES if "write" in self._used and _is_output_kept() else None

    def _watch(self, text: Any, method: str) -> None:
        """Notes the calls by which bytes pass between a standard file and the kernel."""
        with contextlib.suppress(AttributeError, OSError, ValueError):
            text.flush()
            # Under `python -u` the output has no buffer.
            raw = getattr(text.buffer, "raw", text.buffer)
            transfer = getattr(raw, method)

            def noting(buffer: Any) -> int | None:
                count: int | None = transfer(buffer)
                if count:
                    self._used.add(method)
                return count

            setattr(raw, method, noting)


def has_input() -> bool:
    """Whether a read of stdin could give anything but the end."""
    try:
        return not os.path.samestat(os.fstat(0), os.stat(os.devnull))
    except OSError:
        return False


def sever_input() -> None:
    """A read fails from now on, and so is not taken for the end of the input that was left behind."""
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as unconnected:
        unconnected.setblocking(True)
        os.dup2(unconnected.fileno(), 0)


def _has_bytes() -> bool:
    """What is typed at a terminal may be meant for the shell."""
    with contextlib.suppress(OSError):
        return not os.isatty(0) and fcntl.ioctl(0, termios.FIONREAD, bytes(4)) != struct.pack("i", 0)
    return False


def _is_output_kept() -> bool:
    """What goes to the same place as stderr is a log, and goes on in the node's."""
    with contextlib.suppress(OSError):
        output = os.fstat(1)
        return not stat.S_ISCHR(output.st_mode) and not os.path.samestat(output, os.fstat(2))
    return False

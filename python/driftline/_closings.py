"""Streams that other code than the library's closes: detached descriptors, and asyncio's transports.

The kernel shows a hang-up in the same way whatever has caused it. So the standard library is made to tell.
"""

import contextlib
import os
import socket
import sys
import time
import weakref
from typing import Any

from . import _endings

#: By the device and the inode of the descriptor.
_detached: "weakref.WeakValueDictionary[tuple[int, int], Detached]" = weakref.WeakValueDictionary()


class Detached:
    """A descriptor that the program has taken out of its stream, as `ssl` does.

    A socket's `close` is judged as a stream's is. Any other hang-up may be an exception's doing, so it is judged
    a moment later, when that would have shown.
    """

    def __init__(self, descriptor: int) -> None:
        #: The number that the program is given.
        self.descriptor = descriptor
        self._detachment, self._born_in = _endings.Detachment(), _endings.handled()
        self._work = _endings.work_in_hand()
        self._is_closed = self._is_lost = False
        #: A `SystemExit` of the main thread's could have closed it, and then only the status tells how it has fared.
        self._awaits_status = self._detachment.is_main
        self._hung_up_at: float | None = None
        _detached[_inode(descriptor)] = self
        _watch_sockets()

    def on_close(self) -> None:
        """On the thread that is about to close it."""
        self._is_lost |= _endings.is_leaving_a_with(self._born_in)
        self._is_closed |= not _endings.is_finalizing()

    def has_failed(self, is_leaving: bool) -> bool | None:
        """For the pump, once it has hung up. `None` until that is known. At the exit, the status tells the rest."""
        if self._is_lost or self._is_closed:
            return self._is_lost
        if self._work.has_failed or is_leaving:
            return bool(self._work.has_failed)
        self._hung_up_at = self._hung_up_at or time.monotonic()
        if time.monotonic() < self._hung_up_at + _endings.DROP_SECONDS:
            return None
        is_in_progress = self._detachment.is_in_progress()
        if (has_failed := self._detachment.has_failed()) is not False:
            return has_failed
        return None if is_in_progress or (self._awaits_status and _endings.has_main_raised()) else False

    def on_main_raised(self) -> None:
        self._awaits_status &= not self._is_open()

    def on_success(self) -> None:
        if not self._is_closed and not self._is_open():
            self._is_lost |= self._work.has_failed or self._detachment.has_failed() is not False
            self._is_closed = True

    def _is_open(self) -> bool:
        with contextlib.suppress(OSError):
            return _detached.get(_inode(self.descriptor)) is self
        return False


def on_main_raised() -> None:
    """Other threads may put the exit off for ever, so what is still open at the main thread's end does not wait for it."""
    if _endings.has_left_a_thread():
        for it in list(_detached.values()):
            it.on_main_raised()


def on_success() -> None:
    """The process has done its work, and may end before a hang-up has been judged."""
    for it in list(_detached.values()):
        it.on_success()


def _inode(descriptor: int) -> tuple[int, int]:
    found = os.fstat(descriptor)
    return found.st_dev, found.st_ino


def _watch_sockets() -> None:
    earlier: Any = socket.socket.close

    def close(closed: socket.socket) -> None:
        if not is_finalizing() and _detached and not is_pump():
            with contextlib.suppress(OSError):
                if detached := _detached.get(_inode(closed.fileno())):
                    detached.on_close()
        earlier(closed)

    is_finalizing, is_pump = sys.is_finalizing, _endings.is_in_the_pump
    if getattr(earlier, "__code__", None) is not close.__code__:
        socket.socket.close = close  # type: ignore[method-assign, assignment]


def watch_transports() -> None:
    """A transport that is aborted, or whose protocol fails, throws its unsent bytes away and closes as any other."""
    if not (events := sys.modules.get("asyncio.selector_events")):
        return
    earlier = events._SelectorTransport._force_close

    def force_close(transport: Any, error: BaseException | None) -> None:
        if not transport._conn_lost and (spoil := getattr(transport._sock, "_spoil", None)):
            spoil()
        earlier(transport, error)

    if getattr(earlier, "__code__", None) is not force_close.__code__:
        events._SelectorTransport._force_close = force_close

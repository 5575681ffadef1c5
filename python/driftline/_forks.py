"""Streams that were left to a forked child, which cannot use them. Their peers must not take the silence for an answer."""

import mmap
import os

#: Descriptors are numbered in turn, so two that share a mark are opened this far apart.
_MARKS = 1 << 16

#: How often this process has forked.
count = 0


class Attempts:
    """The descriptors on which a child's call has failed, in memory that all forks share."""

    def __init__(self) -> None:
        self._marks = mmap.mmap(-1, _MARKS)

    def note(self, descriptor: int) -> None:
        self._marks[descriptor % _MARKS] = 1

    def take(self, descriptor: int) -> bool:
        if is_marked := bool(self._marks[descriptor % _MARKS]):
            self._marks[descriptor % _MARKS] = 0
        return is_marked


def _on_fork() -> None:
    global count
    count += 1


os.register_at_fork(before=_on_fork)

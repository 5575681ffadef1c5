"""Openings of FIFOs, whose callers may be interrupted.

The other end may have met such an opening already, and to close it would end that one's stream cleanly. So the
next opening of that name takes it over, and it is lost if none comes.
"""

import dataclasses
import functools
from typing import Any

from ._wire import Kind, Reply

#: The other end would otherwise wait for ever for a program that has given up.
_KEPT_MICROS = 3_000_000


@dataclasses.dataclass(eq=False)
class Opening:
    #: The call's numbers, which say what end it opens, and the name.
    fifo: tuple[tuple[int, ...], bytes]
    job: Any = None
    reply: Reply | None = None
    #: Only the alarm of the latest counts.
    interruptions: int = 0
    #: The program had another such end when it was interrupted, so nobody sees a close of this one.
    is_spare: bool = False


class Openings:
    def __init__(self, books: Any) -> None:
        self._books = books
        self._kept: list[Opening] = []

    def begin(self, job: Any, numbers: tuple[int, ...], name: bytes) -> Opening:
        opening = next((it for it in self._kept if it.fifo == (numbers, name)), None)
        if opening:
            self._kept.remove(opening)
        else:
            opening = Opening((numbers, name))
            self._books.make(Kind.OPEN_FIFO, numbers, name, functools.partial(self._on_answer, opening))
        opening.job = job
        self._review(opening)
        return opening

    def keep(self, opening: Opening) -> None:
        opening.job = None
        opening.interruptions += 1
        own = opening.reply.opened if opening.reply else ()
        others = [lane for descriptor, lane in self._books.lanes.items() if descriptor not in own]
        opening.is_spare = any(it.fifo == opening.fifo and not it.is_ending for it in others)
        self._kept.append(opening)
        then = functools.partial(self._on_alarm, opening, opening.interruptions)
        self._books.make(Kind.WAIT, (_KEPT_MICROS,), then=then)
        self._review(opening)

    def give_all_up(self) -> None:
        while self._kept:
            self._review(self._kept.pop())

    def _on_alarm(self, opening: Opening, interruptions: int, _: Reply) -> None:
        if opening in self._kept and opening.interruptions == interruptions:
            self._kept.remove(opening)
            self._review(opening)

    def _on_answer(self, opening: Opening, reply: Reply) -> None:
        opening.reply = reply
        self._review(opening)

    def _review(self, opening: Opening) -> None:
        if not opening.reply:
            return
        lane = None if opening.reply.cause else self._books.lane(opening.reply.numbers[0])
        if lane:
            lane.fifo = opening.job and opening.fifo
        if opening.job:
            opening.job.finish(opening.reply)
        elif not lane or opening.is_spare:
            self._kept = [it for it in self._kept if it is not opening]
            self._books.discard(opening.reply)
        elif opening not in self._kept:
            self._books.discard(opening.reply, is_lost=True)

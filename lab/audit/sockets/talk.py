"""The two sides of a conversation on a plain socket. Each records what it sent, what it heard and how that ended.

The caller sends numbered cells in bursts, and shuts its socket down right after the last. The answerer sends a cell
of its own for each. At the end it adds `FAREWELL` more, and closes while those are still on their way.
"""

import contextlib
import errno
import random
import select
import socket
import struct
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from ..cells import parse, payload
from ..record import Record

Address = str | tuple[str, int]

SIDES = CALLER, ANSWERER = 0, 1
FAREWELL = 8192
#: Longer than any fault, so that only a hang reaches it.
PATIENCE = 30
#: How many seconds a conversation lasts at most, and the longest rest between its bursts.
_HABITS = {"brief": (0.2, 0.1), "busy": (12, 0.1), "idle": (12, 100)}
_BURSTS = [1, 1, 60, 60, 2000, 20_000]
#: All that one side sends counts as one write of this many cells.
_ENDLESS = 1 << 31


def now() -> float:
    """The record's clock. A program's own stands still while it is moved, by the offset of its time namespace."""
    offsets = Path("/proc/self/timens_offsets")
    while True:
        before, own = offsets.read_text(), time.monotonic()
        if offsets.read_text() == before:
            _, seconds, nanoseconds = before.split()[:3]
            return own - int(seconds) - int(nanoseconds) / 1e9


class _Side:
    def __init__(self, record: Record, party: str, connection: socket.socket, side: int) -> None:
        self._record, self._connection, self._side = record, connection, side
        self._id, self._rest, self._unsent = random.getrandbits(60), b"", b""
        self.lane: int | None = None
        self.sent = self.heard = 0
        self.has_ended = False
        self._runs: list[list[int]] | None = []
        self._waits: list[tuple[float, float]] = []
        self.note(party=party, side=side, began=now())

    def note(self, **fields: object) -> None:
        self._record.add("talk", t=now(), id=self._id, **fields)

    @contextlib.contextmanager
    def recorded(self) -> Iterator[None]:
        outcome = "END"
        try:
            yield
        except OSError as error:
            outcome = errno.errorcode[error.errno or errno.ETIMEDOUT]
            # A clean close would be the audit's own lie to the other side.
            self._connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.note(ended=now(), outcome=outcome, sent=self.sent, runs=self._runs, waits=self._waits)
        self._connection.close()

    @contextlib.contextmanager
    def timed(self) -> Iterator[None]:
        began = now()
        try:
            yield
        finally:
            if now() > began + 1:
                self._waits.append((began, now()))

    def queue(self, count: int) -> None:
        self._unsent += payload(self.lane, self._side, _ENDLESS, self.sent, count)
        self.sent += count

    def flush(self) -> None:
        while self._unsent:
            self.await_progress()

    def await_progress(self) -> None:
        if not self.step(PATIENCE):
            raise TimeoutError

    def step(self, seconds: float) -> bool:
        """Sends or receives what it can, and says whether there was anything in that time."""
        one = [self._connection]
        readable, writable, _ = select.select(
            [] if self.has_ended else one, one if self._unsent else [], [], seconds
        )
        if readable:
            self._hear(self._connection.recv(1 << 16))
        if writable:
            with contextlib.suppress(BlockingIOError):
                self._unsent = self._unsent[self._connection.send(self._unsent, socket.MSG_DONTWAIT) :]
        return bool(readable or writable)

    def _hear(self, data: bytes) -> None:
        self.has_ended = not data
        runs, self._rest = parse(self._rest + data)
        if runs is None or self._runs is None:
            self._runs = None
            raise OSError(errno.EBADMSG, "these are no cells")
        for lane, side, first, count in runs:
            if self.lane is None:
                self.lane = lane
                self.note(lane=lane)
            if self._runs == [[lane, side, 0, first]]:
                self._runs[0][3] += count
            else:
                self._runs.append([lane, side, first, count])
            self.heard += count
        # It stops at the first wrong cell, so that the record has that even if the program is lost later.
        if len(self._runs) > 1:
            raise OSError(errno.EBADMSG, "a cell is out of place")


def answer(record: Record, party: str, connection: socket.socket) -> None:
    it = _Side(record, party, connection, ANSWERER)
    with it.recorded():
        while not it.has_ended:
            it.await_progress()
            if it.heard > it.sent:
                it.queue(it.heard - it.sent)
        it.note(heard_end=now())
        if it.lane is not None:
            it.queue(FAREWELL)
            it.flush()
        it.note(closed=now(), sent=it.sent)


def call(record: Record, party: str, address: Address, habit: str) -> None:
    connection = socket.socket(socket.AF_UNIX if isinstance(address, str) else socket.AF_INET)
    it, (length, rest) = _Side(record, party, connection, CALLER), _HABITS[habit]
    it.lane, until = random.getrandbits(32), now() + length
    it.note(lane=it.lane, habit=habit)
    is_over = lambda: now() > until or record.flag("stop")
    with it.recorded():
        with it.timed():
            connection.connect(address)
        it.note(connected=now())
        while not is_over() and not it.has_ended:
            it.queue(random.choice(_BURSTS))
            with it.timed():
                while it.heard < it.sent and not it.has_ended:
                    it.await_progress()
            rested = now() + random.uniform(rest / 2, rest)
            while now() < rested and not is_over() and not it.has_ended:
                it.step(0.05)
        if not it.has_ended:
            it.queue(random.choice(_BURSTS))
            with it.timed():
                it.flush()
                it.note(closed=now(), sent=it.sent)
                connection.shutdown(socket.SHUT_WR)
                while not it.has_ended:
                    it.await_progress()
        it.note(heard_end=now())


def keep_calling(record: Record, party: str, address: Address) -> None:
    """Has one conversation of each habit going until the round stops."""

    def repeat(habit: str) -> None:
        while not record.flag("stop"):
            call(record, party, address, habit)
            time.sleep(0.1)

    threads = [threading.Thread(target=repeat, args=[habit], daemon=True) for habit in _HABITS]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def keep_answering(record: Record, party: str, listener: socket.socket, until_flag: str) -> None:
    listener.settimeout(0.3)
    while not record.flag(until_flag):
        with contextlib.suppress(TimeoutError, ConnectionAbortedError):
            threading.Thread(target=answer, args=[record, party, listener.accept()[0]], daemon=True).start()
    listener.close()


def listen(address: Address) -> socket.socket:
    return socket.create_server(
        address, family=socket.AF_UNIX if isinstance(address, str) else socket.AF_INET
    )

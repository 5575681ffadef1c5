"""A source, relay or sink of `driftline bench`, on the Python client library. `real.rs` is its twin.

Each step makes one call. What follows that call runs exactly once, wherever the process moves, so
it records the result and the next call. Events are lines of JSON, which `python.rs` turns into a history.
"""

import collections
import hashlib
import json
import math
import os
import sys
import time
import zlib

import driftline
from driftline import Cause

SPEC = json.loads(sys.argv[1])
NODE = os.path.basename(os.environ["DRIFTLINE_SOCKET"]).split(".")[0]
LOG = os.open(f"{SPEC['logs']}/{NODE}-{os.getpid()}-{time.monotonic_ns()}", os.O_WRONLY | os.O_CREAT)
WORD = (1 << 64) - 1
HEADER_BYTES, LENGTH_BITS = 8, 22
FAILURES = {
    Cause.BROKEN_PIPE: "BrokenPipe",
    Cause.LOST: "Lost",
    Cause.DISCONNECTED: "Lost",
    Cause.UNKNOWN: "Unknown",
    Cause.WRITER_LOST: "WriterLost",
    Cause.OVERLOADED: "Overloaded",
}


def record(kind, **fields):
    os.write(LOG, json.dumps((time.monotonic_ns(), {kind: fields})).encode() + b"\n")


def scramble(number):
    """The history's permutation, from which it makes its names for processes."""
    for factor in (0x9E3779B97F4A7C15, 0xD6E8FEB86659FD93):
        number = number * factor & WORD
        number ^= number >> 32
    return number


def contents(id, length):
    """A header that names the record, and then noise. The Rust processes' records would be too slow here."""
    header = (id << LENGTH_BITS | length - 1).to_bytes(HEADER_BYTES, "little")
    return header + hashlib.shake_128(header).digest(length - HEADER_BYTES)


class Stage(driftline.Movable):
    def __init__(self, node):
        birth, serial = node.process.split("-")
        birth = int(birth, 16)
        self.id = (scramble(birth) if birth >> 32 else birth << 32) + int(serial) & WORD
        self.streams = node.inherited()
        self.ballast = os.urandom(SPEC["state_bytes"])
        self.checksum = zlib.crc32(self.ballast)
        self.draws, self.records_made, self.calls_made = SPEC["seed"], 0, 0
        #: For a source, once the run has begun: when its next record is due, and when its load stops.
        self.due = self.end = None
        #: The record being read with its bytes that are still to come, or else the start of a header.
        self.current, self.expected, self.partial = None, b"", b""
        self.queue = collections.deque()
        self.over = False
        self.next = ("begin", None)

    @classmethod
    def restore(cls, saved):
        stage = super().restore(saved)
        if zlib.crc32(stage.ballast) != stage.checksum:
            raise ValueError("the state is not what was sent")
        return stage

    def step(self, node):
        what, argument = self.next
        try:
            if what == "begin":
                record("Label", process=self.id, label=SPEC["label"])
            elif what == "sleep":
                node.sleep(argument / 1e9)
            elif what == "read":
                data = self.streams[0].recv(SPEC["read_max"])
                self.over = not data
                self.returned(Ok={"Data": self.parse(data)} if data else "End")
            elif what == "write":
                self.streams[-1].send(contents(*argument))
                self.returned(Ok={"Saved": {"redirects": 0}})
            else:
                node.close()
                self.returned(Ok="Done")
        except OSError as error:
            if what not in ("read", "write", "exit"):
                raise
            # End-of-stream must follow a lost writer, and the history should show that it does.
            self.over = error.cause != Cause.WRITER_LOST
            self.returned(Err=FAILURES.get(error.cause, "Invalid"))
        if what == "exit":
            os._exit(0)
        self.next = self.choose()

    def returned(self, **result):
        record("Return", process=self.id, call=self.calls_made, result=result)

    def parse(self, data):
        """Verifies and names every byte. Damaged ones get the name of a record that nobody wrote."""
        pieces, rest = [], self.partial + data
        while len(rest) >= (1 if self.expected else HEADER_BYTES):
            if not self.expected:
                id, last = divmod(int.from_bytes(rest[:HEADER_BYTES], "little"), 1 << LENGTH_BITS)
                self.current = id, max(last + 1, HEADER_BYTES)
                self.expected = contents(*self.current)
            left = len(self.expected)
            part, rest = rest[:left], rest[left:]
            id = self.current[0] if self.expected.startswith(part) else WORD
            pieces.append({"record": id, "left": left, "len": len(part)})
            self.expected = self.expected[len(part) :]
            if not self.expected and len(self.streams) > 1:
                self.queue.append((self.current, time.monotonic_ns()))
        self.partial = rest
        return {"len": len(data), "pieces": pieces, "passed": []}

    def choose(self):
        """Decides on the next step, and records the call that it will make."""
        if SPEC["is_source"] and not self.over and (span := self.await_arrival()):
            return "sleep", span
        if self.over:
            next, request = ("exit", None), "Exit"
        elif self.queue:
            (id, length), due = self.queue.popleft()
            write = {"to": len(self.streams) - 1, "record": {"id": id, "len": length}}
            next, request = ("write", (id, length)), {"Write": write | {"pass": [], "due": due, "tag": 0}}
        else:
            next, request = ("read", None), {"Read": {"from": 0, "max": SPEC["read_max"]}}
        self.calls_made += 1
        record("Call", process=self.id, call=self.calls_made, request=request, timeout=None)
        return next

    def await_arrival(self):
        """Queues a source's next record, if one is due. If none is, returns how long to sleep."""
        now = time.monotonic_ns()
        if self.end is None:
            if not os.path.exists(SPEC["timeline"]):
                return SPEC["timeline_poll"]
            with open(SPEC["timeline"]) as timeline:
                start, self.end, _ = json.load(timeline)
            self.due = max(start, now) + self.gap()
        if min(self.due, self.end) > now:
            return min(self.due, self.end) - now
        self.over = self.due >= self.end
        if not self.over:
            self.records_made += 1
            self.queue.append(((SPEC["first_id"] + 2 * self.records_made, self.size()), self.due))
            self.due += self.gap()
        return None

    def fraction(self):
        self.draws += 1
        return (scramble(self.draws) >> 11) / (1 << 53)

    def gap(self):
        return int(-math.log(1 - self.fraction()) / SPEC["rate"] * 1e9) if SPEC["rate"] else WORD

    def size(self):
        left = self.fraction() * sum(weight for _, weight in SPEC["sizes"])
        for size, weight in SPEC["sizes"]:
            left -= weight
            if left < 0:
                break
        return size


driftline.run(Stage)

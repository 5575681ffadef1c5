"""What the kernel's scheduler says of a bench's nodes, and so of its slowest writes. `profile-bench` uses it."""

import bisect
import collections
import contextlib
import csv
import itertools
import os
import re
import subprocess
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

EVENT = re.compile(
    r"\[(\d+)\]\s+([\d.]+):\s+sched:sched_(?:waking: comm=.* pid=(\d+)"
    r"|switch: prev_comm=(.*) prev_pid=(\d+) prev_prio=\S+ prev_state=(\S).* next_pid=(\d+))"
)
# A wait for a core that is longer than this is looked into.
LONG_S = 0.002
# The node of a listener's clients.
OUTSIDE = 2**32 - 1
# Where the two ends' loops are in different states, the earlier one here counts.
STATES = ("waiting for a core", "blocked", "running", "asleep")


class Threads(NamedTuple):
    """Seconds, added up over the nodes."""

    loops_running: float
    loops_waiting: float
    heartbeats_running: float
    heartbeats_waiting: float


class Write(NamedTuple):
    group: str
    meets_move: bool
    nodes: tuple[int, int]
    due: float
    called: float
    read: float
    frozen: float


class Nodes:
    """The daemons of one bench."""

    def __init__(self, bench: int) -> None:
        self.bench = bench
        self.numbers: dict[int, int] = {}
        # A node starts its heartbeat thread when it has joined.
        self.joined: list[float] = []
        self.files: list[list[int]] = []
        self.latest: dict[int, list[int]] = {}

    def read(self) -> Threads:
        for children in Path(f"/proc/{self.bench}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                for pid in set(map(int, children.read_text().split())) - self.numbers.keys():
                    self.adopt(pid)
        sums = [0] * 4
        for index, files in enumerate(self.files):
            with contextlib.suppress(OSError):
                self.latest[index] = [int(it) for file in files for it in os.pread(file, 80, 0).split()[:2]]
        if self.latest:
            sums = [sum(column) for column in zip(*self.latest.values(), strict=True)]
        return Threads(*(it / 1e9 for it in sums))

    def adopt(self, pid: int) -> None:
        process = Path(f"/proc/{pid}")
        name = re.search(r"\0node\0--name\0n(\d+)", (process / "cmdline").read_text())
        for thread in (process / "task").iterdir() if name else ():
            if name and (thread / "comm").read_text() == "heartbeat\n":
                ticks = int((thread / "stat").read_text().rpartition(")")[2].split()[19])
                age = time.clock_gettime(time.CLOCK_BOOTTIME) - ticks / os.sysconf("SC_CLK_TCK")
                self.files.append([os.open(it / "schedstat", os.O_RDONLY) for it in (process, thread)])
                self.joined.append(time.monotonic() - age)
                self.numbers[pid] = int(name[1])


class Tracer:
    """Records every switch and wake-up, but only in windows, since that slows the machine."""

    def __init__(self, cores: str, data: Path) -> None:
        orders, self.orders = os.pipe()
        command = ["perf", "record", "--quiet", "--no-buildid", "--synth=no", "--clockid=monotonic", "--delay=-1"]
        command += [f"--control=fd:{orders}", "--event=sched:sched_switch,sched:sched_waking", "--mmap-pages=8M"]
        command += [f"--cpu={cores}", f"--output={data}"]
        self.perf = subprocess.Popen(command, pass_fds=[orders], stderr=subprocess.DEVNULL)
        os.close(orders)

    def record(self, seconds: float) -> None:
        os.write(self.orders, b"enable\n")
        time.sleep(seconds)
        os.write(self.orders, b"disable\n")

    def finish(self) -> None:
        os.write(self.orders, b"stop\n")
        self.perf.wait()
        os.close(self.orders)


class Timeline:
    """Values, each of which holds from its time until the next one's."""

    def __init__(self) -> None:
        self.times: list[float] = []
        self.values: list[str] = []

    def add(self, at: float, value: str) -> None:
        self.times.append(at)
        self.values.append(value)

    def at(self, moment: float, before: str) -> str:
        index = bisect.bisect(self.times, moment)
        return self.values[index - 1] if index else before

    def changes(self, start: float, end: float) -> list[float]:
        return self.times[bisect.bisect(self.times, start) : bisect.bisect(self.times, end)]


class Window:
    """One stretch of a trace: the states of the nodes' loops, and what ran on each core."""

    def __init__(self, loops: dict[int, int]) -> None:
        self.loops = loops
        self.states: dict[int, Timeline] = collections.defaultdict(Timeline)
        self.cores: dict[int, Timeline] = collections.defaultdict(Timeline)
        self.switched: dict[int, float] = {}
        # Each with its end and its core.
        self.waits: list[tuple[float, float, int]] = []

    def on_waking(self, at: float, thread: int) -> None:
        if thread in self.loops and (own := self.states[self.loops[thread]]).at(at, "asleep") in STATES[1::2]:
            own.add(at, "waiting for a core")

    def on_switch(self, at: float, core: int, name: str, left: int, state: str, entered: int) -> None:
        if core in self.switched:
            occupant = "loops" if left in self.loops else re.sub(r"[/\d].*", "", name) if left else "idle"
            is_long = left and at - self.switched[core] > LONG_S / 2
            self.cores[core].add(self.switched[core], occupant + (" for over 1 ms" if is_long else ""))
        self.switched[core] = at
        if left in self.loops:
            self.states[self.loops[left]].add(at, {"R": STATES[0], "D": "blocked"}.get(state, "asleep"))
        if entered in self.loops:
            own = self.states[self.loops[entered]]
            if own.values[-1:] == [STATES[0]]:
                self.waits.append((at - own.times[-1], at, core))
            own.add(at, "running")

    def span(self) -> tuple[float, float]:
        """The cores begin and end to be traced one after another."""
        return max(it.times[0] for it in self.cores.values()) + 0.02, min(self.switched.values())

    def parts(self, write: Write) -> Iterator[tuple[str, float]]:
        loops = [self.states[node] for node in write.nodes]
        edges = sorted([write.due, write.read, *(at for it in loops for at in it.changes(write.due, write.read))])
        for start, end in itertools.pairwise(edges):
            yield min((it.at(start, "asleep") for it in loops), key=STATES.index), end - start

    def occupants(self, length: float, end: float, core: int) -> Iterator[tuple[str, float]]:
        edges = [end - length, *self.cores[core].changes(end - length, end), end]
        for start, stop in itertools.pairwise(edges):
            yield self.cores[core].at(start, "unknown"), stop - start


def windows(data: Path, loops: dict[int, int], gap: float) -> Iterator[Window]:
    command = ["perf", "script", "--input", str(data), "--ns", "--fields", "trace:cpu,time,event,trace"]
    window, latest = Window(loops), 0.0
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as perf:
        for event in filter(None, map(EVENT.search, perf.stdout or ())):
            at = float(event[2])
            if at - latest > gap and window.cores:
                yield window
                window = Window(loops)
            latest = at
            if event[3]:
                window.on_waking(at, int(event[3]))
            else:
                window.on_switch(at, int(event[1]), event[4], int(event[5]), event[6], int(event[7]))
    if window.cores:
        yield window


def read_writes(path: Path) -> list[Write]:
    with path.open() as file:
        rows = list(csv.reader(file))[1:]
    return [Write(it[0], it[1] == "1", (int(it[2]), int(it[3])), *(int(at) / 1e9 for at in it[4:])) for it in rows]


def shares(parts: Iterable[tuple[object, float]], count: int = 6) -> str:
    sums: dict[object, float] = collections.defaultdict(float)
    for name, amount in parts:
        sums[name] += amount
    whole = sum(sums.values()) or 1
    return ", ".join(f"{name} {sums[name] / whole:.0%}" for name in sorted(sums, key=lambda it: -sums[it])[:count])


def quantile(ordered: list[float], share: float) -> float:
    return ordered[min(int(len(ordered) * share), len(ordered) - 1)]


def per_write(parts: Iterable[tuple[str, float]], write: Write) -> Iterator[tuple[str, float]]:
    """Each write weighs the same, or a few that waited very long would be all that shows."""
    return ((name, length / max(write.read - write.due, 1e-9)) for name, length in parts)


def print_slowest(name: str, writes: list[Write], zero: float) -> None:
    def stages(it: Write) -> Iterator[tuple[str, float]]:
        return per_write([("before the call", it.called - it.due), ("after it", it.read - it.called)], it)

    def freeze(it: Write) -> Iterator[tuple[str, float]]:
        return per_write([("an end frozen", it.frozen), ("neither", it.read - it.due - it.frozen)], it)

    print(f"slowest of {name}, {len(writes)}: {shares(part for it in writes for part in stages(it))};", end=" ")
    print(shares(part for it in writes for part in freeze(it)))
    print("  groups:", shares((it.group, 1) for it in writes))
    print("  seconds:", shares((int(it.due - zero), 1) for it in writes), end="; ")
    print("nodes:", shares(((f"n{node}", 1) for it in writes for node in it.nodes if node != OUTSIDE), 3))


def print_trace(traced: Iterable[Window], slowest: dict[str, list[Write]]) -> None:
    waits: list[float] = []
    idle: list[float] = []
    occupants: list[tuple[str, float]] = []
    parts: dict[str, list[tuple[str, float]]] = {name: [] for name in slowest}
    for window in traced:
        start, end = window.span()
        for length, at, core in (it for it in window.waits if start < it[1] < end):
            waits.append(length)
            if length > LONG_S:
                occupants += window.occupants(length, at, core)
                idle.append(sum(it.at(at - length / 2, "") == "idle" for it in window.cores.values()))
        for name, writes in slowest.items():
            for write in (it for it in writes if start < it.due and it.read < end and OUTSIDE not in it.nodes):
                parts[name] += per_write(window.parts(write), write)
    if not waits:
        return
    waits.sort()
    spread = "/".join(f"{quantile(waits, it) * 1e3:.2f}" for it in (0.5, 0.99, 0.999, 1))
    print(f"a loop's wait for a core {spread} ms, {len(idle) / len(waits):.2%} over {LONG_S * 1e3:.0f} ms")
    if idle:
        print(f"  in those its core had: {shares(occupants)}; {sum(idle) / len(idle):.1f} cores were idle")
    for name, own in parts.items():
        print(f"  the two loops of {sum(it[1] for it in own):.0f} of the slowest of {name}: {shares(own)}")

"""What actors do. A task's `run` makes one call at most, and returns the tasks that take its place."""

import os
import signal
import socket

import driftline

from .cells import CELL, parse, payload

#: Sizes of writes, in cells.
SMALL = (1, 1, 4, 16, 64, 256, 257)
MIXED = SMALL * 6 + (4096, 20_000)
LARGE = (4096, 8192)
SIZES = {"small": SMALL, "mixed": MIXED, "large": LARGE}
_READ_CELLS = (16, 300, 4096, 4096, 16_384)
_FLOOD_CELLS = (1, 20_000, 65_536, 65_536, 262_144)
_RETRYABLE = ("OVERLOADED", "TIMED_OUT")
_NO_VERDICT = "ARBITER_UNAVAILABLE"
#: The round stops two seconds after the healing, so these tries outlast the five in which service must be back.
_CUT_OFF_TRIES, _CUT_OFF_PAUSE = 6, 0.6


class Port:
    """An endpoint, with the names of its two directions in the record."""

    def __init__(self, me, endpoint, reads=None, writes=None, name=None, **traits):
        self.endpoint, self.lane = endpoint, me.new_lane()
        self.reading = self.writing = None
        self.written, self.failed = 0, False
        if reads is not None:
            self.reading = name or f"{self.lane}r"
            me.declare(self.reading, reads, writes=False, **traits)
        if writes is not None:
            self.writing = name or f"{self.lane}w"
            me.declare(self.writing, writes, writes=True, **traits)

    def write(self, me, node, sizes, passing=()):
        """One write, or several in flight at once."""
        writes = [[self.lane, self.written + at, size] for at, size in enumerate(sizes)]
        self.written += len(writes)

        def send():
            if len(writes) == 1:
                return self.endpoint.send(payload(*writes[0]), passing=passing)
            for write in writes:
                self.endpoint.write_ahead(payload(*write))
            self.endpoint.flush()

        return me.call(node, "write", self.writing, send, writes=writes)[0]


class Nap:
    """Once, or until the actor is in the state `until`."""

    def __init__(self, seconds=0.25, until=None):
        self.seconds, self.until = seconds, until

    def run(self, me, node):
        me.call(node, "sleep", None, lambda: node.sleep(self.seconds))
        return [self] if self.until and not getattr(me, self.until) else []


class Write:
    """Writes `count` times, or until the round stops. After an error it tries once more."""

    def __init__(self, port, count=None, sizes="mixed", pace=0.03):
        self.port, self.count, self.sizes, self.pace = port, count, sizes, pace

    def run(self, me, node):
        if self.count == 0 or (self.count is None and me.stopping):
            return []
        dice = me.dice()
        flight = 1 if self.count or dice.random() < 0.8 else 4
        outcome = self.port.write(me, node, dice.choices(SIZES[self.sizes], k=flight))
        if outcome == _NO_VERDICT:
            return [Nap(), self]
        if outcome != "OK" and outcome not in _RETRYABLE:
            failed_before, self.port.failed = self.port.failed, True
            return [] if failed_before else [Nap(0.1), Write(self.port, 1, "small")]
        self.count = self.count and self.count - 1
        return [Nap(dice.uniform(0, 2 * self.pace)), self] if self.pace else [self]


class Flood:
    """Writes to each pipe in turn and waits for none of them long, so that many writes are refused."""

    def __init__(self, ports):
        self.ports = ports

    def run(self, me, node):
        if me.ebbing or not self.ports:
            return []
        port = self.ports.pop(0)
        port.endpoint.settimeout(0.02)
        outcome = port.write(me, node, [me.dice().choice(_FLOOD_CELLS)])
        port.failed = outcome not in ("OK", *_RETRYABLE)
        self.ports += [] if port.failed else [port]
        return [self]


class Read:
    """Reads `count` times, or to the end and once more. If that is refused as cut off, it reads on after the healing."""

    def __init__(self, port, count=None, pace=0.0):
        self.port, self.count, self.pace = port, count, pace
        self.rest, self.endings = b"", 0

    def run(self, me, node):
        dice = me.dice()
        cells = dice.choice(_READ_CELLS)
        receive = lambda: self.receive(cells * CELL)
        outcome, got = me.call(node, "read", self.port.reading, receive, self.describe, cells=cells)
        if outcome in ("TIMED_OUT", _NO_VERDICT):
            return [Nap(), self] if outcome == _NO_VERDICT else [self]
        self.port.failed |= outcome not in ("OK", "END")
        if outcome != "OK":
            self.endings += outcome != "WRITER_LOST"
            if outcome == "CUT_OFF" and self.count is None and 2 <= self.endings < 2 + _CUT_OFF_TRIES:
                return [Nap(_CUT_OFF_PAUSE, until="stopping"), self]
            return [self] if self.endings < 2 and self.count is None else []
        self.count = self.count and self.count - 1
        then = self.got(me, self.runs, got[1])
        if self.pace and not me.stopping:
            then.append(Nap(dice.uniform(0, 2 * self.pace)))
        return then + ([] if self.count == 0 else [self])

    def receive(self, size):
        return self.port.endpoint.receive(size)

    def describe(self, got):
        if got is None:
            return {"outcome": "END"}
        self.runs, self.rest = parse(self.rest + got[0])
        return {"runs": self.runs, "passed": len(got[1])}

    def got(self, me, runs, passed):
        return []


class Poll(Read):
    """Gives each read up after a moment, and asks again."""

    def run(self, me, node):
        self.port.endpoint.settimeout(0.05)
        return super().run(me, node)


class Interrupted(Read):
    """A timer's signal raises an exception somewhere in the library, and it asks again."""

    def receive(self, size):
        def interrupt(_, frame):
            # A step that is run again on a move's target must first get back to its call.
            if self.port.endpoint._session._link._is_arriving:
                return
            if frame.f_code.co_filename.startswith(os.path.dirname(driftline.__file__)) and self.reading:
                self.reading = False
                raise _Interruption

        self.reading = True
        signal.signal(signal.SIGALRM, interrupt)
        signal.setitimer(signal.ITIMER_REAL, self.delay)
        try:
            return super().receive(size)
        except _Interruption:
            return "TIMED_OUT"
        finally:
            self.reading = False
            signal.setitimer(signal.ITIMER_REAL, 0)

    def run(self, me, node):
        self.delay = me.dice().choice([1e-4, 3e-4, 1e-3, 0.01, 0.1])
        return super().run(me, node)

    def describe(self, got):
        return {"outcome": got} if got == "TIMED_OUT" else super().describe(got)


class _Interruption(BaseException):
    pass


class Collect(Read):
    """Datagrams never end. It stops when it finds none, though it had heard that every sender is done."""

    def run(self, me, node):
        def receive():
            try:
                return self.port.endpoint.receive()
            except TimeoutError:
                return "DRY" if me.closing else "TIMED_OUT"

        describe = lambda got: {"outcome": got} if isinstance(got, str) else self.describe(got)
        self.port.endpoint.settimeout(0.3)
        outcome, _ = me.call(node, "read", self.port.reading, receive, describe, cells=0)
        return [self] if outcome in ("OK", "TIMED_OUT") else []


class Recover:
    def __init__(self, port):
        self.port = port

    def run(self, me, node):
        def describe(got):
            return {"runs": parse(got[0])[0], "maybe": got[1]} if got else {"outcome": "NONE"}

        outcome, _ = me.call(node, "recover", self.port.reading, self.port.endpoint.recover, describe)
        return [self] if outcome == "OK" else []


class HalfClose:
    def __init__(self, port):
        self.port = port

    def run(self, me, node):
        if not self.port.failed:
            shut = lambda: self.port.endpoint.shutdown(socket.SHUT_WR)
            me.call(node, "close", self.port.writing, shut)


class Close:
    """Aborts an endpoint that has failed, as a `with` block would."""

    def __init__(self, port):
        self.port = port

    def run(self, me, node):
        port = self.port
        op, function = ("abort", port.endpoint.abort) if port.failed else ("close", port.endpoint.close)
        also = port.writing and port.reading
        me.call(node, op, port.writing or port.reading, function, also=also)


class OpenFifo:
    def __init__(self, name, mode, role):
        self.name, self.mode, self.role = name, mode, role

    def run(self, me, node):
        if self.role == "visitor" and me.stopping:
            return []
        outcome, fifo = me.call(node, "open", None, lambda: node.open(self.name, self.mode), name=self.name)
        if self.role != "visitor":
            return ROLES[self.role](me, fifo, self.name, named=True) if fifo else [Nap(), self]
        if outcome != "OK":
            return [Nap(), self]
        # The FIFO may have ended meanwhile, and then this is a new one that nobody will ever read.
        fifo.settimeout(1)
        port = Port(me, fifo, writes=self.name, named=True, visitor=True)
        return [Write(port, 2, "small", 0), Close(port), Nap(), self]


class Connect:
    """Asks, half-closes and reads the answer, again and again. With a `server`, the name is a door's.

    One that `streams` asks a single question, which lasts until the round stops.
    """

    def __init__(self, name, server=None, streams=False):
        self.name, self.server, self.streams = name, server, streams

    def run(self, me, node):
        if me.stopping:
            return []
        connect = lambda: node.dial(self.name, self.server) if self.server else node.connect(self.name)
        _, stream = me.call(node, "open", None, connect, name=self.name)
        if stream is None:
            return [Nap(), self]
        port = Port(me, stream)
        port.reading, port.writing = declare_call(me.declare, port.lane, self.name)
        if self.streams:
            return [Write(port, None, "large", 0.05), HalfClose(port), Read(port), Close(port)]
        ask = Write(port, me.dice().randint(1, 4), "small", 0.01)
        return [ask, HalfClose(port), Read(port), Close(port), Nap(0.05), self]


def declare_call(declare, lane, listener):
    """A connection's two streams are named after the caller's lane, which the acceptor reads."""
    declare(f"{lane}r", f"{lane}<", writes=False, listener=listener)
    declare(f"{lane}w", f"{lane}>", writes=True, listener=listener)
    return f"{lane}r", f"{lane}w"


class Accept:
    def __init__(self, name, listener):
        self.name, self.listener = name, listener

    def run(self, me, node):
        if self.listener is None:
            join = lambda: node.join_listener(self.name)
            _, self.listener = me.call(node, "open", None, join, name=self.name)
            return [self] if self.listener else []
        if me.closing:
            return []
        self.listener.settimeout(0.3)
        outcome, accepted = me.call(node, "accept", None, self.listener.accept, name=self.name)
        if outcome != "OK":
            return [self] if outcome == "TIMED_OUT" else []
        port = Port(me, accepted[0])
        port.reading = f"{port.lane}r"
        me.declare(port.reading, f"{port.lane}?", writes=False, listener=self.name, accepted=True)
        return [ReadQuestion(port), Answer(port), Close(port), self]


class ReadQuestion(Read):
    def got(self, me, runs, passed):
        port = self.port
        if runs and not port.writing:
            port.writing = f"{port.lane}w"
            me.declare(port.reading, f"{runs[0][0]}>", writes=False, accepted=True)
            me.declare(port.writing, f"{runs[0][0]}<", writes=True, accepted=True)
        return []


class Answer:
    def __init__(self, port):
        self.port = port

    def run(self, me, node):
        return [Write(self.port, 2, "small", 0)] if self.port.writing and not self.port.failed else []


class MakePipe:
    """Makes a pipe and sends one end of it: by turns the reading end, with bytes in it, and the other."""

    def __init__(self, carrier, taker, waits):
        self.carrier, self.taker, self.waits = carrier, taker, waits

    def run(self, me, node):
        if me.stopping or self.carrier.failed:
            return []
        outcome, pair = me.call(node, "pipe", None, node.pipe)
        if outcome != "OK":
            return []
        stream, sends_writer = _parcel(self.carrier.lane, self.carrier.written)
        reader, writer = Port(me, pair[0], reads=stream), Port(me, pair[1], writes=stream, waits=self.waits)
        message = [self.carrier.lane, self.carrier.written]
        me.declare(f"{stream}.passed", stream, actor=self.taker, writes=sends_writer, message=message)
        if sends_writer:
            work = [Send(self.carrier, writer), Close(writer), Read(reader), Close(reader)]
        else:
            work = [Write(writer, 2, "small", 0), Send(self.carrier, reader), Close(reader)]
            work += [Write(writer, 3, "small", 0.01), Close(writer)]
        return [*work, Nap(0.03), self]


class Send:
    def __init__(self, carrier, parcel):
        self.carrier, self.parcel = carrier, parcel

    def run(self, me, node):
        self.carrier.failed = self.carrier.write(me, node, [1], [self.parcel.endpoint]) != "OK"


class TakeParcels(Read):
    def got(self, me, runs, passed):
        if len(passed) != 1:
            return []
        stream, is_writer = _parcel(*runs[0][:2])
        port = Port(me, passed[0], name=f"{stream}.passed", **{"writes" if is_writer else "reads": stream})
        return [Write(port, 3, "small", 0.01) if is_writer else Read(port), Close(port)]


def _parcel(lane, number):
    return f"parcel{lane}.{number}", number % 2 == 1


def _writer(me, endpoint, stream, sizes="mixed", pace=0.03, **traits):
    port = Port(me, endpoint, writes=stream, **traits)
    return [Write(port, 1, "small"), Write(port, None, sizes, pace), Close(port)]


def _idle_writer(me, endpoint, stream, **traits):
    port = Port(me, endpoint, writes=stream, waits=True, **traits)
    return [Write(port, 8 if traits else 2), Nap(until="stopping"), Write(port, 2), Close(port)]


def _reader(me, endpoint, stream, pace=0.01, **traits):
    port = Port(me, endpoint, reads=stream, **traits)
    return [Read(port, pace=pace), Recover(port), Close(port)]


def _polling_reader(me, endpoint, stream):
    port = Port(me, endpoint, reads=stream)
    return [Poll(port), Close(port)]


def _interrupted_reader(me, endpoint, stream):
    port = Port(me, endpoint, reads=stream)
    return [Interrupted(port), Close(port)]


def _stalled_reader(me, endpoint, stream, **traits):
    port = Port(me, endpoint, reads=stream, waits=True, **traits)
    return [Read(port, 2), Nap(until="stopping"), Read(port), Recover(port), Close(port)]


def _duplicating_reader(me, endpoint, duplicate, stream):
    return [*_stalled_reader(me, endpoint, stream), Close(Port(me, duplicate, reads=stream))]


def _asker(me, endpoint, stream, count):
    port = Port(me, endpoint, reads=f"{stream}<", writes=f"{stream}>")
    return [Write(port, count), HalfClose(port), Read(port), Close(port)]


def _answerer(me, endpoint, stream, count):
    port = Port(me, endpoint, reads=f"{stream}>", writes=f"{stream}<")
    return [Read(port), Write(port, count), Close(port)]


def _giver(me, endpoint, stream, taker, late):
    port = Port(me, endpoint, writes=stream)
    return [MakePipe(port, taker, waits=late), Close(port)]


def _taker(me, endpoint, stream, late):
    """One that is `late` leaves the descriptors in their messages all through the fault."""
    port = Port(me, endpoint, reads=stream, carrier=True, messages=True)
    return [Nap(until=late and "stopping"), TakeParcels(port), Close(port)]


def _flooder(me, *endpoints, stream):
    ports = [Port(me, it, writes=f"{stream}.{at}") for at, it in enumerate(endpoints)]
    return [Nap(until="flooding"), Flood(list(ports)), *map(Close, ports)]


def _hoarder(me, *endpoints, stream):
    ports = [Port(me, it, reads=f"{stream}.{at}", waits=True) for at, it in enumerate(endpoints)]
    return [Nap(0.1, until="ebbing"), *(task(it) for it in ports for task in (Read, Close))]


ROLES = {
    "flooder": _flooder,
    "hoarder": _hoarder,
    "writer": _writer,
    "idle writer": _idle_writer,
    "reader": _reader,
    "stalled reader": _stalled_reader,
    "polling reader": _polling_reader,
    "interrupted reader": _interrupted_reader,
    "duplicating reader": _duplicating_reader,
    "asker": _asker,
    "answerer": _answerer,
    "giver": _giver,
    "taker": _taker,
    "fifo": lambda me, name, mode, role: [OpenFifo(name, mode, role)],
    "caller": lambda me, name: [Connect(name)],
    "dialler": lambda me, name, server: [Connect(name, server)],
    "streamer": lambda me, name, server: [Connect(name, server, streams=True)],
    "mailbox": lambda me, endpoint, name: [Collect(Port(me, endpoint, reads=name, messages=True))],
    "worker": lambda me, endpoint=None, *, name: [Accept(name, endpoint and endpoint.as_listener())],
}

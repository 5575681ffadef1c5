"""Exceptions, signal handlers and finalizers that cut into the library. It needs what test_streams.py does."""

import _thread
import contextlib
import faulthandler
import functools
import gc
import itertools
import logging
import os
import select
import signal
import socket
import sys
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor

import driftline
from driftline import _pump

LIBRARY = os.path.dirname(driftline.__file__)


class Interrupted(BaseException):
    pass


def interrupt():
    raise Interrupted


def cutting_in(line, handler, work):
    """Runs `handler` before the library's `line`th line, as a signal would. Says whether there was one."""
    lines = itertools.count()

    def trace(frame, event, _):
        if not frame.f_code.co_filename.startswith(LIBRARY) or frame.f_code.co_name == "__del__":
            return None
        if event == "line" and next(lines) == line:
            handler()
        return trace

    sys.settrace(trace)
    try:
        work()
    except Interrupted:
        pass
    finally:
        sys.settrace(None)
    return next(lines) > line


def at_every_line(handler, work):
    line = 0
    while cutting_in(line, handler, work):
        line += 1
    assert line > 5, "nothing was interrupted"


@contextlib.contextmanager
def signalled_as_a_read_returns():
    def profile(frame, event, _):
        if (event, frame.f_code.co_name) == ("return", "_read"):
            sys.setprofile(None)
            [*map(_thread.interrupt_main, [signal.SIGUSR1])]

    sys.setprofile(profile)
    try:
        yield
    finally:
        sys.setprofile(None)


class Interruptions(unittest.TestCase):
    def setUp(self):
        faulthandler.dump_traceback_later(60, exit=True)
        # Python reports an interruption that strikes in a finalizer.
        sys.unraisablehook = lambda it: it.exc_type is Interrupted or sys.__unraisablehook__(it)
        self.node, self.pool = driftline.connect(), ThreadPoolExecutor()
        self.addCleanup(self.pool.shutdown)
        self.addCleanup(self.node.abort)
        self.bystander, self.feed = self.node.pipe()
        self.feed.write(b"saved")

    def tearDown(self):
        self.feed.write(b" and more")
        self.assertEqual(self.bystander.read(14), b"saved and more")

    def handle(self, number, handler):
        self.addCleanup(signal.signal, number, signal.signal(number, handler))

    @unittest.skipIf(sys.version_info < (3, 11), "it runs a handler after every return, which is a known issue")
    def test_a_signal_that_comes_just_as_a_read_has_taken_its_bytes_loses_none(self):
        def in_library(_, frame):
            if frame.f_code.co_filename.startswith(LIBRARY):
                raise Interrupted

        def profile(frame, event, _):
            if (event, frame.f_code.co_name) == ("return", "_take"):
                # Unlike a call, unpacking does not look for signals afterwards, so this one stays pending.
                [*map(_thread.interrupt_main, [signal.SIGUSR1])]

        reader, writer = self.node.pipe()
        with reader, writer:
            writer.write(b"ab")
            self.addCleanup(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, in_library))
            sys.setprofile(profile)
            try:
                got = reader.receive(1)
            except Interrupted:
                sys.setprofile(None)
                got = reader.receive(1)
            finally:
                sys.setprofile(None)
        self.assertEqual(got[0], b"a")

    @unittest.skipIf(sys.version_info < (3, 11), "it runs a handler after every return, which is a known issue")
    def test_a_signal_at_any_return_within_a_call_loses_nothing_that_it_took(self):
        def in_library(_, frame):
            if frame.f_code.co_filename.startswith(LIBRARY):
                raise Interrupted

        def taken(last, take):
            """What `take` gives if a signal is pending at the `last`th return, and whether there was one."""
            returns = itertools.count()

            def profile(frame, event, _):
                if event == "return" and frame.f_code.co_filename.startswith(LIBRARY) and next(returns) == last:
                    sys.setprofile(None)
                    [*map(_thread.interrupt_main, [signal.SIGUSR1])]

            sys.setprofile(profile)
            try:
                result = take()
            except Interrupted:
                result = take()
            finally:
                sys.setprofile(None)
            return result, next(returns) > last

        def into(read):
            buffer = bytearray(1)
            read(buffer)
            return bytes(buffer)

        ways = {
            "recv": lambda it: it.recv(1),
            "recvfrom": lambda it: it.recvfrom(1)[0],
            "recv_into": lambda it: into(it.recv_into),
            "recvfrom_into": lambda it: into(it.recvfrom_into),
            "receive": lambda it: it.receive(1)[0],
            "read": lambda it: it.read(1),
            "read1": lambda it: it.read1(1),
            "readinto": lambda it: into(it.readinto),
            "readline": lambda it: it.readline(1),
            "makefile": lambda it: it.makefile("rb").read(1),
        }
        self.addCleanup(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, in_library))
        source, sink = self.node.pipe()
        source.settimeout(20)
        for way, read in ways.items():
            for last in itertools.count():
                sink.write(b"ab")
                first, was_cut = taken(last, lambda: read(source))
                self.assertEqual(first, b"a", way)
                self.assertEqual(source.read(1), b"b")
                if not was_cut:
                    break
        with self.node.listen(self.id()) as listener:
            listener.settimeout(20)
            for last in itertools.count():
                connecting = self.pool.submit(self.node.connect, self.id())
                (accepted, _), was_cut = taken(last, listener.accept)
                accepted.close()
                connecting.result().close()
                if not was_cut:
                    break

    def test_an_exception_at_any_line_of_a_read_loses_no_byte(self):
        def into(stream):
            buffer = bytearray(5)
            return buffer[: stream.recv_into(buffer)]

        ways = {
            "recv": lambda stream: stream.recv(5),
            "read": lambda stream: stream.read(11),
            "readline": lambda stream: stream.readline(),
            "receive": lambda stream: stream.receive(5)[0],
            "recv_into": into,
            "fileno": lambda stream: stream.readline() if stream.fileno() else None,
        }
        data = b"".join(b"%d\n" % number for number in range(10_000))
        for way, read in ways.items():
            with self.subTest(way):
                (source, sink), got = self.node.socketpair(), []
                with sink:
                    sink.write(data)
                at_every_line(interrupt, lambda: got.append(read(source)))
                self.assertTrue(b"".join(got) + source.read() == data)

    def test_an_exception_at_any_line_of_a_read_of_text_loses_no_character(self):
        text = "".join(f"{number} €\n" for number in range(3_000))
        for way, read in {"readline": lambda it: it.readline(), "read": lambda it: it.read(11), "next": next}.items():
            with self.subTest(way):
                (source, sink), got = self.node.socketpair(), []
                with sink:
                    sink.write(text.encode())
                file = source.makefile(encoding="utf-8")
                file._CHUNK_SIZE = 4
                at_every_line(interrupt, lambda: got.append(read(file)))
                self.assertTrue("".join(got) + file.read() == text)

    def test_an_exception_just_as_a_read_returns_takes_that_read_at_most(self):
        def returning(stream):
            return stream.recv(*[1])

        ways = {
            "directly": lambda it: got.append(it.recv(1)),
            "with *arguments": lambda it: got.append(it.recv(*[1])),
            "from C": lambda it: got.append(functools.partial(it.recv, 1)()),
            "through a function": lambda it: got.append(returning(*[it])),
            "through a text file": lambda it: got.append(text.read(1)),
        }
        self.handle(signal.SIGUSR1, lambda *_: interrupt())
        for way, read in ways.items():
            with self.subTest(way):
                (source, sink), got = self.node.pipe(), []
                text = source.makefile()
                with sink:
                    sink.write(b"all")
                with self.assertRaises(Interrupted), signalled_as_a_read_returns():
                    read(source)
                self.assertIn("".join(map(os.fsdecode, got)) + text.read(), ("all", "ll"))

    def test_a_signal_is_handled_at_once_at_an_instruction_that_has_called_a_read(self):
        def call(function, *arguments):
            return function(*arguments)

        (source, sink), calls = self.node.pipe(), []
        sink.write(b"a")
        call(source.recv, 1)
        self.handle(signal.SIGUSR1, lambda number, _: calls.append(number))
        # Within this one call of C code, the signal is raised and the handler's calls are then counted.
        raised = map(signal.pthread_kill, [threading.get_ident()], [signal.SIGUSR1])
        counts = map(len, map({None: calls}.get, raised))
        self.assertEqual(call(list, counts), [1])

    def test_an_exception_at_any_line_of_fileno_loses_nothing_that_was_read_ahead(self):
        for line in itertools.count():
            source, sink = self.node.pipe()
            with source:
                with sink:
                    sink.write(b"one\ntwo\n")
                source.readline()
                was_cut = cutting_in(line, interrupt, source.fileno)
                self.assertEqual(source.read(), b"two\n")
            if not was_cut:
                break

    def test_an_exception_at_any_line_hides_no_loss(self):
        # A read has more lines if it has to wait, so one that gets through does not show that the last was tried.
        lines, uncut = itertools.count(), 0
        while uncut < 20:
            source, sink = self.node.pipe()
            sink.abort()
            try:
                cutting_in(next(lines), interrupt, source.read)
            except driftline.WriterLost:
                uncut += 1
            else:
                self.assertRaises(driftline.WriterLost, source.read)

    def test_an_exception_at_any_line_of_a_write_leaves_it_whole_or_unwritten(self):
        for way in "write", "write_ahead":
            (source, sink), numbers, returned = self.node.pipe(), itertools.count(), []

            def write():
                number = next(numbers)
                getattr(sink, way)(b"%d\n" % number)
                returned.append(number)

            at_every_line(interrupt, lambda: (write(), write()))
            sink.close()
            got = list(map(int, source.read().split()))
            self.assertEqual(got, sorted(set(got) | set(returned)))

    def test_an_exception_at_any_line_of_an_accept_loses_no_connection(self):
        with self.node.listen(self.id()) as listener:
            for line in itertools.count():
                connecting, got = self.pool.submit(self.node.connect, self.id()), []
                was_cut = cutting_in(line, interrupt, lambda: got.append(listener.accept()))
                with (got or [listener.accept()])[0][0] as accepted, connecting.result() as connected:
                    accepted.write(b"%3d" % line)
                    self.assertEqual(int(connected.read(3)), line)
                if not was_cut:
                    break

    def test_an_exception_at_any_line_of_an_opening_leaves_nothing_open(self):
        for way in "dup", "open":
            for line in itertools.count():
                name = f"{self.id()} {way} {line}"
                with self.node.open(name) as source:
                    with self.node.open(name, "w") as sink:
                        was_cut = cutting_in(line, interrupt, sink.dup if way == "dup" else lambda: self.node.open(name, "w"))
                    source.settimeout(10)
                    self.assertEqual(source.read(), b"")
                if not was_cut:
                    break

    def test_a_close_that_was_interrupted_can_be_made_again(self):
        for line in itertools.count():
            source, sink = self.node.pipe()
            sink.write_ahead(b"all")
            was_cut = cutting_in(line, interrupt, sink.close)
            sink.close()
            self.assertEqual(source.read(), b"all")
            if not was_cut:
                break

    def test_a_handler_may_use_the_same_streams_at_any_line(self):
        (source, sink), got, written = self.node.pipe(), [], []

        def echo():
            written.append(b"%7d\n" % len(written))
            sink.write(written[-1])
            got.append(source.readline())

        at_every_line(echo, echo)
        self.assertEqual(sorted(got), written)

    def test_a_signal_handler_may_call_while_the_program_waits(self):
        source, sink = self.node.pipe()

        def on_alarm(*_):
            source.setblocking(False)
            self.assertRaises(BlockingIOError, source.recv, 1)
            sink.write(b"from the handler")

        signal.signal(signal.SIGALRM, on_alarm)
        signal.setitimer(signal.ITIMER_REAL, 0.2)
        self.assertEqual(source.recv(100), b"from the handler")

    def test_finalizers_may_write_and_log_whenever_the_collector_runs(self):
        source, sink = self.node.pipe()
        lines = self.pool.submit(source.read)
        log = logging.Logger("finalizers")
        log.addHandler(logging.StreamHandler(type("Sink", (), {"write": lambda _, it: sink.write(it.encode())})()))

        class Cycle:
            def __init__(self):
                self.cycle = self

            def __del__(self):
                log.error("collected")

        self.addCleanup(gc.set_threshold, *gc.get_threshold())
        for threshold in range(1, 150):
            gc.collect(0)
            gc.set_threshold(threshold)
            # A new threshold undoes the library's pause of the collector, until its thread has had a turn.
            self.node.sleep(0)
            Cycle()
            log.error("made")
        gc.collect()
        sink.close()
        self.assertEqual(sorted(lines.result().split()), [b"collected"] * 149 + [b"made"] * 149)

    def test_a_threshold_that_is_saved_and_put_back_does_not_stop_the_collector(self):
        def between_turns(work):
            with _pump._working:
                return work()

        ours, seen = between_turns(gc.get_threshold), []
        self.addCleanup(gc.set_threshold, *ours)
        # Any thread that runs while the library's does sees the same.
        _pump.current().post(lambda: seen.extend(gc.get_threshold()))
        self.node.sleep(0)
        between_turns(lambda: gc.set_threshold(*seen))
        self.node.sleep(0)
        self.assertEqual(between_turns(gc.get_threshold), ours)

    def test_an_abort_loses_only_its_own_endpoint(self):
        for way in "fileno", "read", "write":
            with self.subTest(way):
                doomed, peer = self.node.socketpair()
                has_begun = threading.Event()

                def work():
                    doomed.write(b"!")
                    has_begun.set()
                    while True:
                        doomed.recv(1) if way == "read" else doomed.write(bytes(1 << 20))

                if way == "fileno":
                    peer.write(b"!")
                    select.select([doomed], [], [])
                    doomed.recv(1)
                else:
                    working = self.pool.submit(work)
                    has_begun.wait()
                    self.node.sleep(0.1)
                doomed.abort()
                self.assertRaises(driftline.WriterLost, peer.read)
                if way != "fileno":
                    self.assertIsInstance(working.exception(), OSError)
        listener = self.node.listen(self.id())
        self.assertEqual(select.select([listener], [], [], 0.1)[0], [])
        listener.abort()

    def test_a_forked_child_does_not_hold_up_a_loss(self):
        ours, theirs = self.node.socketpair()
        descriptor = ours.fileno()
        hold, release = socket.socketpair()
        if not (child := os.fork()):
            release.close()
            hold.recv(1)
            os._exit(0)
        with hold, release:
            theirs.abort()
            self.assertEqual(select.select([descriptor], [], [], 30)[0], [descriptor])
            self.assertRaises(ConnectionResetError, os.read, descriptor, 1)
        os.waitpid(child, 0)


if __name__ == "__main__":
    unittest.main()

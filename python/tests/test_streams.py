"""Needs a cluster of at least two nodes in $DRIFTLINE_DIR. `cargo test` starts one and runs this."""

import contextlib
import errno
import gzip
import http.client
import io
import itertools
import os
import random
import signal
import socket
import subprocess
import sys
import unittest
from concurrent.futures import ThreadPoolExecutor

import driftline
from driftline import Cause, Interest


def node_at(name):
    return driftline.connect(name=name)


class Streams(unittest.TestCase):
    def setUp(self):
        self.near, self.far, self.pool = node_at("n0"), node_at("n1"), ThreadPoolExecutor(128)
        for clean_up in self.pool.shutdown, self.near.abort, self.far.abort:
            self.addCleanup(clean_up)

    def connected(self):
        with self.far.listen(self.id()) as listener:
            accepted = self.pool.submit(listener.accept)
            return self.near.connect(self.id()), accepted.result()[0]

    def test_other_sharers_hear_of_lines_that_a_text_file_has_read_ahead(self):
        for lines, ending in itertools.product((1, 100), ("file first", "stream first", "dropped", "shutdown")):
            with self.subTest(lines=lines, ending=ending):
                source, sink = self.near.pipe()
                other, text = source.dup(), source.makefile("r")
                with sink:
                    sink.write(b"line\n" * lines)
                self.assertEqual(text.readline(), "line\n")
                if ending == "shutdown":
                    source.shutdown(socket.SHUT_RD)
                if ending == "stream first":
                    source.close()
                if ending != "dropped":
                    text.close()
                del text
                source.close()
                if lines > 1:
                    self.assertRaises(driftline.WriterLost, other.recv, 1)
                self.assertEqual(other.recv(1), b"")

    def test_they_hear_of_lines_that_a_failing_sharer_has_read_ahead(self) -> None:
        program = "import driftline, sys; node = driftline.connect(); fifo = node.open(sys.argv[1]); fifo.readline()\n"
        endings = "fifo.abort()", "fifo.fileno(); fifo.abort()", "node.abort()", "fifo.fileno(); 1 / 0", "with fifo: 1 / 0", "1 / 0"
        for lines, ending in itertools.product((1, 100), endings):
            with self.subTest(lines=lines, ending=ending):
                name = os.urandom(8).hex()
                other = self.far.open(name)
                with self.far.open(name, "w") as sink:
                    sink.write(b"line\n" * lines)
                subprocess.run([sys.executable, "-c", program + ending, name], stderr=subprocess.DEVNULL, check=False)
                if lines > 1:
                    self.assertRaises(driftline.WriterLost, other.recv, 1)
                self.assertEqual(other.recv(1), b"")

    def test_an_interrupted_read_does_not_make_a_stream_readable(self) -> None:
        near, far = self.connected()
        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, signal.default_int_handler))
        with self.assertRaises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.2)
            near.recv(5)
        wanted = [(near, Interest.READABLE)]
        self.assertEqual(self.near.wait(wanted, 0.1), [])
        far.send(b"now")
        self.assertEqual(self.near.wait(wanted, 30), wanted)

    def test_a_stream_is_a_file_to_the_standard_library(self):
        near, far = self.connected()
        lines = [f"line {number} {os.urandom(40).hex()}\n" for number in range(20_000)]

        def write():
            with near, gzip.open(near, "wt") as packed:
                packed.writelines(lines)

        written = self.pool.submit(write)
        self.assertEqual(list(io.TextIOWrapper(gzip.GzipFile(fileobj=far, mode="rb"))), lines)
        written.result()

    def test_a_write_runs_out_of_time_behind_writes_ahead(self):
        near, far = self.connected()
        ahead = os.urandom(2 << 20)
        near.write_ahead(ahead[: 1 << 20])
        near.write_ahead(ahead[1 << 20 :])
        for timeout, error in (0.05, TimeoutError), (0, BlockingIOError):
            near.settimeout(timeout)
            self.assertIsInstance(self.pool.submit(near.send, b"late").exception(30), error)
        read = self.pool.submit(far.read)
        near.settimeout(60)
        near.send(b"in time")
        near.close()
        self.assertTrue(read.result() == ahead + b"in time")

    def test_a_stream_is_a_socket_to_the_standard_library(self):
        client = http.client.HTTPConnection("anywhere")
        client.sock, server = self.connected()
        client.request("GET", "/")
        self.assertEqual(server.readline(), b"GET / HTTP/1.1\r\n")
        server.sendall(b"HTTP/1.0 200 OK\r\n\r\nhello")
        server.shutdown(socket.SHUT_WR)
        self.assertEqual(client.getresponse().read(), b"hello")
        self.assertTrue(server.read().endswith(b"\r\n\r\n"))

    def test_threads_write_ahead_beyond_the_room_that_the_node_has(self):
        data = os.urandom(3 << 20)
        # These leave room for a few chained writes.
        for number in range(8):
            self.near.open(f"unread {number}", "w").write_ahead(bytes((4 << 20) - 25_000))

        def write(stream):
            with stream:
                for start in range(0, len(data), 30_000):
                    stream.write_ahead(data[start : start + 30_000])

        pipes = [self.near.pipe() for _ in range(8)]
        writers = [self.pool.submit(write, sink) for _, sink in pipes]
        self.assertTrue(all(self.pool.map(lambda pipe: pipe[0].read() == data, pipes)))
        for writer in writers:
            writer.result()

    def test_messages_carry_endpoints(self):
        inbox = self.far.bind_datagram("inbox")
        source, sink = self.near.pipe()
        with sink, self.near.listen("passed") as listener:
            self.near.connect("inbox").send(b"take these", passing=[sink, listener])
        data, (sink, listener) = inbox.receive(1)
        self.assertEqual(data, b"take these")
        with sink, sink.dup() as copy:
            copy.write(b"through")
        self.assertEqual(source.read(), b"through")
        listener = listener.as_listener()
        self.pool.submit(lambda: listener.accept()[0].write(b"collected, so closed"))
        self.assertEqual(self.near.connect("passed").read(), b"collected, so closed")

    def test_timeouts_and_waits(self):
        near, far = self.connected()
        far.setblocking(False)
        self.assertRaises(BlockingIOError, far.recv, 1)
        far.settimeout(0.02)
        self.assertEqual(self.far.wait([(far, Interest.READABLE)], 0.02), [])
        near.write(b"ab")
        self.assertEqual(self.far.wait([(far, Interest.READABLE)]), [(far, Interest.READABLE)])
        self.assertRaises(TimeoutError, far.read, 3)
        near.write(b"c")
        self.assertEqual(far.read(3), b"abc")
        self.assertIsNone(far.recover())

    def test_an_interrupted_read_loses_nothing(self):
        near, far = self.connected()

        def interrupt(*_):
            near.write(b"in time")
            raise KeyboardInterrupt

        signal.signal(signal.SIGALRM, interrupt)
        with self.assertRaises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.3)
            far.recv(100)
        self.assertEqual(far.recv(100), b"in time")

    def test_mistakes_get_the_errors_of_posix(self):
        source, sink = self.near.pipe()
        source.close()
        self.assertRaises(BrokenPipeError, sink.write, b"x")
        self.assertTrue(sink.status().broken)
        self.assertRaises(ValueError, self.near.wait, [(sink, 7)])
        self.assertRaises(FileNotFoundError, self.near.connect, "nobody")
        with self.assertRaises(OSError) as raised:
            sink.send(bytes(5 << 20))
        self.assertEqual((raised.exception.errno, raised.exception.cause), (errno.EMSGSIZE, Cause.TOO_LARGE))
        with self.assertRaisesRegex(ConnectionAbortedError, "driftline up"):
            node_at("absent")

    def test_a_crash_is_a_loss_and_an_end_is_a_close(self):
        for number, (ending, crashes) in enumerate(
            [("pass", False), ("1 / 0", True), ("os._exit(0)", True), ("with out: 1 / 0", True)]
        ):
            source = self.far.open(f"ending {number}")
            program = f"""
import driftline, os
out = driftline.connect().open("ending {number}", "w")
out.write(b"saved")
if not os.fork(): os._exit(0)
os.wait()
{ending}"""
            subprocess.run([sys.executable, "-c", program], stderr=subprocess.DEVNULL)
            if crashes:
                self.assertRaises(driftline.WriterLost, source.read)
            self.assertEqual(source.read(), b"saved")

    def test_a_file_keeps_what_it_has_taken_when_a_read_fails(self):
        ways = {
            "readline": lambda it: it.readline(),
            "next": next,
            "read": lambda it: it.read(),
            "read with a size": lambda it: it.read(9),
            "readlines": lambda it: it.readlines(),
            "readlines with a hint": lambda it: it.readlines(2),
        }
        first, rest = "abö".encode()[:-1], "ö and more\nlast".encode()[1:]
        for (way, read), mode in itertools.product(ways.items(), ("r", "rb")):
            with self.subTest(way, mode=mode):
                source, sink = self.near.pipe()
                file = source.makefile(mode, encoding="utf-8")
                sink.write(b"some\n" + first)
                file.readline()
                source.settimeout(0)
                self.assertRaises(BlockingIOError, read, file)
                with sink:
                    sink.write(rest)
                source.settimeout(None)
                self.assertEqual(os.fsencode(file.read()), first + rest)

    def test_an_unbuffered_file_reads_what_has_come(self) -> None:
        source, sink = self.near.pipe()
        source.settimeout(20)
        with sink, source.makefile("rb", 0) as file:
            sink.write(b"one")
            self.assertEqual((file.read(1), file.read(99)), (b"o", b"ne"))
            sink.write(b"two")
            self.assertEqual(file.readinto(bytearray(99)), 3)
            sink.write(bytes(100_000))
            sink.close()
            self.assertEqual(len(file.read()), 100_000)

    def test_receive_is_refused_while_a_file_holds_bytes(self):
        for mode in "r", "rb":
            source, sink = self.near.pipe()
            sink.write(b"one\ntwo\n")
            file = source.makefile(mode)
            file.readline()
            for call in source.receive, source.dup:
                self.assertRaisesRegex(OSError, "read those first", call)
            self.assertEqual(os.fsencode(file.readline()), b"two\n")
            sink.write(bytes(1000))
            self.assertEqual(len(source.receive(4)[0]), 4)

    def test_receive_cuts_bytes_and_no_message_however_they_were_read_ahead(self):
        ways = {
            "a line, then a descriptor": lambda it: (it.readline(), it.fileno()),
            "a descriptor, then a line": lambda it: (it.fileno(), it.readline()),
            "a descriptor": lambda it: os.read(it.fileno(), 4),
        }
        for (way, read_ahead), messages in itertools.product(ways.items(), (False, True)):
            with self.subTest(way, messages=messages):
                (made, sink), (receiver, sender) = self.near.socketpair(messages=messages), self.near.socketpair()
                # Nothing but its reads tells the library of a passed stream's framing.
                sender.send(b"!", passing=[made])
                _, (source,) = receiver.receive()
                sink.send(b"one\n" + bytes(1000))
                read_ahead(source)
                if messages and way == "a line, then a descriptor":
                    self.assertRaisesRegex(OSError, "read those first", source.receive)
                    self.assertEqual(source.read(1000), bytes(1000))
                else:
                    self.assertEqual(len(source.receive(4)[0]), 1000 if messages else 4)
                sink.close()
                self.assertEqual(len(source.read()), 0 if messages else 996)

    def test_the_lines_before_a_loss_can_be_read_after_it(self):
        for mode in "r", "rb":
            source, sink = self.near.pipe()
            sink.write(b"one\ntw")
            sink.abort()
            file = source.makefile(mode)
            self.assertRaises(driftline.WriterLost, file.readlines)
            self.assertEqual(list(map(os.fsencode, file.readlines())), [b"one\n", b"tw"])

    def test_a_write_to_a_text_file_drops_nothing_that_it_has_read_ahead(self):
        near, far = self.near.socketpair()
        far.write(b"one\ntwo\n")
        far.shutdown(socket.SHUT_WR)
        file = near.makefile("rw")
        file.write(file.readline())
        self.assertEqual((file.read(), far.readline()), ("two\n", b"one\n"))

    def test_a_file_splits_and_decodes_as_the_standard_librarys_does(self):
        draw = random.Random(1)
        for newline, encoding in itertools.product((None, "", "\n", "\r", "\r\n"), ("utf-8", "utf-16", None)):
            for _ in range(8):
                data = "".join(draw.choices("aö€\r\n\n", k=40)).encode(encoding or "utf-8")
                source, sink = self.near.socketpair(messages=True)
                with sink:
                    for start in range(0, len(data), size := draw.choice((3, 7, 200))):
                        sink.write_ahead(data[start : start + size])
                ours, theirs = source.makefile("r" if encoding else "rb", encoding=encoding, newline=newline), io.BytesIO(data)
                theirs = io.TextIOWrapper(theirs, encoding, newline=newline) if encoding else io.BufferedReader(theirs)
                calls = [(draw.choice(("read", "readline", "readlines")), draw.choice((1, 2, 3, 9))) for _ in range(8)]
                for name, size in *calls, ("readline", -1), (draw.choice(("read", "readlines")), -1), ("read", 1):
                    self.assertEqual(getattr(ours, name)(size), getattr(theirs, name)(size), (data, newline, name, size))

    def test_a_write_in_flight_when_the_node_goes_is_unknown(self):
        unread = self.near.open("unread", "w")
        unread.write_ahead(b"in flight")
        self.near.abort()
        self.assertRaises(driftline.WriteUnknown, unread.flush)
        self.assertRaises(ConnectionAbortedError, self.near.pipe)


if __name__ == "__main__":
    unittest.main()

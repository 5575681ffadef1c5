"""What the library holds for a stream, as that is shared, waited for or given up. It needs what test_streams.py does."""

import faulthandler
import itertools
import os
import select
import socket
import subprocess
import sys
import unittest
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import driftline
from driftline import Interest
from driftline._books import Job

HEAD = b"h" * (100 << 10)
SO_SNDBUFFORCE = 32


class Sharing(unittest.TestCase):
    def setUp(self) -> None:
        faulthandler.dump_traceback_later(120, exit=True)
        self.near, self.far = driftline.connect(name="n0"), driftline.connect(name="n1")
        self.pool = ThreadPoolExecutor()
        for clean_up in self.pool.shutdown, self.near.abort, self.far.abort:
            self.addCleanup(clean_up)

    def connected(self) -> tuple[driftline.Stream, driftline.Stream]:
        with self.far.listen(self.id()) as listener:
            accepted = self.pool.submit(listener.accept)
            return self.near.connect(self.id()), accepted.result()[0]

    def interrupt_an_opening(self, name: str, is_answered: bool) -> None:
        def wait(job: Job, *_: object) -> None:
            session._pump.post(session._link.begin, job, None)
            while is_answered and job.reply is None:
                job.woken.acquire()
            session._pump.post(session._link.withdraw, job)
            raise KeyboardInterrupt

        session = self.near._session
        with mock.patch.object(session, "_await", wait):
            self.assertRaises(KeyboardInterrupt, self.near.open, name, "w")

    @mock.patch("driftline._openings._KEPT_MICROS", 600_000_000)
    def test_an_interrupted_opening_goes_to_the_next(self) -> None:
        for is_answered in False, True:
            source = self.far.open(name := f"again {is_answered}")
            self.interrupt_an_opening(name, is_answered)
            self.assertEqual(self.far.wait([(source, Interest.READABLE)], 0.3), [])
            with self.near.open(name, "w") as sink:
                sink.write(b"all")
            self.assertEqual(source.read(), b"all")

    def test_or_else_is_lost(self) -> None:
        source = self.far.open("never")
        self.interrupt_an_opening("never", True)
        self.assertRaises(driftline.WriterLost, source.read)

    def test_a_new_sharer_writes_behind_what_was_written_ahead(self) -> None:
        (near, far), (sender, _receiver) = self.connected(), self.near.socketpair()
        for _ in range(9):
            near.write_ahead(HEAD)
        sender.settimeout(0.1)
        self.assertRaises(TimeoutError, sender.send, b"x", passing=[near])
        near.settimeout(0.1)
        with near.dup() as between:
            twin = between.dup()
        near.settimeout(None)
        twin.settimeout(0.1)
        self.assertRaises(TimeoutError, twin.send, b"never")
        self.assertRaises(TimeoutError, sender.send, b"x", passing=[twin])
        writing = self.pool.submit(lambda: near.dup().write(b"body"))
        self.assertTrue(far.read(9 * len(HEAD) + 4).endswith(b"body"))
        writing.result()

    def echoing(self) -> tuple[driftline.Stream, bytes]:
        """A stream whose writes ahead are saved only once their echo is read, and what those hold."""

        def echo() -> None:
            with far:
                while data := far.recv(len(HEAD)):
                    far.write(data)

        near, far = self.connected()
        self.pool.submit(echo)
        for _ in range(11):
            near.write_ahead(HEAD)
        return near, 11 * HEAD

    def test_a_duplicate_can_read_the_echo_that_writes_ahead_wait_for(self) -> None:
        near, sent = self.echoing()
        near.settimeout(20)
        twin = near.dup()
        twin.write_ahead(b"body")
        self.assertTrue(twin.read(len(sent) + 4) == sent + b"body")

    @unittest.expectedFailure
    def test_so_can_whoever_the_stream_is_passed_to(self) -> None:
        (near, sent), (sender, receiver) = self.echoing(), self.near.socketpair()
        sender.settimeout(1)
        sender.send(b"x", passing=[near])
        self.assertTrue(receiver.receive()[1][0].read(len(sent)) == sent)

    def test_a_duplicate_writes_on_once_its_original_is_aborted(self) -> None:
        near, far = self.connected()
        for _ in range(9):
            near.write_ahead(HEAD)
        with near.dup() as twin:
            twin.write_ahead(b"body\n")
            near.abort()
        self.assertEqual(far.readline().lstrip(b"h"), b"body\n")
        self.assertRaises(driftline.WriterLost, far.recv, 1)

    def test_a_stream_that_was_received_is_not_passed_on_with_a_gap(self) -> None:
        (source, sink), (sender, receiver) = self.near.pipe(), self.near.socketpair()
        sender.send(b"x", passing=[source])
        (received,) = receiver.receive()[1]
        sink.write(b"head\nbody")
        received.readline()
        self.assertRaisesRegex(OSError, "nobody has read", sender.send, b"x", passing=[received])

    def test_a_listener_that_has_accepted_ahead_is_not_given_away(self) -> None:
        listener = self.near.listen(self.id())
        listener.fileno()
        with self.far.connect(self.id()) as caller:
            caller.write(b"request")
        self.assertRaisesRegex(OSError, "nobody has read", self.near.spawn, ["true"], [listener])
        self.assertRaisesRegex(OSError, "with `select`", self.near.wait, [(listener, Interest.READABLE)], 0)
        self.assertEqual(listener.accept()[0].read(), b"request")

    def test_half_a_line_hides_no_other_stream_from_a_wait(self) -> None:
        (slow, half), (quick, whole) = self.near.pipe(), self.near.pipe()
        half.write(b"ha")
        whole.write(b"whole\n")
        slow.settimeout(0)
        self.assertRaises(BlockingIOError, slow.readline)
        both = [(slow, Interest.READABLE), (quick, Interest.READABLE)]
        self.assertEqual(self.near.wait(both), both)

    def test_sendall_sends_an_empty_message(self) -> None:
        one, other = self.near.socketpair(messages=True)
        with one:
            one.sendall(b"")
        self.assertEqual(other.receive(), (b"", []))

    def test_a_read_that_runs_out_of_time_joins_no_messages(self) -> None:
        one, other = self.near.socketpair(messages=True)
        for message in b"one", b"two", b"three":
            one.send(message)
        other.settimeout(0)
        self.assertEqual(other.recv(1), b"o")
        self.assertRaises(BlockingIOError, other.read, 100)
        self.assertEqual([other.receive()[0] for _ in range(3)], [b"ne", b"two", b"three"])

    def test_nor_does_it_close_the_ends_that_came_with_them(self) -> None:
        (one, other), (_answers, passed) = self.near.socketpair(messages=True), self.near.pipe()
        one.send(b"one", passing=[passed])
        other.settimeout(0)
        self.assertRaises(BlockingIOError, other.read, 100)
        self.assertEqual(len(other.receive()[1]), 1)

    def timed_out(self, messages: bool = False, has_fileno: bool = False) -> list[driftline.Stream]:
        """A stream that keeps `zero`, `one` and `two`, and the readers of the ends that came with the last two."""
        (one, other), readers = self.near.socketpair(messages=messages), []
        other.settimeout(0.1)
        for data in b"zero", b"one", b"two":
            reader, passed = self.near.pipe()
            with passed:
                one.send(data, passing=[passed] if readers else [])
            readers.append(reader)
            if has_fileno:
                select.select([other], [], [])
            self.assertRaises(TimeoutError, other.readline)
        one.close()
        other.settimeout(None)
        return [other, *readers[1:]]

    def test_each_of_those_ends_is_received_with_its_own_bytes(self) -> None:
        for messages, fileno in itertools.product((False, True), ("never", "before", "after")):
            with self.subTest(messages=messages, fileno=fileno):
                stream, *readers = self.timed_out(messages, fileno == "before")
                if fileno == "after":
                    stream.fileno()
                self.assertEqual((stream.recv(1), stream.receive()), (b"z", (b"ero", [])))
                for data, (end,) in iter(stream.receive, None):
                    with end:
                        end.write(data)
                self.assertEqual([it.read() for it in readers], [b"one", b"two"])

    def test_or_else_fares_as_those_bytes_do(self) -> None:
        for is_aborted in False, True:
            stream, first, second = self.timed_out()
            self.assertEqual((stream.read(5), first.read()), (b"zeroo", b""))
            if is_aborted:
                stream.abort()
                self.assertRaises(driftline.WriterLost, second.read)
            else:
                stream.close()
                self.assertEqual(second.read(), b"")

    def test_they_do_not_outlive_a_stream_that_was_duplicated(self) -> None:
        stream, *readers = self.timed_out()
        with stream, stream.dup():
            self.assertEqual(stream.read(), b"zeroonetwo")
        for reader in readers:
            reader.settimeout(10)
            self.assertEqual(reader.read(), b"")

    def test_nor_a_shutdown_for_reading(self) -> None:
        stream, *readers = self.timed_out()
        stream.shutdown(socket.SHUT_RD)
        for reader in readers:
            reader.settimeout(10)
            self.assertEqual(reader.read(), b"")

    @unittest.expectedFailure
    def test_a_duplicate_does_not_cost_those_ends(self) -> None:
        stream, *_readers = self.timed_out()
        with stream.dup():
            self.assertEqual(sum(len(ends) for _, ends in iter(stream.receive, None)), 2)

    @unittest.expectedFailure
    def test_nor_does_a_shutdown_cost_those_ends(self) -> None:
        stream, *_readers = self.timed_out()
        stream.shutdown(socket.SHUT_RD)
        self.assertEqual(sum(len(ends) for _, ends in iter(stream.receive, None)), 2)

    @unittest.expectedFailure
    def test_a_sender_may_wait_for_their_close_in_the_middle_of_a_line(self) -> None:
        (one, other), (reader, passed) = self.near.socketpair(), self.near.pipe()
        with passed:
            one.send(b"half", passing=[passed])
        self.pool.submit(lambda: one.send(reader.read() + b"\n"))
        with other:
            other.settimeout(1)
            self.assertEqual(other.readline(), b"half\n")

    @unittest.expectedFailure
    def test_a_read_that_runs_out_of_time_keeps_an_empty_message(self) -> None:
        one, other = self.near.socketpair(messages=True)
        with one:
            one.send(b"")
            other.settimeout(0)
            self.assertRaises(BlockingIOError, other.read, 100)
        self.assertEqual(other.receive(), (b"", []))

    def test_a_descriptor_may_hold_more_than_one_write_can(self) -> None:
        (source, sink), data = self.near.pipe(), os.urandom(12 << 20)
        with socket.socket(fileno=os.dup(sink.fileno())) as descriptor:
            descriptor.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 2 * len(data))
            # The library's thread finds it all at once.
            with driftline._pump._working:
                descriptor.sendall(data)
        self.pool.submit(sink.close)
        self.assertTrue(source.read() == data)

    def test_a_descriptor_shows_what_a_later_readline_has_left(self) -> None:
        source, sink = self.near.pipe()
        descriptor = source.fileno()
        with sink:
            sink.write(b"head\nbody")
        source.readline()
        self.assertEqual(os.read(descriptor, 9), b"body")

    def test_so_a_child_gets_all_that_follows_the_line(self) -> None:
        for source, sink in self.near.pipe(), (self.near.open("lines"), self.far.open("lines", "w")):
            with sink:
                sink.write(HEAD + b"\n" + b"body\n" * 100_000)
            select.select([source], [], [])
            self.assertEqual((len(source.readline()), source.readlines(7)), (len(HEAD) + 1, [b"body\n"] * 2))
            self.assertEqual(subprocess.check_output(["wc", "-c"], stdin=source), b"499990\n")

    @unittest.expectedFailure
    def test_a_descriptor_shows_what_a_read_that_ran_out_of_time_has_kept(self) -> None:
        source, sink = self.near.pipe()
        with sink:
            sink.write(b"half")
            select.select([source], [], [])
            source.settimeout(0)
            self.assertRaises(BlockingIOError, source.readline)
        self.assertEqual(os.read(source.fileno(), 9), b"half")

    def test_an_abort_loses_the_ends_that_were_read_ahead(self) -> None:
        (near, far), (answers, passed) = self.connected(), self.far.pipe()
        with passed:
            far.send(b"request", passing=[passed])
        select.select([near], [], [])
        near.abort()
        self.assertRaises(driftline.WriterLost, answers.read)

    def test_the_lines_of_two_children_are_not_torn(self) -> None:
        program = "import os, sys\nfor _ in range(20_000): os.write(1, sys.argv[1].encode() * 998 + b'\\n')"
        source, sinks = self.far.open("log"), [node.open("log", "w") for node in (self.near, self.far)]
        for sink, letter in zip(sinks, "ab", strict=True):
            self.addCleanup(subprocess.Popen([sys.executable, "-c", program, letter], stdout=sink).wait)
            self.pool.submit(sink.close)
        self.assertEqual(len(set(source.readlines())), 2)


if __name__ == "__main__":
    unittest.main()

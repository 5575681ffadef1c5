"""What the library holds for a stream, as that is shared, waited for or given up. It needs what test_streams.py does."""

import contextlib
import faulthandler
import os
import select
import signal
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
        for has_fileno in False, True:
            if has_fileno:
                other.fileno()
            self.assertRaisesRegex(OSError, "read those first", other.receive)
        self.assertEqual(other.read(10), b"netwothree")
        other.settimeout(None)
        one.send(b"four")
        self.assertEqual(other.receive(), (b"four", []))

    def test_a_sender_may_wait_for_the_close_of_an_end_in_the_middle_of_a_line(self) -> None:
        (one, other), (reader, passed) = self.near.socketpair(), self.near.pipe()
        with passed:
            one.send(b"half", passing=[passed])
        self.pool.submit(lambda: one.send(reader.read() + b"\n"))
        with other:
            other.settimeout(60)
            self.assertEqual(other.readline(), b"half\n")

    def test_a_read_of_bytes_takes_an_empty_message_as_the_kernels_does(self) -> None:
        for one, other in self.near.socketpair(messages=True), socket.socketpair(type=socket.SOCK_SEQPACKET):
            with one, other, other.makefile("rb") as file:
                one.send(b"")
                other.settimeout(0)
                with contextlib.suppress(BlockingIOError):
                    file.read(100)
                one.send(b"next")
                self.assertEqual(other.recv(100), b"next")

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

    def test_a_descriptor_lacks_what_a_failed_readline_has_taken_as_a_sockets_does(self) -> None:
        for source, sink in self.near.socketpair(), socket.socketpair():
            with source, source.makefile("rb") as file:
                with sink:
                    sink.send(b"half")
                    select.select([source], [], [])
                    source.settimeout(0.01)
                    self.assertRaises(TimeoutError, file.readline)
                    sink.send(b"rest")
                os.set_blocking(source.fileno(), True)
                self.assertEqual(subprocess.check_output(["cat"], stdin=source), b"rest")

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

    @unittest.expectedFailure
    def test_what_a_stopped_sharer_has_borrowed_is_read_by_the_others(self) -> None:
        program = (
            "import driftline, os, select, signal\n"
            "with driftline.connect(name='n1').open('borrowed') as stream:\n"
            "    select.select([stream], [], [])\n"
            "    os.kill(os.getpid(), signal.SIGSTOP)"
        )
        source, sink = self.near.open("borrowed"), self.near.open("borrowed", "w")
        sink.send(b"first")
        with subprocess.Popen([sys.executable, "-c", program]) as idle:
            os.waitpid(idle.pid, os.WUNTRACED)
            try:
                sink.send(b"later")
                data = source.recv(5)
            finally:
                idle.send_signal(signal.SIGCONT)
        self.assertEqual(data, b"first")


if __name__ == "__main__":
    unittest.main()

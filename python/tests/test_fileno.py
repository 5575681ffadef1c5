"""Streams in the hands of select, asyncio, ssl and subprocess. It needs what test_streams.py does."""

import asyncio
import contextlib
import gc
import inspect
import os
import select
import signal
import socket
import socketserver
import ssl
import subprocess
import sys
import threading
import time
import unittest
import warnings
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from test import test_ssl
from unittest import mock

import driftline
from driftline._marker import Marker

DATA = os.urandom(3 << 20)
CLOSES_AFTER_A_HANDLER = "transport.close()" in inspect.getsource(asyncio.StreamReaderProtocol.connection_made)
if_asyncio_closes = unittest.skipUnless(CLOSES_AFTER_A_HANDLER, "it closes none")

with contextlib.ExitStack() as pair:
    HAS_URGENT_BYTES = Marker(*map(pair.enter_context, socket.socketpair())).send()
with_urgent_bytes = unittest.skipUnless(HAS_URGENT_BYTES, "this kernel's Unix sockets have no urgent bytes")


def is_readable(endpoint, seconds=30):
    return select.select([endpoint], [], [], seconds)[0] == [endpoint]


class Fileno(unittest.TestCase):
    def setUp(self):
        self.near, self.far = driftline.connect(name="n0"), driftline.connect(name="n1")
        self.pool = ThreadPoolExecutor()
        for clean_up in self.pool.shutdown, self.near.abort, self.far.abort:
            self.addCleanup(clean_up)

    def connected(self, messages=False):
        with self.far.listen(self.id(), messages=messages) as listener:
            accepted = self.pool.submit(listener.accept)
            return self.near.connect(self.id()), accepted.result()[0]

    def test_closing_a_fifo_after_a_long_computation_harms_no_other_stream(self):
        near, far = self.connected()
        far.send(b"saved")
        with self.near.open("due", "r") as reader, self.far.open("due", "w") as writer:
            writer.send(b"input")
            self.assertTrue(is_readable(reader))
            # The library's thread finds the read and the timer in one turn, as it does beside a long computation.
            with driftline._pump._working:
                self.assertEqual(os.read(reader.fileno(), 100), b"input")
                time.sleep(0.1)
            writer.close()
            self.assertEqual(os.read(reader.fileno(), 100), b"")
        self.assertEqual(near.recv(100), b"saved")

    def test_a_timer_that_is_cleared_when_it_is_due_does_not_run(self):
        pump, ran, ended = driftline._pump.current(), [], threading.Event()

        def first():
            ran.append(first)
            pump.set_timer(second, None)

        def second():
            ran.append(second)

        pump.post(lambda: [pump.set_timer(task, 0) for task in (first, second, ended.set)])
        self.assertTrue(ended.wait(30))
        self.assertEqual(ran, [first])

    def test_a_node_is_found_by_its_name(self):
        self.assertEqual((self.near.name, self.far.name), ("n0", "n1"))
        with self.assertRaisesRegex(OSError, "nowhere"):
            driftline.connect(name="nowhere")

    def test_select_tells_of_bytes_and_of_the_end(self):
        near, far = self.connected()
        far.write(b"read ahead\nabc")
        self.assertEqual(near.readline(), b"read ahead\n")
        for expected in b"ab", b"c":
            self.assertTrue(is_readable(near))
            self.assertEqual(near.recv(2), expected)
        self.assertFalse(is_readable(near, 0.1))
        far.close()
        self.assertTrue(is_readable(near))
        self.assertEqual(near.recv(1), b"")

    def test_a_loss_is_no_hang_up_until_the_bytes_before_it_have_been_read(self):
        near, far = self.connected()
        far.write(b"half")
        far.abort()
        hang_ups = select.poll()
        hang_ups.register(near, 0)
        self.assertEqual(hang_ups.poll(500), [])
        self.assertEqual(os.read(near.fileno(), 9), b"half")
        self.assertRaises(ConnectionResetError, os.read, near.fileno(), 9)

    def test_a_blocked_write_does_not_take_the_loss_from_the_reader(self):
        def write(descriptor):
            while True:
                os.write(descriptor, DATA)

        for _ in range(20):
            near, far = self.connected()
            written = self.pool.submit(write, near.fileno())
            time.sleep(0.1)
            far.abort()
            self.assertIsInstance(written.exception(), OSError)
            self.assertRaises(ConnectionResetError, os.read, near.fileno(), 9)

    def test_a_writer_that_polls_hears_of_a_loss_though_it_has_bytes_to_read(self):
        for unread in b"hi", bytes(300_000):
            near, far = self.connected()
            far.write_ahead(unread)
            os.set_blocking(near.fileno(), False)
            while select.select([], [near], [], 0.5)[1]:
                os.write(near.fileno(), DATA)
            far.abort()
            with self.assertRaises(ConnectionError):
                while select.select([], [near], [], 30)[1]:
                    os.write(near.fileno(), DATA)

    @if_asyncio_closes
    def test_a_connection_is_lost_if_the_task_that_wrote_to_it_fails_and_asyncio_closes_it(self):
        async def serve(name, half):
            async def answer(_, writer):
                writer.write(half)
                await writer.drain()
                raise ValueError("a bug")

            asyncio.get_running_loop().set_exception_handler(lambda *_: None)
            async with await asyncio.start_server(answer, sock=self.far.listen(name)):
                await asyncio.to_thread(lambda: self.near.connect(name).read())

        for size in 4, 4 << 20:
            self.assertRaises(ConnectionResetError, asyncio.run, serve(f"{self.id()} {size}", bytes(size)))

    def answered_by(self, handler, factory=None, read=lambda stream: stream.read(), **options):
        async def serve():
            asyncio.get_running_loop().set_exception_handler(lambda *_: None)
            asyncio.get_running_loop().set_task_factory(factory)
            name = os.urandom(8).hex()
            async with await asyncio.start_server(lambda _, it: handler(it), sock=self.far.listen(name), **options):
                return await asyncio.to_thread(lambda: read(self.near.connect(name)))

        return asyncio.run(serve())

    @if_asyncio_closes
    def test_so_it_is_however_the_handler_that_fails_has_written(self):
        async def write(writer):
            writer.write(b"half")

        async def by_itself(writer):
            await write(writer)
            raise ValueError("a bug")

        async def in_lines(writer):
            writer.writelines([b"ha", b"lf"])
            raise ValueError("a bug")

        async def in_a_task_that_fails(writer):
            await asyncio.gather(by_itself(writer))

        async def in_a_task_that_succeeds(writer):
            await asyncio.gather(write(writer))
            raise ValueError("a bug")

        for factory in {None, getattr(asyncio, "eager_task_factory", None)}:
            for handler in by_itself, in_lines, in_a_task_that_fails, in_a_task_that_succeeds:
                with self.subTest(handler=handler.__name__, factory=factory):
                    self.assertRaises(ConnectionResetError, self.answered_by, handler, factory)

    def test_the_programs_own_close_is_clean_though_its_handler_was_cancelled(self):
        async def handler(writer):
            writer.write(b"all")
            await asyncio.sleep(0)
            asyncio.current_task().add_done_callback(lambda _: writer.close())
            asyncio.current_task().cancel()
            await asyncio.sleep(30)

        self.assertEqual(self.answered_by(handler), b"all")

    def test_a_handler_that_outlives_a_failed_task_closes_cleanly(self):
        async def attempt(writer):
            writer.write(b"all")
            raise TimeoutError

        async def handler(writer):
            await asyncio.gather(attempt(writer), return_exceptions=True)
            writer.close()
            await writer.wait_closed()

        self.assertEqual(self.answered_by(handler), b"all")

    @unittest.skipUnless(hasattr(asyncio.StreamWriter, "__del__"), "it closes none")
    def test_a_writer_of_asyncio_that_a_failed_task_has_dropped_is_lost(self):
        async def request():
            _, writer = await asyncio.open_connection(sock=near)
            writer.writelines([b"ha", b"lf"])
            raise ValueError("a bug")

        async def ask():
            await asyncio.gather(request(), return_exceptions=True)
            while not near.closed:
                await asyncio.sleep(0.01)
                gc.collect()

        near, far = self.connected()
        with warnings.catch_warnings():
            warnings.simplefilter("ignore", ResourceWarning)
            asyncio.run(asyncio.wait_for(ask(), 30))
        self.assertRaises(ConnectionResetError, far.read)

    def test_the_programs_own_close_of_a_transport_is_clean_though_a_task_has_failed(self):
        async def ask():
            _, writer = await asyncio.open_connection(sock=near)

            async def request():
                writer.write(b"all")
                raise TimeoutError

            await asyncio.gather(request(), return_exceptions=True)
            writer.close()
            await writer.wait_closed()

        near, far = self.connected()
        asyncio.run(ask())
        self.assertEqual(far.read(), b"all")

    def test_a_stream_that_has_ended_costs_no_time(self):
        near, far = self.connected()
        far.shutdown(socket.SHUT_WR)
        self.assertTrue(is_readable(near))
        before = time.process_time()
        time.sleep(1)
        self.assertLess(time.process_time() - before, 0.1)

    def test_messages_stay_whole_and_bring_their_streams(self):
        near, far = self.connected(messages=True)
        reader, writer = self.far.pipe()
        near.fileno()
        for message in b"one", DATA[:300_000]:
            far.send(message)
        far.send(b"three", passing=[writer])
        self.assertEqual([near.receive()[0] for _ in range(2)], [b"one", DATA[:300_000]])
        data, (passed,) = near.receive()
        passed.write(data)
        self.assertEqual(reader.recv(9), b"three")

        near.setblocking(False)
        messages = [b"%d" % number for number in range(50)]
        for message in messages:
            near.send(message)
        self.assertEqual([far.receive()[0] for _ in messages], messages)

    def test_a_blocking_write_is_still_saved_when_it_returns(self):
        near, far = self.connected()
        os.write(near.fileno(), b"first ")
        near.write(b"second")
        self.near.abort()
        self.assertEqual(far.read(12), b"first second")
        self.assertRaises(driftline.WriterLost, far.recv, 1)

    def test_a_loss_is_no_clean_end_however_the_stream_is_read(self):
        for way in "own", "kernel", "kernel after shutdown":
            with self.subTest(way):
                near, far = self.near.socketpair()
                descriptor = near.fileno()
                if "shutdown" in way:
                    near.shutdown(socket.SHUT_WR)
                    self.assertEqual(far.recv(1), b"")
                read = near.recv if way == "own" else lambda size: os.read(descriptor, size)
                far.write(b"half")
                far.abort()
                self.assertEqual(read(9), b"half")
                self.assertRaises(ConnectionResetError, read, 9)

    def test_each_duplicate_after_fileno_hears_of_a_loss_once(self):
        first, writer = self.near.pipe()
        first.fileno()
        second = first.dup()
        writer.write(b"half")
        writer.abort()
        self.assertEqual(first.recv(9), b"half")
        for sharer in first, second, first.dup():
            self.assertRaises(driftline.WriterLost, sharer.recv, 9)
            self.assertEqual(sharer.recv(9), b"")

    def test_a_duplicate_hears_of_a_loss_that_came_to_its_original_before_fileno(self):
        first, writer = self.near.pipe()
        writer.abort()
        self.assertRaises(driftline.WriterLost, first.recv, 9)
        self.assertRaises(driftline.WriterLost, first.dup().recv, 9)
        first.fileno()
        self.assertRaises(driftline.WriterLost, first.dup().recv, 9)

    def twins(self) -> Iterator[tuple[driftline.Stream, driftline.Stream, driftline.Stream]]:
        """A stream, its duplicate and their peer, which must do the same with a `fileno()` as without."""
        for has_fileno in False, True:
            first, peer = self.near.socketpair()
            if has_fileno:
                first.fileno()
            yield first, first.dup(), peer

    def test_a_duplicates_shutdown_for_reading_leaves_its_original_every_byte(self) -> None:
        for first, second, peer in self.twins():
            peer.send(DATA)
            second.shutdown(socket.SHUT_RD)
            for stopped in second, second.dup():
                # Without a `fileno()` it is a bad descriptor.
                with contextlib.suppress(OSError):
                    self.assertEqual(stopped.recv(1), b"")
            self.assertTrue(first.read(len(DATA)) == DATA)
            first.close()
            with self.assertRaises(BrokenPipeError):
                while True:
                    peer.send(b"more")

    def test_its_shutdown_for_writing_is_the_end_only_with_its_originals(self) -> None:
        for first, second, peer in self.twins():
            second.shutdown(socket.SHUT_WR)
            self.assertRaises(OSError, second.send, b"never")
            first.send(b"more")
            first.close()
            self.assertEqual(peer.read(), b"more")

    def test_that_shutdown_holds_for_whoever_it_is_passed_to(self) -> None:
        sender, receiver = self.connected()
        for first, second, peer in self.twins():
            peer.settimeout(20)
            for stream in second, first:
                stream.shutdown(socket.SHUT_WR)
                sender.send(b"x", passing=[stream])
            passed = [receiver.receive(1)[1][0] for _ in range(2)]
            self.assertEqual(peer.read(), b"")
            for stream in first, second:
                stream.close()
            peer.send(b"ab")
            self.assertEqual([it.recv(1) for it in passed], [b"a", b"b"])

    def test_and_leaves_an_abort_no_writer_to_lose(self) -> None:
        for first, second, peer in self.twins():
            second.shutdown(socket.SHUT_WR)
            second.abort()
            first.close()
            self.assertEqual(peer.read(), b"")

    def test_its_abort_is_a_loss_that_its_original_outlives(self) -> None:
        for first, second, peer in self.twins():
            peer.send(DATA)
            second.abort()
            first.send(b"more")
            first.shutdown(socket.SHUT_WR)
            self.assertEqual(peer.recv(9), b"more")
            self.assertRaises(driftline.WriterLost, peer.recv, 9)
            self.assertTrue(first.read(len(DATA)) == DATA)

    def test_its_original_hears_of_lines_that_it_leaves_unused(self) -> None:
        for first, second, peer in self.twins():
            peer.send(b"one\ntw")
            self.assertEqual(second.readline(), b"one\n")
            # With a `fileno()` only a read that runs out of time keeps anything.
            if first._fileno is not None:
                second.settimeout(0)
                self.assertRaises(BlockingIOError, second.readline)
            second.close()
            peer.close()
            self.assertRaises(driftline.WriterLost, first.recv, 9)

    def test_messages_that_asyncio_sends_stay_whole(self) -> None:
        self.assert_whole(*self.connected(messages=True), 256 << 10)

    def test_so_do_larger_ones_once_the_stream_has_received_a_message(self) -> None:
        near, far = self.connected(messages=True)
        far.send(b"request")
        near.receive()
        self.assert_whole(near, far, len(DATA))

    def test_a_large_message_that_asyncio_sends_first_stays_whole(self) -> None:
        self.assert_whole(*self.connected(messages=True), len(DATA))

    def test_so_does_one_on_an_end_that_was_passed(self) -> None:
        (sender, receiver), (near, far) = self.connected(), self.connected(messages=True)
        with near:
            sender.send(b"end", passing=[near])
        self.assert_whole(receiver.receive()[1][0], far, len(DATA))

    def test_a_transport_that_joins_its_writes_sends_every_byte(self) -> None:
        near, far = self.connected(messages=True)

        async def send() -> None:
            _, writer = await asyncio.open_connection(sock=near)
            for _ in range(16):
                writer.write(bytes(1 << 20))
            writer.close()
            await asyncio.wait_for(writer.wait_closed(), 60)

        sent = self.pool.submit(asyncio.run, send())
        far.settimeout(60)
        self.assertEqual(len(far.read()), 16 << 20)
        sent.result()

    def test_a_send_that_fails_lets_go_of_its_buffer(self) -> None:
        (near, _far), buffer = self.connected(), bytearray(1 << 20)
        near.fileno()
        near.shutdown(socket.SHUT_WR)
        for is_blocking in True, False:
            near.setblocking(is_blocking)
            try:
                near.send(buffer)
            except BrokenPipeError:
                buffer.append(0)
        self.assertEqual(len(buffer), (1 << 20) + 2)

    def test_a_stream_is_not_passed_while_readline_holds_its_bytes(self) -> None:
        for has_fileno in False, True:
            (near, far), (sender, _receiver) = self.connected(), self.near.socketpair()
            if has_fileno:
                near.fileno()
            far.send(b"head\nbody")
            self.assertEqual(near.readline(), b"head\n")
            for _ in range(2):
                self.assertRaisesRegex(OSError, "nobody has read", sender.send, b"x", passing=[near])
            self.assertEqual(near.read(4), b"body")
            sender.send(b"x", passing=[near])

    def test_a_message_that_no_write_can_hold_is_refused_whole(self) -> None:
        near, far = self.connected(messages=True)
        near.fileno()
        near.setblocking(False)
        with self.assertRaisesRegex(OSError, "a write may hold"):
            near.send(bytes(5 << 20))
        near.close()
        self.assertIsNone(far.receive())

    def test_a_send_of_bytes_that_does_not_block_makes_no_write_of_several_mebibytes(self) -> None:
        near, _far = self.connected()
        near.fileno()
        near.setblocking(False)
        self.assertLess(near.send(DATA), 1 << 20)

    def assert_whole(self, near: driftline.Stream, far: driftline.Stream, largest: int) -> None:
        messages = [DATA[:size] for size in (5, 0, 0, *range(40_000, 90_000, 1000), largest, 0)]

        async def send() -> None:
            for message in messages:
                await asyncio.get_running_loop().sock_sendall(near, message)
            near.close()

        near.fileno()
        near.setblocking(False)
        sent = self.pool.submit(asyncio.run, send())
        self.assertTrue([data for data, _ in iter(far.receive, None)] == messages)
        sent.result()

    def test_empty_messages_are_received_after_fileno(self):
        near, far = self.connected(messages=True)
        near.fileno()
        messages = [b"", b"one", b"", b"", b"two", b""]
        for message in messages:
            far.send(message)
        far.close()
        self.assertEqual([data for data, _ in iter(near.receive, None)], messages)

    def test_a_datagram_that_passes_a_stream_goes_back_from_an_idle_sharer(self):
        idle = self.near.bind_datagram(self.id())
        busy = idle.dup()
        idle.fileno()
        self.far.connect(self.id()).send(b"request", passing=self.far.pipe())
        self.assertTrue(is_readable(idle))
        idle.close()
        busy.settimeout(3)
        self.assertEqual(busy.receive()[0], b"request")

    @with_urgent_bytes
    def test_an_empty_message_goes_back_from_an_idle_sharer(self) -> None:
        idle, far = self.near.socketpair(messages=True)
        busy = idle.dup()
        idle.fileno()
        for message in b"", b"next":
            far.send(message)
        is_readable(idle)
        idle.close()
        self.assertEqual(busy.receive()[0], b"")

    @with_urgent_bytes
    def test_so_it_does_while_that_sharer_stays(self) -> None:
        idle, far = self.near.socketpair(messages=True)
        busy = idle.dup()
        with far:
            far.send(b"")
        self.assertTrue(is_readable(idle))
        self.assertEqual((busy.receive(), busy.receive(), idle.receive()), ((b"", []), None, None))

    @with_urgent_bytes
    def test_an_empty_message_makes_a_stream_readable(self) -> None:
        for is_shared in False, True:
            near, far = self.near.socketpair(messages=True)
            if is_shared:
                near.dup().close()
            far.send(b"")
            self.assertTrue(is_readable(near))
            near.settimeout(0)
            self.assertEqual((near.receive(), is_readable(near, 0)), ((b"", []), False))

    @unittest.expectedFailure
    def test_so_it_does_on_a_kernel_without_urgent_bytes(self) -> None:
        near, far = self.near.socketpair(messages=True)
        far.send(b"")
        with mock.patch("driftline._marker.Marker.send", return_value=False):
            self.assertTrue(is_readable(near, 1))

    def test_a_read_of_the_descriptor_goes_past_empty_messages(self) -> None:
        for is_shared in False, True:
            near, far = self.near.socketpair(messages=True)
            if is_shared:
                near.dup().close()
            with far:
                for message in b"", b"", b"one", b"two", b"three", b"", b"four":
                    far.send(message)
            self.assertEqual(os.read(near.fileno(), 3), b"one")
            self.assertEqual([data for data, _ in iter(near.receive, None)], [b"two", b"three", b"", b"four"])

    def test_a_duplicate_after_fileno_gets_what_readline_has_left(self) -> None:
        near, far = self.near.socketpair()
        with far:
            far.send(b"head\nbody")
        self.assertEqual(near.readline(), b"head\n")
        self.assertRaisesRegex(OSError, "read those first", near.dup)
        near.fileno()
        twin = near.dup()
        parts = os.read(twin.fileno(), 1), near.recv(1), twin.receive(1)[0], twin.dup().read(), near.read()
        self.assertEqual(parts, (b"b", b"o", b"d", b"y", b""))

    def test_earlier_sharers_are_told_if_nobody_reads_those_bytes(self) -> None:
        near, far = self.near.socketpair()
        earlier = near.dup()
        with far:
            far.send(b"head\nbody")
        near.readline()
        near.close()
        self.assertRaises(driftline.WriterLost, earlier.read)

    def test_a_passed_stream_works_for_whichever_sharer_receives_it(self) -> None:
        for messages, taker in [(True, "busy"), (True, "idle"), (False, "busy"), (False, "idle")]:
            with self.subTest(messages=messages, taker=taker):
                (idle, far), (answers, passed) = self.near.socketpair(messages=messages), self.near.pipe()
                busy = idle.dup()
                idle.fileno()
                far.send(b"request", passing=[passed])
                passed.close()
                self.assertTrue(is_readable(idle))
                idle.settimeout(0)
                data, (answer,) = (busy if taker == "busy" else idle).receive()
                with answer:
                    answer.write(data)
                self.assertEqual(answers.read(), b"request")

    def test_a_read_of_a_sharers_descriptor_closes_the_streams_that_were_passed(self) -> None:
        (near, far), (answers, passed) = self.near.socketpair(), self.near.pipe()
        with near.dup():
            descriptor = near.fileno()
            far.send(b"request", passing=[passed])
            passed.close()
            self.assertEqual(os.read(descriptor, 64), b"request")
            self.assertEqual(answers.read(), b"")

    @with_urgent_bytes
    def test_a_message_that_an_idle_sharer_cannot_give_back_ends_nothing_cleanly(self) -> None:
        idle, far = self.near.socketpair(messages=True)
        other = idle.dup()
        idle.fileno()
        far.send(b"")
        far.close()
        self.assertTrue(is_readable(idle))
        os.close(idle.detach())
        self.assertRaises(driftline.WriterLost, other.receive)

    def test_a_write_that_was_not_saved_fails_the_flush(self):
        reader, writer = self.near.pipe()
        reader.close()
        os.write(writer.fileno(), b"unread")
        self.assertRaises(BrokenPipeError, writer.flush)
        self.assertRaises(BrokenPipeError, writer.close)

    def test_a_child_reads_and_writes_streams(self):
        (source, feed), (result, sink) = self.near.pipe(), self.near.pipe()
        with source, sink:
            child = subprocess.Popen(["cat"], stdin=source, stdout=sink)
        self.pool.submit(lambda: (feed.write(DATA), feed.close()))
        self.assertTrue(result.read() == DATA)
        self.assertEqual(child.wait(), 0)

    def test_a_child_gets_a_broken_pipe(self):
        reader, writer = self.near.pipe()
        child = subprocess.Popen(["yes"], stdout=writer, stderr=subprocess.DEVNULL)
        self.assertEqual(reader.read(2), b"y\n")
        reader.close()
        # A socket raises no SIGPIPE in a write that was already waiting.
        self.assertIn(child.wait(30), (-signal.SIGPIPE, 1))

    def test_what_is_unsaved_at_exit_is_saved_and_what_is_unfinished_is_lost(self):
        program = """if True:
            import driftline, subprocess, sys
            fifo = driftline.connect().open(sys.argv[1], "w")
            subprocess.run(["seq", "9999"], stdout=fifo)
            if sys.argv[1] == "unfinished":
                subprocess.Popen(["sleep", "2"], stdout=fifo)
        """
        numbers = b"".join(b"%d\n" % number for number in range(1, 10_000))
        for name in "finished", "unfinished":
            fifo = self.far.open(name)
            subprocess.run([sys.executable, "-c", program, name], check=True)
            self.assertTrue(fifo.read(len(numbers)) == numbers)
            if name == "finished":
                self.assertEqual(fifo.recv(1), b"")
            else:
                self.assertRaises(driftline.WriterLost, fifo.recv, 1)

    def test_tls_runs_over_streams(self):
        client_context, server_context, name = test_ssl.testing_context()
        near, far = self.connected()

        def echo():
            with server_context.wrap_socket(far, server_side=True) as server:
                server.sendall(server.makefile("rb").read(len(DATA)))

        echoed = self.pool.submit(echo)
        with client_context.wrap_socket(near, server_hostname=name) as client:
            client.sendall(DATA)
            self.assertTrue(client.makefile("rb").read() == DATA)
        echoed.result()

    def test_an_exception_that_ends_the_with_of_a_tls_socket_loses_its_stream(self) -> None:
        (near, far), (context, _, name) = self.connected(), test_ssl.testing_context()
        with contextlib.suppress(KeyError), context.wrap_socket(near, server_hostname=name, do_handshake_on_connect=False):
            raise KeyError
        self.assertRaises(driftline.WriterLost, far.read)

    def test_the_descriptor_blocks_only_if_the_stream_does(self) -> None:
        early, late = self.near.socketpair()
        early.setblocking(False)
        late.fileno()
        late.settimeout(0)
        self.assertEqual([os.get_blocking(it.fileno()) for it in (early, late.dup(), late)], [False] * 3)
        late.setblocking(True)
        self.assertTrue(os.get_blocking(late.fileno()))

    def test_a_shutdown_wakes_the_threads_that_are_blocked_in_writes(self) -> None:
        for has_fileno in False, True:
            far, near = self.connected()
            if has_fileno:
                near.fileno()
            near.sendall(bytes(4 << 20))
            writes = [self.pool.submit(near.sendall, DATA) for _ in range(2)]
            lane = near._session._link.books.lanes[near._descriptor]
            while not (lane._flying and lane._queue):
                time.sleep(0.01)
            self.pool.submit(near.shutdown, socket.SHUT_RDWR).result(30)
            for write in writes:
                self.assertIsInstance(write.exception(30), BrokenPipeError)
            self.assertEqual(len(far.read()), 4 << 20)

    def test_asyncio_serves_and_connects_with_and_without_tls(self):
        client_context, server_context, name = test_ssl.testing_context()

        async def echo(reader, writer):
            writer.write(await reader.readexactly(len(DATA)))
            await writer.drain()
            writer.close()

        async def ask(listener, **tls):
            stream = await asyncio.to_thread(self.near.connect, listener)
            reader, writer = await asyncio.open_connection(sock=stream, **tls)
            writer.write(DATA)
            self.assertTrue(await reader.read() == DATA)
            writer.close()

        async def both():
            plain, secure = self.far.listen("plain"), self.far.listen("secure")
            async with (
                await asyncio.start_server(echo, sock=plain),
                await asyncio.start_server(echo, sock=secure, ssl=server_context),
            ):
                tls = {"ssl": client_context, "server_hostname": name}
                await asyncio.gather(ask("plain"), ask("plain"), ask("secure", **tls))

        asyncio.run(asyncio.wait_for(both(), 60))

    def test_socketserver_serves_a_listener(self):
        class Shout(socketserver.StreamRequestHandler):
            def handle(self):
                self.wfile.write(self.rfile.readline().upper())

        server = socketserver.ThreadingTCPServer("", Shout, bind_and_activate=False)
        server.socket.close()
        server.socket = self.far.listen("shout")
        self.assertFalse(is_readable(server.socket, 0.1))
        threading.Thread(target=server.serve_forever).start()
        with server:
            for word in b"one\n", b"two\n":
                with self.near.connect("shout") as stream:
                    stream.write(word)
                    self.assertEqual(stream.read(), word.upper())
            server.shutdown()


if __name__ == "__main__":
    unittest.main()

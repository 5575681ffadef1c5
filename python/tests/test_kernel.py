"""Seeded random calls on a stream, and the same on `makefile` of a kernel socket pair. It needs what test_streams.py does.

The two must give the same bytes, messages and passed ends, and close the same ends. The stream alone may refuse a
`receive` or a `dup`, but only while the file holds bytes. `SEEDS` says how many runs to make.
"""

import errno
import fcntl
import os
import random
import socket
import sys
import termios
import unittest

import driftline

CALLS = 40


class Pair:
    def __init__(self, test, node, seed):
        self.test, self.node, self.draw = test, node, random.Random(seed)
        self.messages = self.draw.random() < 0.5
        self.sender, self.ours = node.socketpair(messages=self.messages)
        self.their_sender, self.theirs = socket.socketpair(type=socket.SOCK_SEQPACKET if self.messages else socket.SOCK_STREAM)
        self.file = self.theirs.makefile("rb")
        self.ours.settimeout(self.draw.choice((0, 0.002, None)))
        #: What has been sent, and not yet returned by a call.
        self.pending = b""
        #: The reading ends of the pipes whose writing ends were passed: ours, and the kernel's.
        self.pipes = []

    def in_kernel(self):
        return int.from_bytes(fcntl.ioctl(self.theirs, termios.FIONREAD, bytes(4)), sys.byteorder)

    def send(self):
        data = bytes(self.draw.choices(b"abcde\n", k=self.draw.randint(1, 12)))
        self.pending += data
        if self.draw.random() < 0.6:
            self.their_sender.send(data)
            return self.sender.send(data)
        (reader, passed), (their_reader, their_passed) = self.node.pipe(), os.pipe2(os.O_NONBLOCK)
        with passed, open(their_passed, "wb"):
            self.sender.send(data, passing=[passed])
            socket.send_fds(self.their_sender, [data], [their_passed])
        reader.settimeout(0)
        self.pipes.append((reader, os.fdopen(their_reader, "rb", 0)))

    def send_if_empty(self):
        """With two writes queued on a socket of bytes, either side may choose where a read ends."""
        if not self.pending or self.messages:
            self.send()

    def read(self):
        name, size = self.draw.choice(("read", "readline")), self.draw.randint(1, 20)
        while len(self.pending) < size and (name == "read" or b"\n" not in self.pending):
            # CPython's file is unusable after a timeout. A stream goes on as if the call had not been made.
            if self.ours.gettimeout() is not None:
                self.test.assertRaises((BlockingIOError, TimeoutError), getattr(self.ours, name), size)
                if self.pending:
                    self.test.assertTrue(is_refused(self.draw.choice((self.ours.receive, self.ours.dup))))
            self.send()
        self.agree(self.patiently(lambda: getattr(self.ours, name)(size)), getattr(self.file, name)(size))

    def receive(self):
        self.send_if_empty()
        if held := len(self.pending) - self.in_kernel():
            # A `read` of bytes has taken no more than it was asked for, where the file has read ahead.
            try:
                data, ends = self.patiently(self.ours.receive)
                self.test.assertEqual((self.messages, ends), (False, []))
            except OSError as error:
                self.test.assertEqual(error.errno, errno.EBUSY)
                data = self.patiently(lambda: self.ours.read(held))
            return self.agree(data, self.file.read(held))
        (data, ends), (their_data, their_ends, _, _) = self.patiently(self.ours.receive), socket.recv_fds(self.theirs, 99, 9)
        self.test.assertEqual(len(ends), len(their_ends))
        for end, their_end in zip(ends, their_ends, strict=True):
            with end, open(their_end, "wb") as their_end:
                end.write(data)
                their_end.write(data)
        self.agree(data, their_data)

    def go_on_with_a_duplicate(self):
        try:
            twin = self.ours.dup()
        except OSError as error:
            self.test.assertEqual(error.errno, errno.EBUSY)
            return self.test.assertLess(self.in_kernel(), len(self.pending))
        twin.settimeout(self.ours.gettimeout())
        self.ours.close()
        self.ours = twin

    def patiently(self, call):
        timeout = self.ours.gettimeout()
        self.ours.settimeout(timeout and 60)
        try:
            return call()
        finally:
            self.ours.settimeout(timeout)

    def agree(self, ours, theirs):
        self.test.assertEqual(ours, theirs)
        self.pending = self.pending[len(ours) :]
        for reader, their_reader in list(self.pipes):
            if (expected := their_reader.read()) is None:
                self.test.assertRaises(BlockingIOError, reader.recv, 1)
                continue
            self.pipes.remove((reader, their_reader))
            with reader, their_reader:
                reader.settimeout(20)
                self.test.assertEqual(reader.read(), expected)

    def play(self):
        with self.theirs, self.file:
            with self.their_sender, self.sender:
                for _ in range(CALLS):
                    self.draw.choice((self.send_if_empty, self.read, self.read, self.receive, self.go_on_with_a_duplicate))()
            with self.ours:
                self.ours.settimeout(60)
                self.agree(self.ours.read(), self.file.read())
        self.test.assertEqual((self.pending, self.pipes), (b"", []))


def is_refused(call):
    try:
        call()
    except OSError as error:
        return error.errno == errno.EBUSY
    return False


class AgainstTheKernel(unittest.TestCase):
    def test_random_calls_give_what_a_sockets_file_gives(self):
        with driftline.connect(name="n0") as node:
            for seed in range(int(os.environ.get("SEEDS", "40"))):
                with self.subTest(seed=seed):
                    Pair(self, node, seed).play()


if __name__ == "__main__":
    unittest.main()

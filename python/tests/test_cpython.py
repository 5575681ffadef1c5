"""CPython's own tests of connected sockets, run on streams between two nodes.

Each runs twice: on plain streams, and on streams that have been asked for their `fileno()`.
"""

import itertools
import unittest
from test import test_socket

import driftline

SUITES = [
    "BasicTCPTest",
    "BasicSocketPairTest",
    "BufferIOTest",
    "FileObjectClassTestCase",
    "LineBufferedFileObjectClassTestCase",
    "SmallBufferedFileObjectClassTestCase",
    "UnicodeReadFileObjectClassTestCase",
    "UnicodeWriteFileObjectClassTestCase",
    "UnicodeReadWriteFileObjectClassTestCase",
]

UNREAD = "one side writes as the other closes, which breaks a write that waits to be saved"
NOT_APPLICABLE = {
    "testRecvFromIntoEmptyBuffer": UNREAD,
    "testRecvFromIntoSmallBuffer": UNREAD,
    "testDefaults": "a stream is no instance of `socket.socket`",
    "testAttributes": "a file's `name` would be `fileno()`, which starts reading ahead",
    "testReadAfterTimeout": "a read that times out has had no effect, so the next is allowed",
    "testShutdown_overflow": "it is about the C types of CPython's own sockets",
    "testDetach": "it looks at a private attribute",
}

near, far = driftline.connect(name="n0"), driftline.connect(name="n1")
names = (f"cpython {number}" for number in itertools.count())


class OnStreams:
    """Takes the place of the suites' set-up, which makes sockets of the kernel."""

    has_fileno = False

    def prepared(self, stream):
        if self.has_fileno:
            stream.fileno()
        return stream


def set_up(self):
    self.name = next(names)
    self.serv = far.listen(self.name)
    self.serverExplicitReady()
    self.cli_conn = self.prepared(self.serv.accept()[0])


def set_up_client(self):
    self.cli = self.serv_conn = self.prepared(near.connect(self.name))


def set_up_pair(self):
    self.serv, self.cli = map(self.prepared, near.socketpair())


test_socket.SocketConnectedTest.setUp = set_up
test_socket.SocketConnectedTest.clientSetUp = set_up_client
test_socket.SocketPairTest.setUp = set_up_pair


def load_tests(loader, *_):
    tests = unittest.TestSuite()
    for name, has_fileno in itertools.product(SUITES, (False, True)):
        title = name + ("WithFileno" if has_fileno else "")
        suite = type(title, (OnStreams, getattr(test_socket, name)), {"has_fileno": has_fileno})
        tests.addTests(suite(it) for it in loader.getTestCaseNames(suite) if it not in NOT_APPLICABLE)
    return tests


if __name__ == "__main__":
    unittest.main()

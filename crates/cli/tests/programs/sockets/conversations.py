"""Both ends of connections that check every byte, and that end in every way that a connection can.

    conversations.py answer ADDRESS     prints "listening", and then the number of each conversation
    conversations.py call ADDRESS       calls until its stdin ends, and prints how many calls it made

An address is HOST:PORT, or the path of a Unix socket. A conversation's number decides all that is said in
it. Whatever goes wrong ends the process, with a line on stderr.
"""

import itertools
import os
import random
import socket
import struct
import sys
import threading
import time
import traceback

CALLERS = 8
SIZES = [0, 1, 100, 5_000, 70_000, 300_000, 1_500_000]


class Conversation:
    def __init__(self, connection, number):
        self.connection, self.dice = connection, random.Random(number)
        self.kind = self.dice.choice([self.ask, self.ask, self.tell, self.duplex, self.reset])
        self.first, self.second = (self.dice.randbytes(self.dice.choice(SIZES)) for _ in range(2))
        self.caller_leads = self.dice.random() < 0.5

    def hold(self, is_caller):
        with self.connection:
            self.kind(self.caller_leads == is_caller)

    def ask(self, leads):
        """The question ends with a half-close, and the answer with a close."""
        if leads:
            self.connection.sendall(self.first)
            self.connection.shutdown(socket.SHUT_WR)
            self.expect(self.second, then_end=True)
        else:
            self.expect(self.first, then_end=True)
            self.connection.sendall(self.second)

    def tell(self, leads):
        """The socket is closed while its bytes are still on their way."""
        if leads:
            self.connection.sendall(self.first)
        else:
            self.expect(self.first, then_end=True)

    def duplex(self, leads):
        ours, theirs = (self.first, self.second) if leads else (self.second, self.first)
        writer = threading.Thread(target=self.connection.sendall, args=[ours])
        writer.start()
        self.expect(theirs)
        writer.join()

    def reset(self, leads):
        """A reset must not pass for a close. A Unix socket has none."""
        if self.connection.family == socket.AF_UNIX:
            return self.ask(leads)
        if leads:
            self.connection.sendall(self.first)
            self.expect(b"!")
            self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            return
        self.expect(self.first)
        self.connection.sendall(b"!")
        try:
            raise AssertionError(f"read {self.connection.recv(1)} for a reset")
        except ConnectionResetError:
            pass

    def expect(self, wanted, then_end=False):
        """Dawdles at first, so that every buffer on the way fills."""
        time.sleep(random.choice([0, 0, 0, 0.02, 0.15]))
        found = receive(self.connection, len(wanted) + then_end)
        assert found == wanted, f"{self.kind.__name__}: {len(found)} bytes differ from {len(wanted)}"


def receive(connection, count):
    found = bytearray()
    while len(found) < count and (more := connection.recv(count - len(found))):
        found += more
    return bytes(found)


def parse(address):
    if "/" in address:
        return socket.AF_UNIX, address
    host, port = address.rsplit(":", 1)
    return socket.AF_INET6 if ":" in host else socket.AF_INET, (host, int(port))


def answer(family, address):
    def converse(connection):
        if not (greeting := receive(connection, 8)):
            return  # `run` was only looking whether anything listens.
        (number,) = struct.unpack("Q", greeting)
        os.write(1, f"conversation {number}\n".encode())
        Conversation(connection, number).hold(is_caller=False)

    listener = socket.create_server(address, family=family)
    print("listening", flush=True)
    while True:
        # So that moves find connections in the backlog.
        time.sleep(random.choice([0] * 12 + [0.1]))
        threading.Thread(target=converse, args=[listener.accept()[0]]).start()


def call(family, address):
    numbers, is_over = itertools.count(), threading.Event()

    def keep_calling():
        while not is_over.is_set():
            connection, number = socket.socket(family), next(numbers)
            connection.connect(address)
            assert family == socket.AF_UNIX or connection.getpeername()[:2] == address
            connection.sendall(struct.pack("Q", number))
            Conversation(connection, number).hold(is_caller=True)

    callers = [threading.Thread(target=keep_calling) for _ in range(CALLERS)]
    for caller in callers:
        caller.start()
    sys.stdin.read()
    is_over.set()
    for caller in callers:
        caller.join()
    print(f"calls {next(numbers)}")


def give_up(failure):
    traceback.print_exception(failure.exc_value)
    os._exit(1)


threading.excepthook = give_up
{"answer": answer, "call": call}[sys.argv[1]](*parse(sys.argv[2]))

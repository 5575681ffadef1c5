"""`sequences.py KIND SEED` makes seeded calls on sockets, and prints what each gives.

A line that begins with `?` has the test act, which answers with a line. `sequences.py serve 0` has the servers.
"""

import errno
import functools
import hashlib
import os
import random
import select
import socket
import sys
from collections.abc import Callable
from socket import (
    AF_INET,
    AF_INET6,
    AF_UNIX,
    IPPROTO_IP,
    IPPROTO_TCP,
    SOCK_DGRAM,
    SOL_SOCKET,
)
from typing import Any

STEPS, MOVE_EVERY = 240, 20
draw = random.Random(int(sys.argv[2]))
Option = tuple[int, int, list[int]]
COMMON: list[Option] = [(SOL_SOCKET, socket.SO_PRIORITY, [0, 3]), (SOL_SOCKET, socket.SO_REUSEADDR, [0, 1])]
FOR_IP: list[Option] = [*COMMON, (IPPROTO_IP, socket.IP_TTL, [9, 64]), (IPPROTO_IP, socket.IP_TOS, [0, 16])]
FOR_DATAGRAMS: list[Option] = [(SOL_SOCKET, socket.SO_SNDBUF, [50_000, 90_000])]
FOR_UDP: list[Option] = [(SOL_SOCKET, socket.SO_BROADCAST, [0, 1]), (IPPROTO_IP, socket.IP_MULTICAST_TTL, [1, 5])]
FOR_TCP: list[Option] = [(IPPROTO_TCP, socket.TCP_NODELAY, [0, 1]), (SOL_SOCKET, socket.SO_KEEPALIVE, [0, 1])]


def ask(what: str) -> None:
    print("?" + what, flush=True)
    print(sys.stdin.readline().strip())


def show(call: Callable[..., object], *arguments: object) -> bool:
    try:
        print(call.__name__, call(*arguments))
    except OSError as error:
        print(call.__name__, errno.errorcode[error.errno or 0])
        return False
    return True


def change(it: socket.socket, options: list[Option]) -> None:
    level, name, values = draw.choice(options)
    it.setsockopt(level, name, draw.choice(values))
    os.set_blocking(it.fileno(), draw.random() < 0.5)


def describe(it: socket.socket, options: list[Option]) -> None:
    print(it.family, os.get_blocking(it.fileno()), [it.getsockopt(*option[:2]) for option in options])


def datagrams(servers: list[tuple[int, Any]], options: list[Option]) -> Callable[[], None]:
    def make() -> tuple[socket.socket, Any]:
        family, address = draw.choice(servers)
        it = socket.socket(family, SOCK_DGRAM)
        if draw.random() < 0.7:
            it.connect(address)
        return it, address

    sockets = [make() for _ in range(4)]

    def step() -> None:
        index, what = draw.randrange(4), draw.randrange(20)
        (it, address), message = sockets[index], draw.randbytes(draw.choice([0, 1, 300]))
        sent = False
        if what < 6:
            sent = show(it.send, message)
        elif what < 9:
            sent = show(it.sendto, message, address)
        elif what < 12:
            show(it.connect, address)
        elif what < 16:
            change(it, options)
        elif what == 16:
            it.close()
            sockets[index] = make()
        elif what == 17:
            if os.fork() == 0:
                os._exit(show(it.sendto, b"child", address))
            print(sent := os.wait()[1] != 0)
        elif what == 18 and it.family == AF_UNIX:
            ask("restart")
        elif what == 19 and has_peer(it):
            it.shutdown(draw.choice([socket.SHUT_RD, socket.SHUT_RD, socket.SHUT_WR]))
        for it, _ in sockets:
            describe(it, options)
            show(it.getpeername)
            print(select.select([it], [], [], 0)[0] != [], it.family == AF_UNIX or it.getsockname()[1] != 0)
        ask("await" if sent else "look")

    return step


def serve() -> None:
    def bound(family: int, address: Any) -> socket.socket:
        it = socket.socket(family, SOCK_DGRAM)
        it.bind(address)
        return it

    os.umask(0)
    answer, lasting = "ready", [bound(AF_UNIX, "\0log"), bound(AF_INET6, ("::", 7000))]
    while answer:
        servers = [bound(AF_UNIX, "log.sock"), *lasting]
        while (order := input(answer + "\n")) in ("await", "look"):
            ready = select.select(servers, [], [], 60 if order == "await" else 0)[0]
            answer = str([(servers.index(it), it.recv(512)) for it in ready])
        servers[0].close()
        os.remove("log.sock")
        answer = "restarted" if order == "restart" else ""


def has_peer(it: socket.socket) -> bool:
    try:
        return bool(it.getpeername())
    except OSError:
        return False


class End:
    def __init__(self, it: socket.socket) -> None:
        self.socket, self.names = it, (it.getsockname(), it.getpeername())
        self.unread, self.has_ended = 0, False

    def read(self, count: int) -> None:
        data = bytearray()
        while len(data) < count:
            select.select([self.socket], [], [])
            data += (part := self.socket.recv(count - len(data)))
            assert part
        self.unread -= count
        print(hashlib.sha1(data).hexdigest())


def loops() -> Callable[[], None]:
    """How much a socket takes depends on time, so no more is left unread than any has room for."""
    options = FOR_IP + FOR_TCP

    def make() -> list[End]:
        family, bound, called = draw.choice(
            [(AF_INET, "127.0.0.5", "127.0.0.5"), (AF_INET6, "::1", "::1"), (AF_INET6, "::", "127.0.0.1")]
        )
        with socket.socket(family) as listener:
            listener.bind((bound, 0))
            listener.listen()
            caller = socket.create_connection((called, listener.getsockname()[1]))
            return [End(caller), End(listener.accept()[0])]

    pairs = [make() for _ in range(3)]

    def step() -> None:
        index, what = draw.randrange(3), draw.randrange(20)
        it, peer = draw.sample(pairs[index], 2)
        if what < 9 and it.has_ended:
            show(it.socket.send, b"x")
        elif what < 9 and peer.unread < 250_000:
            data = memoryview(draw.randbytes(draw.choice([1, 5000, 200_000])))
            peer.unread += len(data)
            while data:
                select.select([], [it.socket], [])
                data = data[it.socket.send(data) :]
        elif what < 14:
            it.read(draw.randint(0, it.unread))
        elif what < 17:
            change(it.socket, options)
        elif what < 19 and not it.has_ended and not peer.has_ended:
            it.socket.shutdown(socket.SHUT_WR)
            it.has_ended = True
        elif what == 19:
            it.read(it.unread)
            # Its close is a reset if it has left bytes unread.
            if draw.random() < 0.5 or peer.has_ended:
                peer.read(peer.unread)
            peer.socket.close()
            select.select([it.socket], [], [])
            show(it.socket.recv, 1)
            it.socket.close()
            pairs[index] = make()
        for one, other in pairs + [pair[::-1] for pair in pairs]:
            describe(one.socket, options)
            assert one.names == (one.socket.getsockname(), one.socket.getpeername())
            if one.unread or other.has_ended:
                select.select([one.socket], [], [])
            show(one.socket.recv, 1, socket.MSG_PEEK | socket.MSG_DONTWAIT)

    return step


KINDS: dict[str, Callable[[], Callable[[], None]]] = {
    "unix": functools.partial(
        datagrams, [(AF_UNIX, "log.sock"), (AF_UNIX, "\0log")], COMMON + FOR_DATAGRAMS
    ),
    "udp": functools.partial(
        datagrams,
        [(AF_INET, ("127.0.0.1", 7000)), (AF_INET6, ("::1", 7000)), (AF_INET6, ("::ffff:127.0.0.1", 7000))],
        FOR_IP + FOR_DATAGRAMS + FOR_UDP,
    ),
    "loops": loops,
}
if sys.argv[1] == "serve":
    serve()
else:
    step = KINDS[sys.argv[1]]()
    for count in range(1, STEPS):
        step()
        if count % MOVE_EVERY == 0:
            ask("move")

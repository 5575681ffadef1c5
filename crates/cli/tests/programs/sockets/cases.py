"""Programs with sockets of their own, and the servers outside the cluster that they talk to.

`cases.py CASE FAMILY` runs the function CASE as a stage, and `cases.py CASE FAMILY peer` runs CASE_peer.
Each asserts what it must see. A stage has the test act for it through `ask`.
"""

import contextlib
import ctypes
import errno
import fcntl
import functools
import hashlib
import multiprocessing
import os
import random
import select
import signal
import socket
import ssl
import struct
import sys
import termios
import threading
import time
from collections.abc import Callable, Sequence
from socket import IPPROTO_TCP, SOL_SOCKET
from typing import Any

ADDRESSES: dict[str, tuple[int, Any]] = {
    "tcp": (socket.AF_INET, ("127.0.0.5", 7000)),
    "tcp6": (socket.AF_INET6, ("::1", 7000)),
    "mapped": (socket.AF_INET6, ("::ffff:127.0.0.1", 7000)),
    "unix": (socket.AF_UNIX, "server.sock"),
    "abstract": (socket.AF_UNIX, "\0server"),
}
FAMILY, ADDRESS = ADDRESSES[sys.argv[2]]
SAVED_BYTES = 450_000
NEW_USERS_AND_NETWORK = 0x5000_0000


def ask(what: str) -> str:
    print(what, flush=True)
    return sys.stdin.readline().strip()


def is_answered() -> bool:
    return bool(select.select([sys.stdin], [], [], 0)[0])


def connect() -> socket.socket:
    connection = socket.socket(FAMILY)
    connection.connect(ADDRESS)
    return connection


def read_to_end(connection: socket.socket) -> tuple[bytes, str]:
    data = bytearray()
    try:
        while part := connection.recv(1 << 16):
            data += part
    except ConnectionResetError:
        return bytes(data), "reset"
    return bytes(data), "clean"


def echo(connection: socket.socket) -> None:
    while data := connection.recv(1 << 16):
        connection.sendall(data)
    connection.close()


def echo_all(listener: socket.socket) -> None:
    while listener in select.select([listener, sys.stdin], [], [])[0]:
        threading.Thread(target=echo, args=[listener.accept()[0]]).start()


def assert_echoes(connection: socket.socket) -> None:
    word = random.randbytes(8)
    connection.sendall(word)
    assert connection.recv(8) == word


def fill(connection: socket.socket) -> bytes:
    """Writes until all the buffers on the way are full, and returns what it wrote."""
    sent = bytearray()
    while select.select([], [connection], [], 0.3)[1]:
        data = random.randbytes(50_000)
        sent += data[: connection.send(data, socket.MSG_DONTWAIT)]
    return bytes(sent)


def until(holds: Callable[[], object]) -> None:
    while not holds():
        time.sleep(0.01)


def stream() -> None:
    connection, sent, received = connect(), hashlib.sha1(), hashlib.sha1()

    def write() -> None:
        print("move 20", flush=True)
        while not is_answered():
            data = random.randbytes(random.choice([1, 100, 70_000, 900_000]))
            connection.sendall(data)
            sent.update(data)
        connection.shutdown(socket.SHUT_WR)

    threading.Thread(target=write).start()
    while data := connection.recv(random.choice([1, 4096, 1 << 20])):
        received.update(data)
    assert sent.digest() == received.digest()


def full() -> None:
    connection, sent = connect(), b""
    for _ in range(2):
        sent += fill(connection)
        ask("move 2")
    connection.shutdown(socket.SHUT_WR)
    ask("move 2")
    assert read_to_end(connection) == (sent, "clean")


def fresh() -> None:
    print("move 20", flush=True)
    while not is_answered():
        with connect() as connection:
            assert_echoes(connection)
            time.sleep(0.002)


def tls() -> None:
    context = ssl.create_default_context(cafile="certificate.pem")
    plain = (socket.create_connection(("localhost", 7000)) for _ in range(100))
    connections = [context.wrap_socket(it, server_hostname="localhost") for it in plain]
    print("move 20", flush=True)
    while not is_answered():
        assert_echoes(random.choice(connections))
    for connection in connections:
        assert_echoes(connection)


def tls_peer(listener: socket.socket) -> None:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain("certificate.pem", "key.pem")
    echo_all(context.wrap_socket(listener, server_side=True))


def look(connection: socket.socket) -> list[object]:
    """Its names, its peer's credentials, its flags, and every option that is no measurement."""
    seen: list[object] = [connection.getsockname(), connection.getpeername()]
    seen += [fcntl.fcntl(connection, fcntl.F_GETFL), os.fstat(connection.fileno())[:6]]
    options = [(SOL_SOCKET, it) for it in [2, 3, *range(5, 22), 29, 34, 35, 38, 39]]
    options += [(IPPROTO_TCP, it) for it in [1, *range(3, 10), 13, 18, 25]] + [(0, 1), (0, 2)]
    for level, name in options:
        try:
            seen.append((level, name, connection.getsockopt(level, name, 16)))
        except OSError as error:
            seen.append(error.errno)
    return seen


def set_options(connection: socket.socket) -> None:
    for name, value in [(socket.SO_SNDBUF, 50_000), (socket.SO_RCVBUF, 60_000)]:
        connection.setsockopt(SOL_SOCKET, name, value)
    connection.setsockopt(SOL_SOCKET, socket.SO_RCVLOWAT, 2)
    connection.setsockopt(SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 7))
    connection.setsockopt(SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 90, 0))
    if connection.family == socket.AF_UNIX:
        connection.setsockopt(SOL_SOCKET, socket.SO_PASSCRED, 1)
        return
    for name in [socket.TCP_USER_TIMEOUT, socket.TCP_NOTSENT_LOWAT, socket.TCP_KEEPIDLE]:
        connection.setsockopt(IPPROTO_TCP, name, 30_000)
    connection.setsockopt(IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 7)


def state() -> None:
    connection, poller = connect(), select.epoll()
    set_options(connection)
    poller.register(connection, select.EPOLLIN)
    before = look(connection)
    for _ in range(2):
        connection.sendall(b"unread")
        assert poller.poll() == [(connection.fileno(), select.EPOLLIN)]
        ask("move 1")
        assert connection.recv(9, socket.MSG_DONTWAIT) == b"unread"
        assert look(connection) == before, (look(connection), before)


def read_urgent(connection: socket.socket) -> None:
    select.select([], [], [connection])
    assert connection.recv(1, socket.MSG_OOB) == b"!"
    assert connection.recv(9) + connection.recv(9) == b"ab"


def send_urgent(connection: socket.socket) -> None:
    for byte, flags in [(b"a", 0), (b"!", socket.MSG_OOB), (b"b", 0)]:
        connection.send(byte, flags)


def urgent() -> None:
    connection = connect()
    for _ in range(2):
        send_urgent(connection)
        select.select([], [], [connection])
        ask("stay an urgent byte")
        read_urgent(connection)
        ask("move 1")


def urgent_peer(listener: socket.socket) -> None:
    connection = listener.accept()[0]
    for _ in range(2):
        read_urgent(connection)
        send_urgent(connection)
    assert read_to_end(connection) == (b"", "clean")


def closed() -> None:
    with connect() as connection:
        ask("move 1")
        sent = fill(connection)
    ask("move 2")
    with open("part", "wb") as file:
        file.write(sent)
    os.rename("part", "sent")


def closed_peer(listener: socket.socket) -> None:
    until(lambda: os.path.exists("sent"))
    with open("sent", "rb") as file:
        os.remove("sent")
        assert read_to_end(listener.accept()[0]) == (file.read(), "clean")


def ended() -> None:
    connection = connect()
    connection.shutdown(socket.SHUT_WR)
    select.select([connection], [], [])
    ask("move 4")
    assert read_to_end(connection) == (bytes(100_000), "clean")


def ended_peer(listener: socket.socket) -> None:
    with listener.accept()[0] as connection:
        assert read_to_end(connection) == (b"", "clean")
        connection.sendall(bytes(100_000))


def piped() -> None:
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    crash(signal.SIGPIPE)


def piped_unreaped() -> None:
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    connection = connect()
    ask("move 1")
    connection.sendall(b"half")
    ask("look")
    os.kill(os.getpid(), signal.SIGPIPE)


def crash(how: int = signal.SIGKILL) -> None:
    connection = connect()
    ask("move 1")
    connection.sendall(b"half")
    os.kill(os.getpid(), how)


def crash_peer(listener: socket.socket) -> None:
    assert read_to_end(listener.accept()[0]) == (b"half", "reset")


def reset() -> None:
    connection = connect()
    ask("move 1")
    connection.sendall(b"unwanted")
    assert read_to_end(connection) == (b"half", "reset")


def reset_peer(listener: socket.socket) -> None:
    with listener.accept()[0] as connection:
        connection.recv(1)
        connection.sendall(b"half")


def broken() -> None:
    connection = connect()
    ask("move 1")
    connection.sendall(b"x")
    assert read_to_end(connection) == (b"", "clean")
    try:
        until(lambda: not connection.send(b"in vain"))
    except OSError as error:
        assert error.errno == errno.EPIPE


def broken_peer(listener: socket.socket) -> None:
    with listener.accept()[0] as connection:
        connection.recv(1)


def connect_through_a_doomed_node() -> socket.socket:
    ask("isolate")
    connection = connect()
    ask("leave")
    connection.sendall(b"x")
    until(lambda: os.path.exists("sent"))
    os.remove("sent")
    return connection


def lost() -> None:
    connection = connect_through_a_doomed_node()
    ask("kill")
    connection.sendall(b"x")
    time.sleep(1.5)
    data, ending = read_to_end(connection)
    assert (len(data), ending) == (SAVED_BYTES, "reset"), (len(data), ending)


def lost_half_closed() -> None:
    connection = connect_through_a_doomed_node()
    connection.shutdown(socket.SHUT_WR)
    ask("kill")
    assert read_to_end(connection) == (bytes(SAVED_BYTES), "reset")


def lost_in_call() -> None:
    connection = connect_through_a_doomed_node()
    buffer = bytearray(b"x" * (SAVED_BYTES + 1))

    def kill() -> None:
        until(lambda: buffer[SAVED_BYTES - 1] == 0 and is_asleep())
        ask("kill")

    threading.Thread(target=kill).start()
    assert connection.recv_into(buffer, 0, socket.MSG_WAITALL) == SAVED_BYTES
    assert read_to_end(connection) == (b"", "reset")


def lost_before_call() -> None:
    connection = connect_through_a_doomed_node()
    assert len(connection.recv(SAVED_BYTES - 10, socket.MSG_WAITALL)) == SAVED_BYTES - 10
    until(lambda: len(connection.recv(10, socket.MSG_PEEK)) == 10)
    ask("kill")
    with contextlib.suppress(BrokenPipeError):
        until(lambda: connection.send(b""))
    assert len(connection.recv(11, socket.MSG_WAITALL)) == 10
    assert read_to_end(connection) == (b"", "reset")


def connect_for_messages() -> socket.socket:
    connection = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    until(lambda: connection.connect_ex("log.sock") == 0)
    return connection


def lost_messages() -> None:
    ask("isolate")
    connection = connect_for_messages()
    ask("leave")
    connection.send(b"question")
    connection.shutdown(socket.SHUT_WR)
    until(lambda: os.path.exists("asked"))
    os.mkdir("answer")
    select.select([connection], [], [])
    ask("kill")
    time.sleep(6)
    assert connection.recv(9) == b"answer"
    assert read_to_end(connection) == (b"", "reset")


def half_closed_messages() -> None:
    connection = connect_for_messages()
    ask("move 1")
    connection.send(b"question")
    connection.shutdown(socket.SHUT_WR)
    until(lambda: os.path.exists("asked"))
    ask("move 2")
    os.mkdir("answer")
    assert read_to_end(connection) == (b"answer", "clean")


def answer_a_message() -> socket.socket:
    log = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    log.bind("log.sock")
    log.listen()
    connection = log.accept()[0]
    assert read_to_end(connection) == (b"question", "clean")
    os.mkdir("asked")
    until(lambda: os.path.exists("answer"))
    connection.send(b"answer")
    return connection


def half_closed_messages_peer(_: socket.socket) -> None:
    answer_a_message().close()


def lost_messages_peer(_: socket.socket) -> None:
    with answer_a_message():
        sys.stdin.read()


def await_taken(connection: socket.socket) -> None:
    kept = 1024 if FAMILY == socket.AF_UNIX else 0
    until(lambda: struct.unpack("i", fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)))[0] <= kept)


def lost_in_parts_peer(listener: socket.socket) -> None:
    lost_peer(listener, [170_000, 100])


def lost_peer(listener: socket.socket, parts: Sequence[int] = ()) -> None:
    connection = listener.accept()[0]
    connection.recv(1)
    for size in parts:
        connection.sendall(bytes(size - 1))
        connection.sendall(bytes(1))
        await_taken(connection)
        time.sleep(0.1)
    # An anchor only peeks at a Unix socket's last byte, which here has a small buffer to itself.
    connection.sendall(bytes(SAVED_BYTES - 1 - sum(parts)))
    connection.sendall(bytes(1))
    await_taken(connection)
    open("sent", "w").close()
    sys.stdin.read()


def refused() -> None:
    connections: list[socket.socket] = []
    for _ in range(2):
        connections.append(connect())
        for connection in connections:
            connection.sendall(b"unread")
            select.select([connection], [], [])
        # Only CRIU objects to a file that has lost the name by which it was opened, and has another.
        with open("first", "w"):
            os.link("first", "second")
            os.remove("first")
            ask("stay CRIU failed")
        os.remove("second")
        for connection in connections:
            assert connection.recv(9) == b"unread"
            assert_echoes(connection)
        ask("move 1")


def shown() -> None:
    ask("isolate")
    with connect() as connection:
        ask("look")
        assert_echoes(connection)
    ask("look")


def credentials() -> None:
    connection = connect()
    ask("move 1")
    connection.sendall(b"x")
    assert connection.recv(12)[4:] == struct.pack("II", os.getuid(), os.getgid())
    with open("/proc/self/status") as status:
        assert sum(it.startswith("Cap") and int(it.split()[1], 16) == 0 for it in status) == 4


def credentials_peer(listener: socket.socket) -> None:
    listener.setsockopt(SOL_SOCKET, socket.SO_PASSCRED, 1)
    connection = listener.accept()[0]
    connection.setsockopt(SOL_SOCKET, socket.SO_PASSCRED, 1)
    sender = connection.recvmsg(1, 64)[1][0][2]
    pid, uid, _ = struct.unpack("3I", sender)
    with open(f"/proc/{pid}/status") as status:
        assert "Uid:" + f"\t{uid}" * 4 in status.read()
    connection.sendall(sender)


def hoard() -> None:
    connections = [connect() for _ in range(100)]
    ask("move 1")
    ask("look")
    while writable := select.select([], connections, [], 0.5)[1]:
        for connection in writable:
            connection.send(bytes(1 << 20), socket.MSG_DONTWAIT)
    ask("look")
    os.kill(os.getpid(), signal.SIGKILL)


def hoard_peer(listener: socket.socket) -> None:
    connections = [listener.accept()[0] for _ in range(100)]
    while not (ready := select.select([sys.stdin], connections, []))[0]:
        for connection in ready[1]:
            try:
                connection.send(bytes(1 << 20), socket.MSG_DONTWAIT)
            except OSError:
                connections.remove(connection)


def too_many() -> None:
    connections = [connect() for _ in range(30)]
    ask("stay quota")
    for connection in connections:
        assert_echoes(connection)
    del connections[5:]
    ask("move 1")
    assert_echoes(connections[0])


def manager() -> None:
    def count(counts: dict[int, int], key: int, stop: threading.Event) -> None:
        counts[key] = done = 0
        while not stop.is_set():
            counts[key], done = counts[key] + 1, done + 1
        assert counts[key] == done

    with multiprocessing.Manager() as shared:
        counts, stop = shared.dict(), shared.Event()
        workers = [multiprocessing.Process(target=count, args=[counts, it, stop]) for it in [0, 1]]
        for worker in workers:
            worker.start()
        ask("move 20")
        stop.set()
        for worker in workers:
            worker.join()
            assert worker.exitcode == 0


def inside() -> None:
    os.chdir(os.environ["TMPDIR"])
    os.makedirs("a/b")
    for path in [os.path.abspath("a/b/absolute"), "./a/relative"]:
        listener, client = socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX)
        listener.bind(path)
        listener.listen(3)
        os.chmod(path, 0o640)
        if (child := os.fork()) == 0:
            os._exit(client.connect_ex(path))
        os.waitpid(child, 0)
        ask("stay has yet to accept a caller")
        server = listener.accept()[0]
        set_options(client)
        client.sendall(b"unread")
        client.shutdown(socket.SHUT_WR)
        before = [look(client), look(server), os.stat(path)[:7]]
        ask("move 2")
        assert [look(client), look(server), os.stat(path)[:7]] == before
        assert read_to_end(server) == (b"unread", "clean")
        socket.send_fds(server, [b"here"], [listener.fileno()])
        ask("stay has descriptors waiting")
        with socket.socket(socket.AF_UNIX) as caller:
            client.recv(4)
            caller.connect(path)
            listener.accept()[0].close()
            assert caller.getsockopt(SOL_SOCKET, socket.SO_PEERCRED) == os.getpid()


def unused() -> None:
    connection = socket.socket(FAMILY)
    set_options(connection)
    ask("move 2")
    connection.connect(ADDRESS)
    assert_echoes(connection)
    assert connection.getsockopt(IPPROTO_TCP, socket.TCP_USER_TIMEOUT) == 30_000


def uncut() -> None:
    connection = connect()

    def move_and_go_on() -> None:
        time.sleep(0.3)
        ask("move 1")
        os.mkdir("moved")

    threading.Thread(target=move_and_go_on).start()
    assert len(connection.recvmsg(30, 0, socket.MSG_WAITALL)[0]) == 30
    connection.setsockopt(SOL_SOCKET, socket.SO_RCVLOWAT, 20)
    threading.Thread(target=move_and_go_on).start()
    assert len(connection.recv(20)) == 20
    with open("large", "w+b") as file:
        file.truncate(30 << 20)
        threading.Thread(target=move_and_go_on).start()
        assert os.sendfile(connection.fileno(), file.fileno(), 0, 40 << 20) == 30 << 20
    read_to_end(connection)


def uncut_peer(listener: socket.socket) -> None:
    connection = listener.accept()[0]
    for before, after in [(10, 20), (10, 20), (0, 0)]:
        connection.sendall(bytes(before))
        until(lambda: os.path.exists("moved"))
        os.rmdir("moved")
        connection.sendall(bytes(after))
    assert len(connection.recv(30 << 20, socket.MSG_WAITALL)) == 30 << 20


def is_asleep() -> bool:
    """Whether the first thread waits in a send or a receive."""
    with open("/proc/self/syscall") as file:
        return file.read().split()[0] in ["44", "45"]


def move_in_call(then: str) -> None:
    """Has the stage moved once its first thread sleeps, and then makes a directory for the peer to see."""

    def move() -> None:
        until(is_asleep)
        ask("move 1")
        os.mkdir(then)

    threading.Thread(target=move).start()


def await_word(word: str) -> None:
    until(lambda: os.path.exists(word))
    os.rmdir(word)


def abort(connection: socket.socket) -> None:
    connection.setsockopt(SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.close()


def cut() -> None:
    for is_receiving in [True, False]:
        connection = connect()
        select.select([connection], [], [])
        move_in_call("moved")
        if is_receiving:
            assert connection.recv(30, socket.MSG_WAITALL) == b"part"
        else:
            try:
                assert 0 < connection.send(bytes(50 << 20)) < 50 << 20
            except ConnectionResetError:
                continue
        assert read_to_end(connection)[1] == "reset", is_receiving


def cut_peer(listener: socket.socket) -> None:
    for _ in range(2):
        connection = listener.accept()[0]
        connection.sendall(b"part")
        await_word("moved")
        abort(connection)


def peeks() -> None:
    connection = connect()
    select.select([connection], [], [])
    move_in_call("moved")
    assert connection.recv(8, socket.MSG_WAITALL | socket.MSG_PEEK) == b"partrest"


def peeks_peer(listener: socket.socket) -> None:
    connection = listener.accept()[0]
    connection.sendall(b"part")
    await_word("moved")
    connection.sendall(b"rest")
    read_to_end(connection)


def peeks_on() -> None:
    connection, first = connect(), threading.get_ident()
    signal.signal(signal.SIGUSR1, lambda *_: None)

    def interrupt() -> None:
        await_word("held")
        signal.pthread_kill(first, signal.SIGUSR1)

    def peek(then: str) -> int:
        move_in_call(then)
        flags = socket.MSG_WAITALL | socket.MSG_PEEK
        return int(receive(connection.fileno(), ctypes.create_string_buffer(8), 8, flags))

    receive = ctypes.CDLL(None).recv
    select.select([connection], [], [])
    threading.Thread(target=interrupt).start()
    assert peek("held") == 4
    connection.setsockopt(SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("qq", 600, 0))
    assert peek("moved") == 8


peeks_on_peer = peeks_peer


def slow_writer() -> None:
    connection = connect()
    assert connection.recv(1) == b""
    ask("move 1")
    connection.send(b"in vain")
    assert await_hang_up(connection)
    ask("move 1")
    with contextlib.suppress(ConnectionError):
        connection.send(b"again")
        raise AssertionError("the move has revived it")


def slow_writer_peer(listener: socket.socket) -> None:
    listener.accept()[0].close()


def await_hang_up(connection: socket.socket) -> bool:
    poll = select.poll()
    poll.register(connection, 0)
    return bool(poll.poll(20_000))


def unread_after_end() -> None:
    connection = connect()
    connection.send(b"request")
    ask("move 1")
    os.mkdir("moved")
    assert connection.recv(1) == b""
    os.mkdir("ended")
    assert await_hang_up(connection)
    assert read_to_end(connection) == (b"", "reset")


def unread_after_end_peer(listener: socket.socket) -> None:
    with listener.accept()[0] as connection:
        await_word("moved")
        connection.shutdown(socket.SHUT_WR)
        await_word("ended")


def both_ended(moment: str = "between", ending: str = "reset") -> None:
    """The client shuts down before its move, between that and its server's shutdown, or after both."""
    connection = connect()
    connection.send(b"request")
    steps: list[Callable[[], object]] = [lambda: ask("move 1"), lambda: os.mkdir("moved"), lambda: connection.recv(1)]
    steps.insert({"before": 0, "between": 1, "after": 3}[moment], lambda: connection.shutdown(socket.SHUT_WR))
    for step in steps:
        step()
    ask("move 2")
    os.mkdir("ended")
    await_word("closed")
    events_of(connection, select.POLLERR, 20 if ending == "reset" else 1)
    assert read_to_end(connection) == (b"", ending)


def both_ended_peer(listener: socket.socket, reads: bool = False) -> None:
    with listener.accept()[0] as connection:
        await_word("moved")
        connection.shutdown(socket.SHUT_WR)
        await_word("ended")
        assert not reads or read_to_end(connection) == (b"request", "clean")
    os.mkdir("closed")


both_ended_early, both_ended_late = (functools.partial(both_ended, it) for it in ("before", "after"))
both_ended_early_peer = both_ended_late_peer = both_ended_at_home_peer = both_ended_peer
both_ended_and_read = functools.partial(both_ended, ending="clean")
both_ended_and_read_peer = functools.partial(both_ended_peer, reads=True)


def both_ended_at_home() -> None:
    with connect() as connection:
        connection.send(b"request")
        connection.shutdown(socket.SHUT_WR)
        os.mkdir("moved")
        assert connection.recv(1) == b""
        ask("stay has yet to read")
        os.mkdir("ended")
        await_word("closed")
        assert read_to_end(connection) == (b"", "reset")
        ask("move 1")


def events_of(connection: socket.socket, events: int, seconds: int) -> int:
    """Waits for one of them, also behind a hang-up."""
    deadline, poller = time.monotonic() + seconds, select.poll()
    poller.register(connection, events)
    while not (found := sum(it for _, it in poller.poll(0)) & events) and time.monotonic() < deadline:
        time.sleep(0.01)
    return found


def deaf() -> None:
    connection = connect()
    connection.send(b"request")
    ask("move 1")
    connection.shutdown(socket.SHUT_RDWR)
    await_word("closed")
    assert events_of(connection, select.POLLERR, 2), "it has had no reset"


def deaf_peer(listener: socket.socket) -> None:
    with listener.accept()[0] as connection:
        assert events_of(connection, select.POLLRDHUP, 60)
    os.mkdir("closed")


def aborts_after_end() -> None:
    connection = connect()
    ask("move 1")
    assert events_of(connection, select.POLLIN, 60)
    connection.shutdown(socket.SHUT_WR)
    await_word("ended")
    abort(connection)
    os.mkdir("closed")


def aborts_after_end_peer(listener: socket.socket) -> None:
    connection = listener.accept()[0]
    connection.send(b"unread")
    assert events_of(connection, select.POLLRDHUP, 60)
    os.mkdir("ended")
    await_word("closed")
    assert events_of(connection, select.POLLERR, 2), "it has had no reset"


def reads_late() -> None:
    connection = connect()
    ask("move 1")
    os.mkdir("moved")
    await_word("looked")
    assert read_to_end(connection) == (b"answer", "clean")


def reads_late_peer(listener: socket.socket) -> None:
    connection = listener.accept()[0]
    await_word("moved")
    connection.send(b"answer")
    connection.shutdown(socket.SHUT_RDWR)
    is_reset = events_of(connection, select.POLLERR, 30)
    os.mkdir("looked")
    assert not is_reset, "it was reset for nothing"


def bystander() -> None:
    connection = connect()
    ask("move 1")
    sent = fill(connection)
    assert os.system("kill -9 $$") == signal.SIGKILL
    connection.shutdown(socket.SHUT_WR)
    assert read_to_end(connection) == (sent, "clean")


def shares() -> None:
    connection = connect()
    for file in [os.eventfd(0), os.pipe()[0], os.memfd_create("shared")]:
        socket.send_fds(connection, [b"x"], [file])
        connection.recv(1)
        ask("stay with a process outside its stage")
    connection.sendall(b"x")
    connection.recv(1)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as log:
        log.connect("log.sock")
        ask("move 1")
        socket.send_fds(log, [b"x"], [os.pipe()[0]])
        connection.sendall(b"y")
        connection.recv(1)
        ask("stay with a process outside its stage")


def shares_peer(listener: socket.socket) -> None:
    connection, log = listener.accept()[0], socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    log.bind("log.sock")
    kept: list[int] = []
    while (message := socket.recv_fds(connection, 1, 1))[0]:
        for file in kept:
            os.close(file)
        kept = socket.recv_fds(log, 1, 1)[1] if message[0] == b"y" else message[1]
        connection.sendall(b"x")


def marked() -> None:
    ours, theirs = socket.socketpair()
    if os.fork() == 0:
        assert ctypes.CDLL(None).unshare(NEW_USERS_AND_NETWORK) == 0
        made = socket.socket()
        made.setsockopt(SOL_SOCKET, socket.SO_MARK, 7)
        socket.send_fds(theirs, [b"x"], [made.fileno()])
        os._exit(0)
    assert os.wait()[1] == 0 and socket.recv_fds(ours, 1, 1)[1]
    ask("stay Operation not permitted")


def descriptors() -> None:
    connection = connect()
    ask("move 1")
    connection.sendall(b"x")
    assert read_to_end(connection) == (b"", "reset")


def descriptors_peer(listener: socket.socket) -> None:
    connection = listener.accept()[0]
    socket.send_fds(connection, [connection.recv(1)], [0])
    read_to_end(connection)


def pass_descriptor() -> None:
    connection = connect()
    ask("move 1")
    socket.send_fds(connection, [b"x"], [0])
    assert connection.recv(1) == b"x"


def messages() -> None:
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as log:
        until(lambda: log.connect_ex("log.sock") == 0)
        for message in [b"first", b"", bytes(100_000)]:
            ask("move 1")
            log.send(message)


def messages_peer(_: socket.socket) -> None:
    log = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    log.bind("log.sock")
    log.listen()
    log = log.accept()[0]
    assert [len(log.recv(1 << 20)) for _ in range(3)] == [5, 0, 100_000]


def be_peer(serve: Callable[[socket.socket], None]) -> None:
    if ADDRESS == "server.sock" and os.path.exists(ADDRESS):
        os.remove(ADDRESS)
    os.umask(0)
    listener = socket.socket(FAMILY)
    listener.setsockopt(SOL_SOCKET, socket.SO_REUSEADDR, 1)
    listener.bind(ADDRESS)
    listener.listen(128)
    print("ready", flush=True)
    serve(listener)


lost_half_closed_peer = lost_in_call_peer = lost_before_call_peer = lost_peer
lost_in_parts, piped_peer, piped_unreaped_peer = lost, crash_peer, crash_peer
if sys.argv[3:]:
    be_peer(globals().get(sys.argv[1] + "_peer", echo_all))
else:
    globals()[sys.argv[1]]()

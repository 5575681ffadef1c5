"""A worker for `serve --port 80`. The first line of each connection says what to do with it."""

import contextlib
import ctypes
import os
import select
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable

TCP_RTO_MAX_MS = 44


def until(holds: Callable[[], object]) -> None:
    while not holds():
        time.sleep(0.01)


def read_line(connection: socket.socket) -> str:
    line = b""
    while not line.endswith(b"\n") and (byte := connection.recv(1)):
        line += byte
    return line.decode().strip()


def count_slowly(connection: socket.socket) -> None:
    connection.sendall(b"ready\n")
    until(lambda: os.path.exists("killed"))
    connection.sendall(b"x")
    time.sleep(1.5)
    count, ending = 0, "clean"
    try:
        while data := connection.recv(1 << 16):
            count += len(data)
    except ConnectionResetError:
        ending = "reset"
    os.symlink(f"{count} {ending}", "counted")


def end(connection: socket.socket, how: str, number: int, last_words: bytes = b"half") -> None:
    connection.sendall(last_words)
    until(lambda: not os.path.exists(f"/proc/{os.getppid()}/fd/{connection.fileno()}"))
    if how == "signal":
        signal.signal(number, signal.SIG_DFL)
        os.kill(os.getpid(), number)
    if how == "return":
        ctypes.CDLL(None).exit(number)
    os._exit(number)


def run_helpers(connection: socket.socket) -> None:
    """Programs that fail or are ended, whether or not they have the connection, and a whole answer."""
    assert subprocess.call(["false"], stdout=connection) == 1
    assert subprocess.call(["sh", "-c", "kill $$"]) == -signal.SIGTERM
    if (child := os.fork()) == 0:
        os.kill(os.getpid(), signal.SIGTERM)
    assert os.waitpid(child, 0)[1] == signal.SIGTERM
    connection.sendall(b"whole")


def keep(connection: socket.socket) -> None:
    connection.sendall(b"ready\n")
    with contextlib.suppress(OSError):
        connection.recv(1)
        connection.shutdown(socket.SHUT_WR)
    os.mkdir("kept")
    time.sleep(600)


def fill(connection: socket.socket, crashes: bool = False) -> None:
    """Closes it with its last bytes still unsent."""
    while select.select([], [connection], [], 0.5)[1]:
        connection.send(bytes(50_000), socket.MSG_DONTWAIT)
    connection.close()
    os.mkdir("filled")
    if crashes:
        os.kill(os.getpid(), signal.SIGSEGV)


def sink(connection: socket.socket) -> None:
    connection.shutdown(socket.SHUT_WR)
    until(lambda: os.path.exists("scaled"))
    time.sleep(1)
    os.symlink(str(len(connection.makefile("rb").read())), "counted")


def accept_late(second: socket.socket) -> None:
    select.select([second], [], [])
    os.mkdir("called")
    until(lambda: os.path.exists("accept"))
    while True:
        connection = second.accept()[0]
        serve(connection, read_line(connection))


def serve(connection: socket.socket, order: str) -> None:
    with connection:
        if order == "echo":
            while data := connection.recv(1 << 16):
                connection.sendall(data)
        elif order == "describe":
            defers = listener.getsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT)
            host, port = connection.getpeername()[:2]
            connection.sendall(f"{host} {port} {listener.getsockname()[1]} {defers}".encode())
        elif order.startswith("fetch"):
            with socket.create_connection(("localhost", int(order.split()[1]))) as backend:
                connection.sendall(backend.recv(9))
        elif order.startswith("end"):
            end(connection, order.split()[1], int(order.split()[2]))
        elif order == "helpers":
            run_helpers(connection)
        elif order == "missing":
            subprocess.call("/no/such/script 2>/dev/null; true", shell=True, stdout=connection)
            connection.sendall(b"whole")
        elif order == "background":
            if os.fork() == 0:
                end(connection, "exit", 1, b"")
            connection.sendall(b"whole")
        elif order == "sink":
            sink(connection)
        elif order == "fill":
            fill(connection)
        elif order == "hasty":
            # Since Linux 6.15 this has the kernel give a closed socket up after seconds, and not after minutes.
            with contextlib.suppress(OSError):
                connection.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MAX_MS, 1000)
            fill(connection)
        elif order == "top up":
            while select.select([], [connection], [], 1)[1]:
                connection.send(bytes(50_000), socket.MSG_DONTWAIT)
            os.mkdir("filled")
            select.select([], [connection], [])
            os.mkdir("writable")
        elif order == "impatient":
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1500)
            connection.sendall(bytes(20_000_000))
        elif order == "moved":
            connection.sendall(b"ready\n")
            connection.recv(1)
            fill(connection)
        elif order == "fill and crash":
            fill(connection, crashes=True)
        elif order == "keep":
            keep(connection)
        elif order == "count":
            count_slowly(connection)
        elif order.startswith("crash"):
            connection.sendall(bytes(int(order.split()[1])))
            os.kill(os.getpid(), signal.SIGSEGV)
            time.sleep(600)


def accept_all() -> None:
    while True:
        connection = listener.accept()[0]
        order = read_line(connection)
        if order == "close":
            listener.close()
            serve(connection, "echo")
            time.sleep(600)
        if order == "stall":
            connection.sendall(b"ready\n")
            connection.recv(1)
        if "forks" not in sys.argv:
            threading.Thread(target=serve, args=[connection, order]).start()
        elif os.fork():
            connection.close()
            os.wait()
        else:
            serve(connection, order)
            os._exit(0)


if "dual" in sys.argv:
    listener = socket.create_server(("", 80), family=socket.AF_INET6, dualstack_ipv6=True)
else:
    listener = socket.create_server(("127.0.0.1", 80))
listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 63)
if "control" in sys.argv:
    control = socket.socket(socket.AF_UNIX)
    control.bind("control.sock")
    control.listen()
    threading.Thread(target=lambda: serve(control.accept()[0], "echo")).start()
if "second" in sys.argv:
    second = socket.create_server(("::", 80), family=socket.AF_INET6)
    threading.Thread(target=accept_late, args=[second]).start()
if "zombie" in sys.argv and os.fork() == 0:
    os._exit(3)
if "one_core" in sys.argv:
    # There a later socket has a higher inode.
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
while "master" in sys.argv and os.fork():
    os.wait()
accept_all()

"""A worker for `serve --port 80`. The first line of each connection says what to do with it."""

import os
import signal
import socket
import sys
import threading
import time


def read_line(connection: socket.socket) -> str:
    line = b""
    while not line.endswith(b"\n") and (byte := connection.recv(1)):
        line += byte
    return line.decode().strip()


def count_slowly(connection: socket.socket) -> None:
    connection.sendall(b"ready\n")
    while not os.path.exists("killed"):
        time.sleep(0.01)
    connection.sendall(b"x")
    time.sleep(1.5)
    count, ending = 0, "clean"
    try:
        while data := connection.recv(1 << 16):
            count += len(data)
    except ConnectionResetError:
        ending = "reset"
    os.symlink(f"{count} {ending}", "counted")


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
while "master" in sys.argv and os.fork():
    os.wait()
accept_all()

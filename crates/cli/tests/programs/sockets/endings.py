"""Each way in which one side can end a connection, and what the other side then sees.

`endings.py SIDE FAMILY ADDRESS` has one connection for each cell. Both sides go through the same steps, each once the
test has made a file of that name, and write what they have seen to `SIDE.seen`.
"""

import itertools
import os
import select
import socket
import struct
import sys
import time
from collections.abc import Callable

SIDE, FAMILY, ADDRESS = sys.argv[1:4]
IS_UNIX = FAMILY == "unix"
WAYS = ["close", "close_unread", "shut_writing", "shut_reading", "shut_both", "abort", "exit"]
# Who ends it, in which way, and whether the other has shut its own side down before.
CELLS = list(itertools.product(["client", "server"], WAYS, [False, True]))
KEPT: list[socket.socket] = []


def until(holds: Callable[[], object]) -> None:
    began = time.monotonic()
    while not holds():
        assert time.monotonic() < began + 120
        time.sleep(0.01)


def step(done: str, following: str) -> None:
    open(f"{SIDE}.{done}", "w").close()
    until(lambda: os.path.exists(following))


def open_all(count: int) -> list[socket.socket]:
    host, _, port = ADDRESS.rpartition(":")
    family, address = (socket.AF_UNIX, ADDRESS) if IS_UNIX else (socket.AF_INET, (host, int(port)))
    if SIDE == "client":
        connections = [socket.socket(family) for _ in range(count)]
        for connection in connections:
            connection.connect(address)
            assert connection.recv(1) == b"."
        return connections
    os.umask(0)
    listener = socket.create_server(address, family=family)
    open("server.listening", "w").close()
    connections = []
    for _ in range(count):
        connections.append(listener.accept()[0])
        connections[-1].sendall(b".")
    KEPT.append(listener)
    return connections


def await_event(connection: socket.socket, event: int) -> None:
    poller = select.poll()
    poller.register(connection, event)
    assert poller.poll(120_000)


def end(connection: socket.socket, way: str, is_half_closed: bool) -> None:
    await_event(connection, select.POLLRDHUP if is_half_closed else select.POLLIN)
    if way != "close_unread":
        assert connection.recv(5) == b"first"
    connection.sendall(b"last")
    if way == "abort":
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    if way.startswith("shut"):
        connection.shutdown(["shut_reading", "shut_writing", "shut_both"].index(way))
    elif way != "exit":
        connection.close()
    elif child := os.fork():
        connection.close()
        os.waitpid(child, 0)
    else:
        until(lambda: not os.path.exists(f"/proc/{os.getppid()}/fd/{connection.fileno()}"))
        os._exit(0)


def refuses(connection: socket.socket) -> bool:
    try:
        connection.send(b"" if IS_UNIX else b"in vain")
    except (BrokenPipeError, ConnectionResetError):
        return True
    return False


def observe(connection: socket.socket, way: str, is_half_closed: bool) -> str:
    seen = connection.recv(4).decode()
    try:
        seen += " open" if way == "shut_reading" else " more" if connection.recv(1) else " end"
    except ConnectionResetError:
        seen += " reset"
    if way == "shut_writing" and not is_half_closed:
        connection.sendall(b"more")
    elif IS_UNIX or not way.startswith("shut"):
        until(lambda: refuses(connection))
    return seen


def main() -> None:
    cells = list(zip(open_all(len(CELLS)), CELLS, strict=True))
    ours = [(connection, *cell[1:]) for connection, cell in cells if cell[0] == SIDE]
    theirs = [(connection, *cell[1:]) for connection, cell in cells if cell[0] != SIDE]
    step("connected", "act")
    for connection, _, is_half_closed in theirs:
        connection.sendall(b"first")
        if is_half_closed:
            connection.shutdown(socket.SHUT_WR)
    for cell in ours:
        end(*cell)
    step("acted", "observe")
    lines = [f"{way} {is_half_closed}: {observe(it, way, is_half_closed)}\n" for it, way, is_half_closed in theirs]
    for connection, way, is_half_closed in ours:
        if way == "shut_writing":
            lines.append(f"after its own {way} {is_half_closed}: {connection.recv(4)!r}\n")
    with open(f"{SIDE}.seen", "w") as file:
        file.writelines(lines)
    step("observed", "leave")


if __name__ == "__main__":
    main()

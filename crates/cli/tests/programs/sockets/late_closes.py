"""What one side of a Unix connection sees of the other's close, after each pair of shutdowns.

It has the arguments and the steps of `endings.py`. The shutdowns come before the step `connected`.
"""

import itertools
import os
import select
import socket
import sys
import time

SIDE, _, ADDRESS = sys.argv[1:4]
OTHER = "client" if SIDE == "server" else "server"
SHUTDOWNS = ["no", "RD", "WR", "RDWR"]
# Who closes, its shutdown, that of the other, and whether it leaves bytes unread.
CELLS = list(itertools.product(["client", "server"], SHUTDOWNS, SHUTDOWNS, ["read", "unread"]))


def until(holds, seconds=120):
    began = time.monotonic()
    while not (result := holds()) and time.monotonic() < began + seconds:
        time.sleep(0.01)
    return result


def step(done, following):
    open(f"{SIDE}.{done}", "w").close()
    assert until(lambda: os.path.exists(following))


def has(connection, event):
    poller = select.poll()
    poller.register(connection, event)
    return any(events & event for _, events in poller.poll(0))


def refuses(connection):
    try:
        connection.send(b"")
    except BrokenPipeError:
        return True
    return False


def open_one():
    if SIDE == "server":
        connection = listener.accept()[0]
        connection.sendall(b".")
    else:
        connection = socket.socket(socket.AF_UNIX)
        connection.connect(ADDRESS)
        assert connection.recv(1) == b"."
    return connection


os.umask(0)
if SIDE == "server":
    listener = socket.create_server(ADDRESS, family=socket.AF_UNIX)
    open("server.listening", "w").close()
cells = [(open_one(), closer == SIDE, *rest) for closer, *rest in CELLS]
for connection, closes, *_ in cells:
    closes or connection.sendall(b"bytes")
for connection, closes, *_ in cells:
    assert not closes or until(lambda it=connection: has(it, select.POLLIN))
step("sent", f"{OTHER}.sent")
for connection, closes, closers, others, _ in cells:
    if (own := closers if closes else others) != "no":
        connection.shutdown(getattr(socket, f"SHUT_{own}"))
for connection, closes, closers, others, _ in cells:
    theirs = others if closes else closers
    assert "WR" not in theirs or until(lambda it=connection: has(it, select.POLLRDHUP))
    assert "RD" not in theirs or until(lambda it=connection: refuses(it))
step("connected", "act")
for connection, closes, *_, fate in cells:
    if closes:
        assert fate == "unread" or connection.recv(5) == b"bytes"
        connection.close()
step("acted", "observe")
watched = [cell for cell in cells if not cell[1]]
until(lambda: all(has(cell[0], select.POLLERR if cell[-1] == "unread" else select.POLLHUP) for cell in watched), 20)
with open(f"{SIDE}.seen", "w") as file:
    for connection, _, closers, others, fate in watched:
        error = connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
        print(f"{closers} {others} {fate}: {'reset' if error else 'clean'} {refuses(connection)}", file=file)
step("observed", "leave")

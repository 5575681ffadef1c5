"""What one side of a connection sees when the other is killed or lost.

`losses.py SIDE FAMILY ADDRESS VICTIM` has one connection for each cell. Both sides go through the steps of `endings.py`,
but the victim is struck before the last.
"""

import itertools
import select
import socket
import sys

from endings import SIDE, await_event, open_all, step

# Whether the victim leaves bytes unread, and whether the other has shut its own side down.
CELLS = list(itertools.product([False, True], repeat=2))


def ending(connection: socket.socket) -> str:
    try:
        return "more" if connection.recv(1) else "end"
    except ConnectionResetError:
        return "reset"


if SIDE == "client":
    step("begun", "connect")
connections = open_all(len(CELLS))
step("connected", "act")
for connection, (has_unread, is_half_closed) in zip(connections, CELLS, strict=True):
    if SIDE == sys.argv[4]:
        if has_unread or is_half_closed:
            await_event(connection, select.POLLRDHUP if is_half_closed else select.POLLIN)
        connection.sendall(b"last")
    else:
        connection.sendall(b"first" * has_unread)
        if is_half_closed:
            connection.shutdown(socket.SHUT_WR)
        assert connection.recv(4) == b"last"
step("acted", "observe")
if SIDE != sys.argv[4]:
    with open(f"{SIDE}.seen", "w") as file:
        file.write(" ".join(map(ending, connections)))
step("observed", "leave")

"""Starts a child on the node that is named, and talks to it over a socket.

    python3 shout.py n1
"""

import socket
import sys

import driftline

node = driftline.connect()
if inherited := node.inherited():
    with inherited[0] as parent:
        for line in parent:
            parent.write(node.name.encode() + b": " + line.upper())
else:
    ours, theirs = node.socketpair()
    node.spawn([sys.executable, __file__], give=[theirs], on=sys.argv[1])
    ours.sendall(b"hello\nworld\n")
    ours.shutdown(socket.SHUT_WR)
    print(ours.read().decode(), end="")

"""What stands for an empty message in a socket pair that carries only bytes.

It is an urgent byte, which makes a socket readable and which a read skips. It is always alone in the socket.
"""

import contextlib
import fcntl
import socket
import struct
import termios


class Marker:
    def __init__(self, inner: socket.socket, outer: socket.socket) -> None:
        self._inner, self._outer = inner, outer
        self.is_sent = False
        #: Some kernels go on counting an urgent byte that a read has skipped.
        self._miscount = 0

    def send(self) -> bool:
        """This fails before Linux 5.15, and without `CONFIG_AF_UNIX_OOB`."""
        with contextlib.suppress(OSError):
            self._inner.send(b"\0", socket.MSG_OOB | socket.MSG_NOSIGNAL)
            self.is_sent = True
        return self.is_sent

    def take_out(self) -> None:
        """One that a read has skipped stays sent."""
        if self.is_sent and self._inner.fileno() >= 0 and has_unread(self._inner):
            for flags in socket.MSG_OOB, 0:
                with contextlib.suppress(OSError):
                    self._outer.recv(1, flags | socket.MSG_DONTWAIT)
            self.forget()

    def forget(self) -> None:
        """It has left the socket."""
        if self.is_sent:
            self.is_sent, self._miscount = False, queued(self._outer)

    def other_bytes(self) -> int:
        """How many the outer end has to read."""
        return 0 if self.is_sent else max(queued(self._outer) - self._miscount, 0)


def queued(end: socket.socket) -> int:
    try:
        return int(struct.unpack("i", fcntl.ioctl(end, termios.FIONREAD, bytes(4)))[0])
    except (OSError, ValueError):
        return 0  # It is closed.


def has_unread(end: socket.socket) -> bool:
    """Whether its peer has yet to read all that it has sent. The kernel counts memory, and not bytes."""
    return bool(struct.unpack("i", fcntl.ioctl(end, termios.TIOCOUTQ, bytes(4)))[0] > 1)

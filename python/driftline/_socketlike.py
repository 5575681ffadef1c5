"""The parts of a socket's interface that say nothing of a stream, but that libraries ask for."""

import errno
import os
import socket


class SocketLike:
    """It passes for an unnamed Unix socket."""

    family, type, proto = socket.AF_UNIX, socket.SOCK_STREAM, 0

    def getsockname(self):
        if self.closed:
            self._number()  # It fails.
        return ""

    getpeername = getsockname

    def getsockopt(self, level, option):
        known = {socket.SO_TYPE: socket.SOCK_STREAM, socket.SO_ERROR: 0}
        if level != socket.SOL_SOCKET or option not in known:
            raise OSError(errno.ENOPROTOOPT, os.strerror(errno.ENOPROTOOPT))
        return known[option]

    def setsockopt(self, level, option, value):
        """Accepts those that ask for what is so anyway."""
        if (level, option) not in (
            (socket.IPPROTO_TCP, socket.TCP_NODELAY),
            (socket.SOL_SOCKET, socket.SO_KEEPALIVE),
            (socket.SOL_SOCKET, socket.SO_REUSEADDR),
        ):
            raise OSError(errno.ENOPROTOOPT, os.strerror(errno.ENOPROTOOPT))


class StreamLike(SocketLike):
    """The variants of `recv` and `send`."""

    def recv_into(self, buffer, nbytes=0, flags=0):
        view = memoryview(buffer).cast("B")
        if not 0 <= nbytes <= len(view):
            raise ValueError("the buffer has no room for so many bytes")
        check_flags(flags)

        def copy(data):
            view[: len(data)] = data
            return len(data)

        return self._read(nbytes or len(view), shape=copy)

    def recvfrom(self, size, flags=0):
        return self.recv(size, flags), None

    def recvfrom_into(self, buffer, nbytes=0, flags=0):
        return self.recv_into(buffer, nbytes, flags), None

    def sendmsg(self, buffers):
        return self.send(b"".join(buffers))


def check_flags(flags):
    if flags:
        raise OSError(errno.EOPNOTSUPP, "a stream takes no flags")

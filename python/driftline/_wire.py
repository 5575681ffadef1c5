"""The local API's frames, and finding the node to send them to. docs/local-api.md defines them."""

import enum
import os
import socket
import struct
import typing
from math import ceil
from struct import pack, unpack_from

from ._errors import Cause, failure

VERSION = 1
DATA_BYTES_MAX = 4 << 20
NUMBERS_MAX = 0xFFFF
NO_TIMEOUT = (1 << 64) - 1
#: For a node that was dialled to take the program, within the five seconds that an error may take.
_JOIN_SECONDS = 4.5
SILENT = f"the node did not answer within {_JOIN_SECONDS}s; it is paused or overloaded, so try again"

_HEADER = struct.Struct("<IHH")
_SUFFIX = ".clients"


class Kind(enum.IntEnum):
    HELLO, CANCEL, STATE, NOT_SAVED, RESTORED, NOT_RESTORED, THREAD, CLOSING = range(1, 9)
    PIPE, SOCKET_PAIR, DUPLICATE, SPAWN, WRITE, READ, RECOVER, SHUTDOWN = range(16, 24)
    CLOSE, ABANDON, STATUS, WAIT, OPEN_FIFO, BIND_DATAGRAM, LISTEN = range(24, 31)
    JOIN_LISTENER, ACCEPT, CONNECT, EXIT, NODES, LAUNCH, FORFEIT, BORROW, GIVE_BACK = range(31, 40)
    READ_AT, BORROW_BYTES, REDEEM, RESERVE = range(40, 44)
    WELCOME, RESTORE, FREEZE, RUN, DEPARTED, GOODBYE = range(64, 70)
    DONE, OPENED, DATA, END, SET_ASIDE, FAILED, MESSAGE, WITHHELD = range(80, 88)


class Reply(typing.NamedTuple):
    kind: int
    numbers: tuple = ()
    data: bytes = b""

    @property
    def cause(self):
        """`None` unless the call failed."""
        return self.numbers[0] if self.kind == Kind.FAILED else None

    @property
    def opened(self):
        """The descriptors that it brings."""
        return self.numbers if self.kind in (Kind.OPENED, Kind.DATA) else ()

    @property
    def input_size(self) -> int:
        """How much it has taken from a stream. An empty message counts as one byte, as it does to the node."""
        if self.kind == Kind.SET_ASIDE or isinstance(self, Message):
            return max(len(self.data), 1)
        return len(self.data) if self.kind == Kind.DATA else 0

    def error(self):
        return failure(self.cause, self.data.decode(errors="replace"))


class Message(Reply):
    """A reply of the kind `DATA` whose data is one whole message, or the rest of one."""


class Withheld(Reply):
    """A borrowed reply of the kind `DATA`, whose descriptors have stayed in the stream."""


class WithheldMessage(Message):
    """The same of a message. Subclasses of a named tuple cannot be combined."""


DONE = Reply(Kind.DONE)


def failed(cause, message):
    return Reply(Kind.FAILED, (int(cause),), message.encode())


def check_size(numbers, data):
    if len(data) > DATA_BYTES_MAX:
        problem = f"a write may hold {DATA_BYTES_MAX} bytes, not {len(data)}; split it"
        raise failure(Cause.TOO_LARGE, problem)
    if len(numbers) > NUMBERS_MAX:
        raise failure(Cause.INVALID, "too many endpoints for one call")
    # A number that fits in no frame is the caller's mistake, so it must be raised in the caller's thread.
    head(0, numbers, 0)


def head(kind, numbers, data_bytes):
    return pack(f"<IHH{len(numbers)}Q", data_bytes, kind, len(numbers), *numbers)


def take_frame(buffer):
    """Removes the first frame from a bytearray, if it is whole: its kind, numbers and data."""
    if len(buffer) < _HEADER.size:
        return None
    size, kind, count = _HEADER.unpack_from(buffer)
    start = _HEADER.size + 8 * count
    if len(buffer) < start + size:
        return None
    numbers = unpack_from(f"<{count}Q", buffer, _HEADER.size)
    data = bytes(memoryview(buffer)[start : start + size])
    del buffer[: start + size]
    return kind, numbers, data


def timeout(seconds):
    if seconds is None:
        return NO_TIMEOUT
    if seconds < 0:
        raise ValueError("a timeout cannot be negative")
    return ceil(min(seconds * 1e6, NO_TIMEOUT))


def command(argv, cwd, env):
    """The count of arguments, and the bytes."""
    # A step that starts a child must make the same call on a move's target, whose node sets these two anew.
    pairs = (f"{name}={value}" for name, value in env.items() if name not in ("DRIFTLINE_SOCKET", "DRIFTLINE_STARTED_BY"))
    words = [os.path.abspath(cwd), *argv, *sorted(pairs)]
    words += umask()
    data = b"".join(os.fsencode(word) + b"\0" for word in words)
    if not argv or data.count(0) != len(words) or len(data) > 256 << 10:
        raise ValueError("a command needs a program, no zero bytes, and under 256 KiB in all")
    return len(argv) - 1, data


def umask():
    """As a list of one word, or of none. `os.umask` can read it only by changing it."""
    try:
        with open("/proc/thread-self/status", "rb") as status:
            return [line.split()[1] for line in status if line.startswith(b"Umask:")]
    except OSError:
        return []


def dial(path, name):
    """Without a path or a name, goes by the environment. Also returns how long to wait for a welcome, if not for ever."""
    if path is None and name is None and (handed_over := _handed_over()):
        return handed_over, None
    path = path or (name is None and os.environ.get("DRIFTLINE_SOCKET"))
    guessed = not path and "DRIFTLINE_DIR" not in os.environ
    path = os.fspath(path or _in_cluster_directory(name))
    connection = socket.socket(socket.AF_UNIX)
    connection.settimeout(None)
    # This bounds the wait for room in the node's backlog.
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, pack("ll", *divmod(timeout(_JOIN_SECONDS), 10**6)))
    try:
        connection.connect(path)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, pack("ll", 0, 0))
        # Under a shared /tmp, someone else may have made the directory first.
        if guessed and _peer(connection)[1] not in (0, os.geteuid()):
            raise OSError("it is another user's")
    except OSError as error:
        connection.close()
        if isinstance(error, BlockingIOError):
            raise failure(Cause.TIMED_OUT, SILENT) from None
        advice = "start one with `driftline up`, or set DRIFTLINE_SOCKET"
        problem = f"cannot reach a node at {path} ({error}); {advice}"
        raise failure(Cause.DISCONNECTED, problem) from None
    return connection, _JOIN_SECONDS


def _in_cluster_directory(name):
    ours = os.path.join(os.environ.get("TMPDIR", "/tmp"), f"driftline-{os.geteuid()}")
    in_use = next(filter(_nodes_in, [ours, "/run/driftline"]), ours)
    directory = os.environ.get("DRIFTLINE_DIR", in_use)
    name = name or os.environ.get("DRIFTLINE_NODE") or min(_nodes_in(directory), default="n0")
    return os.path.join(directory, "sockets", name + _SUFFIX)


def _nodes_in(directory):
    try:
        found = os.listdir(os.path.join(directory, "sockets"))
    except OSError:
        return []
    return [name.removesuffix(_SUFFIX) for name in found if name.endswith(_SUFFIX)]


def _handed_over():
    """A process that a node has started has its connection as its standard input."""
    node = os.environ.get("DRIFTLINE_STARTED_BY")
    if not node or not os.readlink("/proc/self/fd/0").startswith("socket:"):
        return None
    connection = socket.socket(fileno=os.dup(0))
    if str(_peer(connection)[0]) != node:
        connection.close()
        return None
    connection.settimeout(None)
    # No child must inherit it, or the node would not notice our death.
    with open(os.devnull, "rb") as nothing:
        os.dup2(nothing.fileno(), 0)
    return connection


def _peer(connection):
    return struct.unpack("iII", connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))

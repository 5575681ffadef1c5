"""Failures, as the `OSError`s that a POSIX programmer expects. Each has a `cause` as well."""

import enum
import errno


class Cause(enum.IntEnum):
    """A call that failed has had no effect, unless its cause is `UNKNOWN`."""

    def __new__(cls, number, nearest):
        cause = int.__new__(cls, number)
        cause._value_, cause.errno = number, nearest
        return cause

    BAD_DESCRIPTOR = 1, errno.EBADF
    BUSY = 2, errno.EBUSY
    TOO_LARGE = 3, errno.EMSGSIZE
    INVALID = 4, errno.EINVAL
    WOULD_BLOCK = 5, errno.EAGAIN
    TIMED_OUT = 6, errno.ETIMEDOUT
    CANCELLED = 7, errno.ECANCELED
    EARLIER_REFUSED = 8, errno.ECANCELED
    OVERLOADED = 9, errno.ENOBUFS
    TOO_MANY_DESCRIPTORS = 10, errno.EMFILE
    BROKEN_PIPE = 11, errno.EPIPE
    LOST = 12, errno.ECONNRESET
    UNKNOWN = 13, errno.ECONNRESET
    WRITER_LOST = 14, errno.ECONNRESET
    NAME_IN_USE = 15, errno.EADDRINUSE
    NO_SUCH_NAME = 16, errno.ENOENT
    WRONG_KIND = 17, errno.EPROTOTYPE
    CONNECTION_REFUSED = 18, errno.ECONNREFUSED
    BACKLOG_FULL = 19, errno.EAGAIN
    ARBITER_UNAVAILABLE = 20, errno.ENETDOWN
    NO_SUCH_NODE = 21, errno.EHOSTUNREACH
    DISCONNECTED = 22, errno.ECONNABORTED
    DENIED = 23, errno.EACCES
    OVER_QUOTA = 24, errno.EDQUOT
    CUT_OFF = 25, errno.ENETUNREACH
    SKIPPED = 26, errno.ECONNRESET


#: The call ended before it had done anything.
EXPIRED = (Cause.CANCELLED, Cause.TIMED_OUT, Cause.WOULD_BLOCK)
#: The node has turned a read away for now, and the stream goes on.
REFUSED = (Cause.OVERLOADED, Cause.ARBITER_UNAVAILABLE, Cause.TOO_MANY_DESCRIPTORS)
HOLDS_BYTES = "the stream holds bytes that `read`, `readline` or `recv` has taken ahead; read those first"
#: Each reader is told of it once, and then gets the end.
BEFORE_THE_END = (Cause.WRITER_LOST, Cause.SKIPPED)
#: No later write on the endpoint can succeed.
FINAL = (Cause.BAD_DESCRIPTOR, Cause.BROKEN_PIPE, Cause.LOST, Cause.DISCONNECTED)
#: The node had no room for the write, or for the one before it.
NO_ROOM = (Cause.OVERLOADED, Cause.EARLIER_REFUSED)


class WriteUnknown(ConnectionResetError):
    """The write was delivered whole or not at all, and nobody can say which.

    A `write` of over 4 MiB that stopped part of the way says how far it got in `characters_written`.
    """


class WriterLost(ConnectionResetError):
    """A writer died, or another reader left with bytes unused. This comes once; then the stream ends."""


class Skipped(WriterLost):
    """Every writer closed, but another reader has not confirmed the bytes that it was sent.

    Like its base class it comes once, before the end. `Stream.recover` fetches those bytes.
    """


class CutOff(ConnectionError):
    """The nodes that keep a shared stream are out of reach. A later read may still get its saved bytes."""


#: The causes that have an exception of their own.
_KINDS = {
    Cause.UNKNOWN: WriteUnknown,
    Cause.WRITER_LOST: WriterLost,
    Cause.SKIPPED: Skipped,
    Cause.CUT_OFF: CutOff,
}


def failure(cause, message):
    cause = Cause(cause)
    error = _KINDS.get(cause, OSError)(cause.errno, message)
    error.cause = cause
    return error


def cause_of(error):
    """`None` for an `OSError` that a signal handler raised."""
    return getattr(error, "cause", None)

"""What is left of a connection between the functions of `atexit` and the end of the OS process.

The interpreter finalizes the program's objects then, and they may still write. The pump's thread does not
outlive that, so the main thread makes their calls itself, and the C library's `exit` sends the `Exit`.
The standard library is being taken apart meanwhile, so what is needed of it is bound here beforehand.
"""

import builtins
import socket
import sys
from socket import MSG_NOSIGNAL, SHUT_RDWR
from threading import get_ident

from . import _wire
from ._errors import NO_ROOM, Cause
from ._wire import DONE, Kind

_RECEIVE_BYTES = 64 << 10
_RETRY_MICROS = 2_000
_EXITING = _wire.failed(Cause.DISCONNECTED, "this process is exiting")


def find_libc():
    """`None` if the C library cannot be asked to do something at the exit."""
    try:
        import ctypes

        libc = ctypes.CDLL(None)
        libc.fdopen.restype = type("File", (ctypes.c_void_p,), {})
        return libc if hasattr(libc, "__cxa_atexit") else None
    except (ImportError, OSError, AttributeError):
        return None


def exit_at_the_end(libc, descriptor):
    """Has `exit` send the frame and wait for its answer. Its functions run last to first."""
    head = _wire.head(Kind.EXIT, (), 0)
    sending, receiving = libc.fdopen(descriptor, b"w"), libc.fdopen(descriptor, b"r")
    if sending and receiving:
        libc.fwrite(head, len(head), 1, sending)
        libc.__cxa_atexit(libc.fgetc, receiving, None)
        libc.__cxa_atexit(libc.fflush, sending, None)


def exit_if_successful(libc, descriptor):
    """Python tells nobody the status of a `SystemExit`, but the C library tells the functions of `on_exit`.

    So the head's last byte is left for `fputc` to supply, and `exit` then sends it. That byte is the high
    one of the count of numbers: with any status but zero the frame is incomplete, and the process is lost.
    """
    head = _wire.head(Kind.EXIT, (), 0)
    if sending := libc.fdopen(descriptor, b"w"):
        libc.fwrite(head, len(head) - 1, 1, sending)
        libc.on_exit(libc.fputc, sending)


def spare_this_package():
    """The interpreter empties only the modules that it lists, and at last the built-in names."""
    for name in list(sys.modules):
        if name.partition(".")[0] == __package__:
            names = vars(sys.modules.pop(name))
            names.update({key: it for key, it in vars(builtins).items() if key not in names and key != "_"})


class Epilogue:
    """Does a finalizer's jobs. Whatever it cannot do, or fails at, loses the streams that may be cut short."""

    def __init__(self, descriptor, received, calls_made, wrapped):
        """`wrapped` are the streams that finalizers can no longer reach through their files or `fileno()`."""
        self._received, self._calls_made = received, calls_made
        connection = socket.socket(fileno=socket.dup(descriptor))
        connection.settimeout(None)
        self._send, self._receive, self._shutdown = connection.sendall, connection.recv, connection.shutdown
        self._thread, self._wrapped = get_ident(), wrapped
        self._replies = {}
        if wrapped:
            self._earlier_hook, sys.unraisablehook = sys.unraisablehook, self._on_finalizer_failed

    def do(self, action, arguments):
        if get_ident() != self._thread:
            return _EXITING
        try:
            if action == "write":
                return self._write(*arguments)
            if action == "write_now":
                reply = self._write(arguments[0], (_wire.NO_TIMEOUT,), False, arguments[1])
                return reply if reply.cause else _wire.Reply(Kind.DONE, (len(arguments[1]),))
            if action == "stop_writing":
                return self._call(Kind.SHUTDOWN, (arguments[0], 1))
            if action in ("abort", "spoil"):
                return self._abandon(arguments[0][0] if action == "abort" else arguments[0])
            if action == "call":
                return self._call(*arguments)
            if action in ("flush", "close", "excuse_children", "stop_reading"):
                return DONE
        except BaseException as error:
            self.hang_up()
            if not isinstance(error, OSError):
                raise
        self.hang_up()
        return _EXITING

    def hang_up(self):
        try:
            self._shutdown(SHUT_RDWR)
        except OSError:
            pass

    def _write(self, descriptor, numbers, _is_ahead, data):
        while (reply := self._call(Kind.WRITE, (descriptor, numbers[0], False, *numbers[1:]), data)).cause in NO_ROOM:
            self._call(Kind.WAIT, (_RETRY_MICROS,))
        if reply.cause:
            self._abandon(descriptor)
        return reply

    def _abandon(self, descriptor):
        if self._call(Kind.ABANDON, (descriptor,)).cause not in (None, Cause.BAD_DESCRIPTOR):
            self.hang_up()
        return DONE

    def _call(self, kind, numbers, data=b""):
        frame = _wire.head(kind, numbers, len(data)) + data
        call, self._calls_made = self._calls_made, self._calls_made + 1
        self._send(frame, MSG_NOSIGNAL)
        while call not in self._replies:
            if reply := _wire.take_frame(self._received):
                kind, numbers, data = reply
                if kind >= Kind.DONE:
                    self._replies[numbers[0]] = _wire.Reply(kind, numbers[1:], data)
            elif more := self._receive(_RECEIVE_BYTES):
                self._received += more
            else:
                raise ConnectionAbortedError
        return self._replies.pop(call)

    def _on_finalizer_failed(self, failure):
        # These are what a closed file and a closed descriptor raise. A file's own finalizer has no traceback.
        # An error that names a path is about some other file.
        is_about_a_path = isinstance(failure.exc_value, OSError) and isinstance(failure.exc_value.filename, (str, bytes))
        if failure.exc_traceback and issubclass(failure.exc_type, (ValueError, OSError)) and not is_about_a_path:
            while self._wrapped:
                self.do("spoil", (self._wrapped.pop(),))
        self._earlier_hook(failure)

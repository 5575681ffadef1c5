"""A process's connection to its node: all the ways of making endpoints."""

import atexit
import contextlib
import enum
import gc
import io
import os
import socket

from . import _closings, _endings, _epilogue, _wire
from ._endpoints import Endpoint, Listener, Stream, _View
from ._errors import Cause, failure
from ._session import Session
from ._wire import Kind

_BUFFERS = (io.TextIOWrapper, io.BufferedWriter, io.BufferedReader, _View)
_connected = set()


class Interest(enum.IntEnum):
    #: A read or an accept would not wait, unless another sharer gets there first.
    READABLE = 0
    WRITABLE = 1
    #: The endpoint's status shows a loss.
    LOSS = 2
    #: Its status shows that a node does not answer.
    UNREACHABLE = 4
    #: Its status does not show that: the node answers again, or has been lost.
    REACHABLE = 5


def connect(path=None, *, name=None):
    """Joins the node of this machine that has this `name`, or whose socket for clients is `path`.

    By default, the node that started this program; or else the one at $DRIFTLINE_SOCKET; or else
    $DRIFTLINE_NODE, by default the first, of the cluster in $DRIFTLINE_DIR.
    """
    if path is not None and name is not None:
        raise ValueError("give a node's path or its name, not both")
    return Node(Session(path, name))


class Node:
    """One Driftline process. It exits with the program. If that dies, its peers see a loss."""

    def __init__(self, session):
        self._session = session
        #: As `driftline ps` and `driftline move` know this process.
        self.process = session.process
        self.name = session.name
        _connected.add(self)

    def inherited(self):
        """What the parent gave to `spawn`, in order. Only the first call gets them."""
        count, self._session.inherited = self._session.inherited, 0
        return [Stream(self._session, descriptor) for descriptor in range(count)]

    # Off at first, since a program that ends its streams by dropping them, as it would files, would lose
    # them all. Turn it on in any program that closes them itself. It gains no speed, and nothing was
    # measured. See `journal/bug-crash-looks-like-a-clean-close.md`.
    def require_close(self) -> None:
        """From now on an endpoint is lost if it is dropped, or is still open when the program ends.

        Only its `close`, the node's, or a `with` block that succeeds ends it cleanly. So half an output
        never passes for the whole, whatever became of the exception that cut it short.
        """
        self._session.run("require_close")

    def pipe(self):
        """The reading end and the writing end."""
        return self._open(Stream._private, Kind.PIPE)

    def socketpair(self, *, messages=False):
        return self._open(Stream._private, Kind.SOCKET_PAIR, (messages,))

    def open(self, name, mode="r"):
        """One end of a named pipe, which is made if need be. Each byte goes to one of its readers."""
        if mode not in ("r", "rb", "w", "wb"):
            raise ValueError(f"a FIFO's mode is 'r' or 'w', not {mode!r}")
        return self._open(Stream, Kind.OPEN_FIFO, ("w" in mode,), name)[0]

    def bind_datagram(self, name):
        """A named socket that many may send messages to, and that never ends."""
        return self._open(Stream, Kind.BIND_DATAGRAM, (), name)[0]

    def listen(self, name, backlog=128, *, messages=False):
        return self._open(Listener, Kind.LISTEN, (messages, backlog), name)[0]

    def join_listener(self, name):
        """Becomes one more sharer of a listener. Each connection goes to one of them."""
        return self._open(Listener, Kind.JOIN_LISTENER, (), name)[0]

    def connect(self, name, timeout=None):
        """Connects to a listener, once it accepts, or to a datagram socket."""
        return self._open(Stream._private, Kind.CONNECT, (_wire.timeout(timeout),), name)[0]

    def dial(self, door, address):
        """A TCP connection to a `(host, port)`, made by the outbound door with the name `door`."""
        host, port = socket.getaddrinfo(*address, type=socket.SOCK_STREAM)[0][4][:2]
        stream = self.connect(door)
        # A door that has no room says so, and hangs up.
        with contextlib.suppress(BrokenPipeError):
            stream.send((f"[{host}]:{port}\n" if ":" in host else f"{host}:{port}\n").encode())
        answer = stream.recv(1)
        if answer == b"\0":
            return stream
        stream.abort()
        if not answer:
            raise failure(Cause.WRONG_KIND, f"`{door}` is not an outbound door")
        raise OSError(answer[0], os.strerror(answer[0]))

    def spawn(self, argv, give=(), *, on=None, cwd=".", env=None):
        """Starts a program as this user, hands it the endpoints `give`, and returns its identifier.

        It starts on the node named `on`, or here if that node cannot take it. If it cannot be
        started, its endpoints are lost and the node's log says why. Its output goes to that log.
        """
        arguments, command = _wire.command(argv, cwd, os.environ if env is None else env)
        numbers = [endpoint._number(self._session) for endpoint in give]
        for endpoint in give:
            if isinstance(endpoint, Stream):
                self._session.run("save_ahead", endpoint._number(), _wire.NO_TIMEOUT)
                endpoint.flush()
            if endpoint._has_taken_ahead() or endpoint._has_unread():
                raise failure(Cause.BUSY, "an endpoint has taken what nobody has read yet")
        data = (on or "").replace("\0", " ").encode() + b"\0" + command
        _, (birth, serial), _ = self._session.call(Kind.SPAWN, (arguments, *numbers), data)
        for endpoint in give:
            endpoint._descriptor = None
        self._session.run("forget", numbers)
        return f"{birth:x}-{serial}"

    def wait(self, interests, timeout=None):
        """Those of the `(endpoint, Interest)` pairs that are ready, once one is or time is up."""
        interests = list(interests)
        if any(it._is_bridged() for it, _ in interests):
            raise failure(Cause.INVALID, "a stream or a listener that has a `fileno()` is waited for with `select`")
        pairs = {(it._number(self._session), Interest(interest)): it for it, interest in interests}
        ready = [key for key, it in pairs.items() if not key[1] and it._has_taken_ahead()]
        asked = [number for key in pairs if key not in ready for number in key]
        if asked or not ready:
            with contextlib.suppress(TimeoutError, BlockingIOError):
                _, numbers, _ = self._session.call(Kind.WAIT, (0 if ready else _wire.timeout(timeout), *asked))
                ready += zip(numbers[::2], numbers[1::2])
        return [(pairs[key], Interest(key[1])) for key in ready]

    def sleep(self, seconds):
        """Unlike `time.sleep`, this does not hold up a move."""
        self.wait([], seconds)

    def close(self):
        """Closes every endpoint, and waits until all that was written and the closes are saved.

        Files that wrap its streams are flushed first. A stream whose output cannot be saved is lost, the
        others are closed all the same, and then its error is raised.
        """
        if not self._session.epilogue:
            self._leave(lambda _: self._session.call(Kind.EXIT))

    def abort(self):
        """Leaves as if the process had died."""
        self._hang_up([] if self._session.gone or self._session.epilogue else self._endpoints())

    def __enter__(self):
        return self

    def __exit__(self, _kind, error, _traceback):
        if _endings.is_failure(error):
            self.abort()
        else:
            self.close()

    def _open(self, wrap, kind, numbers=(), name=""):
        return self._session.open(wrap, kind, numbers, name.encode())

    def _endpoints(self) -> list[Endpoint]:
        return [it for it in _endings.instances(Endpoint) if it._is_given[0] and it._session is self._session and not it.closed]

    def _hang_up(self, endpoints: list[Endpoint]) -> None:
        _connected.discard(self)
        self._session.hang_up("this process has left its node", endpoints)

    def _leave(self, exit):
        try:
            if self in _connected:
                errors, wrapped = self._settle()
                try:
                    exit(wrapped)
                finally:
                    if errors:
                        raise errors[0]
        finally:
            self._session.is_leaving = False
            if not self._session.epilogue:
                self._hang_up([])

    def _settle(self):
        """Has all output saved, and returns the errors that this met and the streams that files lead to."""
        session, errors, settled = self._session, [], set()
        endpoints = self._endpoints()
        session.is_leaving = True
        session.run("leave", [it._identity() for it in endpoints])
        for endpoint in endpoints:
            if isinstance(endpoint, Stream) and endpoint._is_cut_short():
                endpoint._spoil()
        bridged = {it._fileno: it for it in endpoints if isinstance(it, Stream) and it._fileno is not None}
        wrapped = {it._descriptor for it in bridged.values()}
        for file, bottom in _endings.open_files():
            is_plain = isinstance(bottom, io.FileIO)
            stream = bridged.get(bottom.fileno()) if is_plain and not bottom.closed else bottom
            if isinstance(stream, Stream) and stream._session is session and file is not bottom:
                try:
                    # To close a reader would wait for any thread that is reading it.
                    if file.readable() and not file.writable():
                        continue
                    wrapped.add(stream._descriptor)
                    # A compressor writes its last bytes only when it is closed.
                    file.flush() if is_plain or isinstance(file, _BUFFERS) else file.close()
                except Exception as error:
                    errors.append(error)
                    stream._spoil()
        # Settling a listener can leave a connection that nobody took.
        while unsettled := [it for it in session.run("leave", []).numbers if it not in settled]:
            settled.update(unsettled)
            replies = [session.attempt("settle", descriptor) for descriptor in unsettled]
            errors += [reply.error() for reply in replies if reply.cause]
        return errors, wrapped - {None}

    def _leave_with_the_program(self):
        def exit(wrapped):
            _, (descriptor, calls_made), received = self._session.run("detach_socket")
            self._session.epilogue = _epilogue.Epilogue(descriptor, received, calls_made, wrapped)
            _connected.discard(self)
            (_epilogue.exit_if_successful if has_raised else _epilogue.exit_at_the_end)(libc, descriptor)

        if _endings.has_crashed() or _endings.has_left_a_thread() or self._session.gone:
            return self.abort()
        # What lies in a cycle has been dropped, and is to be judged as that.
        gc.collect()
        libc, has_raised = _epilogue.find_libc(), _endings.has_main_raised()
        if self._session.requires_close:
            self._leave(lambda _: self.abort())
        elif libc and (not has_raised or hasattr(libc, "on_exit")):
            self._leave(exit)
        elif has_raised:
            self._leave(lambda _: self.abort())
        else:
            self.close()


class _Leaver:
    """Takes every node's leave after all functions of `atexit`, any of which may still write.

    Those run last to first, and their arguments are dropped when all have run.
    """

    is_due = False

    def __del__(self):
        nodes = list(_connected) if self.is_due else []
        # One node's error must not cost the others their clean close.
        with contextlib.ExitStack() as leaving:
            if nodes:
                leaving.callback(_endings.forget_main)
                leaving.callback(_epilogue.spare_this_package)
            for node in nodes:
                leaving.callback(node._leave_with_the_program)


def _close_dropped():
    _closings.on_success()
    for node in list(_connected):
        node._session.close_dropped()


atexit.register(setattr, _Leaver(), "is_due", True)
os.register_at_fork(after_in_child=_connected.clear)
_endings.watch_main_ending(_closings.on_main_raised, _close_dropped)

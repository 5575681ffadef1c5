"""One connection to a node, as the program's threads have it: posting jobs, and waiting for them.

Any number of threads may wait, and so may a signal handler or a finalizer that has interrupted one.
"""

import os
import socket
import sys

from . import _endings, _pump, _wire
from ._books import Job
from ._errors import Cause, failure
from ._link import Link
from ._wire import Kind

_FORKED = "this process is a fork of the one that joined the node"
#: The jobs by which a program would serve a stream. Each begins with its descriptor.
_USES = ("take", "write", "write_now", "bridge")


def as_it_is(reply):
    return reply


class Session:
    movable = False
    _link_class = Link
    #: What does the jobs, once the functions of `atexit` have run.
    epilogue = None

    def __init__(self, path, name=None):
        _endings.watch_main()
        self._pump = _pump.current()
        connection, patience = _wire.dial(path, name)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2 << 20)
        self._link = self._link_class(self._pump, connection)
        #: Whether a dropped endpoint may be on its way to the link.
        self._has_dropped = False
        #: Nothing is closed before the exit, as one wrapper's close must not get ahead of another's flush.
        self.is_leaving = False

        argv = [sys.executable, *sys.orig_argv[1:]]
        arguments, command = _wire.command(argv, ".", os.environ if self.movable else {})
        try:
            _, numbers, name = self._run_aside("greet", (_wire.VERSION, self.movable, arguments), command, patience)
            if numbers[0] != _wire.VERSION:
                raise failure(Cause.DISCONNECTED, f"the node does not speak version {_wire.VERSION}")
        except BaseException:
            self.hang_up("this process never joined its node")
            raise
        _, birth, serial, self.inherited, self.arriving = numbers
        self.process, self.name = f"{birth:x}-{serial}", name.decode()

    @property
    def gone(self):
        """Why there is no node any more."""
        return _FORKED if self._pump.is_absent else self._link.books.gone

    @property
    def requires_close(self) -> bool:
        return self._link.books.requires_close

    def call(self, kind, numbers=(), data=b""):
        _wire.check_size(numbers, data)
        return self.run("call", kind, tuple(numbers), data)

    def open(self, wrap, kind, numbers=(), data=b""):
        """Makes a call that brings descriptors, and has each in the hands of `wrap` or else closed."""
        _wire.check_size(numbers, data)

        def shape(reply):
            is_given = [False]
            opened = tuple([wrap(self, descriptor, is_given) for descriptor in _checked(reply).numbers])
            is_given[0] = True; return opened  # fmt: skip

        return self.attempt("call", kind, tuple(numbers), data, shape=shape)

    def run(self, action, *arguments):
        return _checked(self.attempt(action, *arguments))

    def attempt(self, action, *arguments, shape=as_it_is):
        """Has the link do a job, and returns its reply even if that is a failure."""
        if self.epilogue:
            return shape(self.epilogue.do(action, arguments))
        return self._await(Job(action, arguments), shape)

    def drop(self, endpoint, born_in, is_lost):
        """Never waits, since it is for finalizers."""
        if not self.epilogue and not sys.is_finalizing():
            drop = _endings.drop(born_in, is_lost)
            self._pump.post(self._link.drop, endpoint, drop)
            self._has_dropped = True
            if not drop.is_lost:
                lost = drop._replace(is_lost=True)
                _endings.watch_unwinding(lambda: self._pump.post(self._link.drop, endpoint, lost))

    def close_dropped(self):
        """As any call does, but this one waits until the closes are saved."""
        for descriptor in self.run("list_ending").numbers:
            self.attempt("flush", descriptor)

    def tell_of_child(self, child, sockets):
        """This closes nothing that was dropped, as the child may be about to get just that."""
        if not self.epilogue:
            job = Job("await_child", (child, sockets))
            self._pump.post(self._link.begin, job, None)
            self._await(job, is_posted=True)

    def check(self):
        if self.gone:
            raise failure(Cause.DISCONNECTED, self.gone)

    def hang_up(self, reason, endpoints=()):
        """Leaves as if the process had died. Other sharers hear of what the `endpoints` have read ahead."""
        if self.epilogue:
            self.epilogue.hang_up()
        else:
            self._await(Job("hang_up", (reason, [it._identity() for it in endpoints])))

    def _run_aside(self, action, *arguments):
        """As `run`, for what is no call of the program's."""
        return _checked(self._await(Job(action, arguments)))

    def _await(self, job, shape=as_it_is, is_posted=False):
        # The pump's thread does not outlive a fork, or the start of the interpreter's end.
        if self._pump.is_absent or sys.is_finalizing():
            if self._pump.is_absent and job.action in _USES:
                self._link.attempts_of_forks.note(job.arguments[0])
            job.finish(_wire.failed(Cause.DISCONNECTED, self.gone or "this process is exiting"))
            return shape(job.reply)
        try:
            if not is_posted:
                self._pump.post(self._link.begin, job, self._caller())
            while job.reply is None:
                if not self._pump.is_here():
                    self._wait(job)
                elif self._pump.is_working:
                    job.finish(_wire.failed(Cause.UNKNOWN, "a finalizer cannot wait here; its call goes on"))
                else:
                    self._pump.turn(0.01)
            return shape(job.reply)
        except BaseException:
            self._pump.post(self._link.withdraw, job)
            raise

    def _wait(self, job):
        job.woken.acquire()

    def _caller(self):
        if not self._has_dropped and not self._link.dropped:
            return None
        self._has_dropped = False
        return _endings.caller()


def _checked(reply):
    if reply.kind == Kind.FAILED:
        raise reply.error()
    if reply.kind is None:
        raise OSError(reply.numbers[0], os.strerror(reply.numbers[0]))
    return reply

"""Plain TCP programs, which know nothing of Driftline: a client at an inbound door, and a server behind an outbound one."""

import errno
import functools
import socket
import threading
import time

from .cells import parse, payload
from .tasks import declare_call


class _Outsider(threading.Thread):
    """In the record it is an actor that lives on its door's node."""

    def __init__(self, record, number, node, listener, leaves_at):
        super().__init__(name=f"outsider{number}", daemon=True)
        self._record, self._node, self._listener, self._leaves_at = record, node, listener, leaves_at
        self._lane, self._steps = number << 16, 0
        record.add("born", actor=self.name, node=node, outside=True)

    def run(self):
        while not self._record.flag(self._leaves_at):
            self._lane += 1
            self._converse()
        self._record.add("done", actor=self.name)
        self._record.raise_flag(f"done-{self.name}")

    def _declare(self, hold, stream, **traits):
        self._record.add("hold", hold=hold, stream=stream, actor=self.name, **traits)

    def _say(self, connection):
        """Whether all went well, the half-close too."""
        writing = f"{self._lane}w"
        for number in range(3):
            write = [self._lane, number, 1 + 97 * number]
            send = functools.partial(connection.sendall, payload(*write))
            if self._call("write", writing, send, writes=[write]) != "OK":
                return False
            time.sleep(0.01)
        return self._call("close", writing, lambda: connection.shutdown(socket.SHUT_WR)) == "OK"

    def _hear(self, connection, on_runs=lambda runs: None, slow=False):
        """Whether it ended well. One that is `slow` takes a little twice a second, until the round stops."""
        rest, outcome = b"", "OK"

        def receive():
            nonlocal rest
            data = connection.recv(1 << 14 if slow else 1 << 16)
            runs, rest = parse(rest + data)
            on_runs(runs)
            return {"runs": runs} if data else {"outcome": "END"}

        while outcome == "OK":
            outcome = self._call("read", f"{self._lane}r", receive, cells=4096)
            if slow and not self._record.flag("stop"):
                time.sleep(0.5)
        return outcome == "END"

    def _call(self, op, hold, function, **arguments):
        self._steps += 1
        where = {"actor": self.name, "step": self._steps, "node": self._node, "pid": 0}
        self._record.add("begin", op=op, hold=hold, **arguments, **where)
        try:
            result = {"outcome": "OK", **(function() or {})}
        except OSError as error:
            result = {"outcome": errno.errorcode.get(error.errno, "TIMED_OUT")}
        self._record.add("end", **result, **where)
        return result["outcome"]


class Client(_Outsider):
    def __init__(self, record, number, node, listener, address):
        super().__init__(record, number, node, listener, "stop")
        self._address = address

    def _converse(self):
        with socket.socket() as connection:
            if self._call("dial", None, lambda: connection.connect(self._address)) == "OK":
                declare_call(self._declare, self._lane, self._listener)
                if self._say(connection):
                    self._hear(connection)
        time.sleep(0.1)


class Server(_Outsider):
    """It takes one connection at a time, as a worker does."""

    def __init__(self, record, number, node, door, slow):
        super().__init__(record, number, node, door, "close")
        self._slow = slow
        self._port = socket.create_server(("127.0.0.1", 0))
        self._port.settimeout(0.3)
        self.address = self._port.getsockname()

    def _converse(self):
        taken, callers = [], []
        self._call("accept", None, lambda: taken.append(self._port.accept()[0]), name=self._listener)

        def declare(caller):
            self._declare(f"{self._lane}r", f"{caller}>", writes=False, accepted=True, waits=self._slow)
            self._declare(f"{self._lane}w", f"{caller}<", writes=True, accepted=True)

        def recognise(runs):
            if runs and not callers:
                callers.append(runs[0][0])
                declare(*callers)

        for connection in taken:
            with connection:
                declare(f"{self._lane}?")
                if self._hear(connection, recognise, self._slow) and callers:
                    self._say(connection)

"""A plain TCP client, which knows nothing of Driftline and reaches a listener through a door."""

import errno
import functools
import socket
import threading
import time

from .cells import parse, payload
from .tasks import declare_call


class Outsider(threading.Thread):
    """In the record it is an actor that lives on its door's node."""

    def __init__(self, record, number, node, address, listener):
        super().__init__(name=f"outsider{number}", daemon=True)
        self._record, self._node, self._address, self._listener = record, node, address, listener
        self._lane, self._steps = number << 16, 0
        record.add("born", actor=self.name, node=node, outside=True)

    def run(self):
        while not self._record.flag("stop"):
            with socket.socket() as connection:
                self._converse(connection)
            time.sleep(0.1)
        self._record.add("done", actor=self.name)
        self._record.raise_flag(f"done-{self.name}")

    def _converse(self, connection):
        self._lane += 1
        if self._call("dial", None, lambda: connection.connect(self._address)) != "OK":
            return
        declare = lambda hold, stream, **traits: self._record.add("hold", hold=hold, stream=stream, **traits)
        reading, writing = declare_call(declare, self._lane, self._listener, actor=self.name)
        for number in range(3):
            write = [self._lane, number, 1 + 97 * number]
            send = functools.partial(connection.sendall, payload(*write))
            if self._call("write", writing, send, writes=[write]) != "OK":
                return
            time.sleep(0.01)
        if self._call("close", writing, lambda: connection.shutdown(socket.SHUT_WR)) != "OK":
            return
        rest = b""

        def receive():
            nonlocal rest
            data = connection.recv(1 << 16)
            runs, rest = parse(rest + data)
            return {"runs": runs} if data else {"outcome": "END"}

        while self._call("read", reading, receive, cells=4096) == "OK":
            pass

    def _call(self, op, hold, function, **arguments):
        self._steps += 1
        where = {"actor": self.name, "step": self._steps, "node": self._node, "pid": 0}
        self._record.add("begin", op=op, hold=hold, **arguments, **where)
        try:
            result = {"outcome": "OK", **(function() or {})}
        except OSError as error:
            result = {"outcome": errno.errorcode[error.errno]}
        self._record.add("end", **result, **where)
        return result["outcome"]

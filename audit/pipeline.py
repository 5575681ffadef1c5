"""A shell pipeline of unmodified programs under `driftline run`, which moves its stages by itself."""

import contextlib
import os
import shlex
import socket
import subprocess
import threading

from .record import now

#: It notes each number in a file once the write has returned, and so was saved.
_COUNTER = "(i=0; until [ -e stop ]; do echo $((++i)) || exit 9; echo $i >> {}.saved; sleep 0.05; done)"
#: The same, but each number goes to a server and back, over one connection that the program has made.
_CALLER = (
    "exec 3<>/dev/tcp/127.0.0.1/{port}; trap '' PIPE; until [ -e stop ]; do "
    "echo $((++i)) >&3 && read -r back <&3 && echo $back || {{ echo error: reset >&2; exit 9; }}; "
    "echo $i >> {name}.saved; sleep 0.05; done"
)


class Pipeline(threading.Thread):
    def __init__(self, machines, record, number, node):
        super().__init__(name=f"pipeline{number}", daemon=True)
        self._machines, self._record, self._node = machines, record, node

    def _arguments(self):
        return [f"{_COUNTER.format(self.name)} | cat"]

    def run(self):
        path, began = f"{self._record.directory}/{self.name}", now()
        self._record.add("pipeline", name=self.name, home=self._node, began=began)
        open(f"{path}.saved", "w").close()
        command = [self._machines.binary, "run", "--churn", "1", "--verbose", *self._arguments()]
        environment = {"PATH": os.defpath, "DRIFTLINE_SOCKET": self._machines.client_socket(self._node)}
        with open(f"{path}.out", "w") as output:
            streams = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": subprocess.PIPE}
            place = {"cwd": self._record.directory, "env": environment}
            process = subprocess.Popen(command, text=True, **place, **streams, **self._machines.as_user)
        for line in process.stderr:
            self._record.add("said", name=self.name, line=line.strip())
            if "stage 1" in line:
                self._record.raise_flag(f"born-{self.name}")
        status = process.wait()
        with open(f"{path}.out") as output, open(f"{path}.saved") as saved:
            self._record.add(
                "pipeline", name=self.name, status=status, output=output.read(), saved=saved.read()
            )
        self._record.raise_flag(f"born-{self.name}")
        self._record.raise_flag(f"done-{self.name}")


class Caller(Pipeline):
    """One stage, which prints what a plain TCP server echoes. So a pipeline's rules judge its socket."""

    def _arguments(self):
        port = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=_echo, args=[port], daemon=True).start()
        script = _CALLER.format(port=port.getsockname()[1], name=self.name)
        return ["--carry-sockets", f"bash -c {shlex.quote(script)}"]


def _echo(port):
    with port, port.accept()[0] as connection, contextlib.suppress(OSError):
        while data := connection.recv(1 << 16):
            connection.sendall(data)

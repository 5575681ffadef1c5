"""An unmodified echo service under `driftline serve`, and the plain TCP clients that use it."""

import contextlib
import errno
import os
import random
import socket
import subprocess
import threading
import time

from .machines import ip
from .record import now, wait_until

WORKERS = 4
#: It notes each connection that it gets, by the first line.
_WORKER = "read -r first && echo $first >> served && echo $first && exec cat"
#: Longer than any fault, so that only a hang reaches it.
_PATIENCE = 20


class Service:
    def __init__(self, machines, record, homes):
        self._record, self.homes = record, homes
        command = [machines.binary, "serve", "--churn", "2", "--verbose", f"--workers={WORKERS}"]
        command += [f"--listen={ip(node)}:0" for node in homes]
        command += ["--dir", machines.view_of(homes), "--", "sh", "-c", _WORKER]
        streams = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        record.add("service", homes=homes)
        self._process = subprocess.Popen(
            command, cwd=record.directory, env={"PATH": os.defpath}, text=True, **streams
        )
        threading.Thread(target=self._listen, daemon=True).start()
        self._customers = []

    def open(self):
        for node in self.homes:
            port = int(self._process.stdout.readline().split(":")[1])
            self._customers.append(Customer(self._record, node, port))
            self._customers[-1].start()

    def close(self):
        """Tries each port once more, when service is due to be back."""
        for customer in self._customers:
            customer.join(_PATIENCE)
            customer.converse(last=True)
        status = self._process.poll()
        self._process.terminate()
        wait_until(lambda: self._process.poll() is not None, 5)
        with open(f"{self._record.directory}/served") as served:
            self._record.add("service", status=status, served=served.read().split())

    def _listen(self):
        for line in self._process.stderr:
            self._record.add("said", name="serve", line=line.strip())


class Customer(threading.Thread):
    def __init__(self, record, node, port):
        super().__init__(daemon=True)
        self._record, self._node, self._address = record, node, (ip(node), port)
        self._dice, self._visits = random.Random(port), 0

    def run(self):
        while not self._record.flag("stop"):
            self.converse()
            time.sleep(0.1)

    def converse(self, last=False):
        """Waits for the echo of all but the last line, which it follows with a half-close at once."""
        self._visits += 1
        name = f"{self._node}.{self._visits}"
        lines = [f"{name}\n"]
        lines += [f"{name} {at} " * self._dice.choice([1, 30, 900]) + "\n" for at in range(1 if last else 6)]
        visit = {"name": name, "door": self._node, "last": last, "began": now(), "outcome": "END"}
        sent, got, waits = b"", b"", []
        try:
            with socket.create_connection(self._address, _PATIENCE) as connection:
                for line in lines:
                    with _timed(waits):
                        sent += line.encode()
                        connection.sendall(line.encode())
                        if line is lines[-1]:
                            connection.shutdown(socket.SHUT_WR)
                        while (got != sent or line is lines[-1]) and (data := connection.recv(1 << 16)):
                            got += data
                    if got != sent:
                        break
                    time.sleep(self._dice.uniform(0, 0.1))
        except OSError as error:
            visit["outcome"] = errno.errorcode[error.errno or errno.ETIMEDOUT]
        longest = max(waits, key=lambda wait: wait[1] - wait[0], default=(0, 0))
        echo = {"sent": len(sent), "got": len(got), "same": sent.startswith(got)}
        self._record.add("visit", **visit, **echo, wait=longest)


@contextlib.contextmanager
def _timed(waits):
    began = now()
    try:
        yield
    finally:
        waits.append((began, now()))

"""The programs of one round, and the plain clients and servers outside the cluster that they talk to.

A connection takes one of four routes: through a `door` to a worker of `serve --port`; from a stage to a `tcp` or
a `unix` server outside; or between stages, at a `declared` path.
"""

import json
import os
import random
import shlex
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

from ..machines import NODES, Machines, ip
from ..record import Record, now, wait_until
from . import talk

ROUTES = "door", "tcp", "unix", "declared"
WORKERS = 3
_PORT = 8000
_PROGRAM = [sys.executable, "-S", "-c", "import audit.sockets.program as it; it.main()"]
#: A dead leader's names lapse in 10 s, its successor waits 2.4 s, and then has five to replace the workers.
_REPAIR = 17.4


class Cast:
    def __init__(self, machines: Machines, record: Record, dice: random.Random) -> None:
        self._machines, self._record = machines, record
        self._name = f"talk-{os.path.basename(record.directory)}"
        self._environment = {key: it for key, it in os.environ.items() if key.startswith("PYTHON")}
        self._environment["PATH"] = os.defpath
        nodes = dice.sample(NODES, len(NODES))
        #: The nodes of the doors; those that have no door and no `run`; and those from which stages are run.
        self.doors, self.unanchored, homes = nodes[:2], nodes[2:7], iter(nodes[7:])
        self._callers: list[threading.Thread] = []
        self._answerers: list[threading.Thread] = []
        self._serve()
        addresses: dict[str, talk.Address] = {"tcp": ("127.0.0.1", 0), "unix": f"{record.directory}/unix"}
        for route, address in addresses.items():
            listener = talk.listen(address)
            record.add("party", name=route, route=route, side=talk.ANSWERER, outside=True)
            self._answerers.append(_start(talk.keep_answering, record, route, listener, "close"))
            self._callers.append(_start(self._run, route, talk.CALLER, next(homes), listener.getsockname()))
        path = f"{record.directory}/declared"
        for _ in range(2):
            flag = f"--listen-unix={path}"
            self._answerers.append(_start(self._run, "declared", talk.ANSWERER, next(homes), path, flag))
        self._callers.append(
            _start(self._run, "declared", talk.CALLER, next(homes), path, f"--connect-unix={path}")
        )

    def show(self) -> dict[str, Any]:
        status, said = self._machines.command("service", "show", self._name, "--json")
        return {"error": said} if status else json.loads(said[said.index("{") :])

    def finish(self, healed: float) -> None:
        """The answerers leave last, so that every caller finds one."""
        for flag, threads in ("stop", self._callers), ("close", self._answerers):
            self._record.raise_flag(flag)
            wait_until(lambda: not any(it.is_alive() for it in threads), talk.PATIENCE)  # noqa: B023
        wait_until(lambda: self.show().get("ready") == WORKERS, healed + _REPAIR - now(), 0.3)
        shown = self.show()
        status, said = self._machines.command("service", "remove", self._name)
        self._record.add("removal", shown=shown, status=status, said=said)

    def _serve(self) -> None:
        command = [self._machines.binary, "serve", "--detach", f"--name={self._name}", f"--port={_PORT}"]
        command += [f"--listen={node}={ip(node)}:0" for node in self.doors]
        command += [f"--workers={WORKERS}", "--churn=2", "--dir", self._machines.view_of(self.unanchored[:1])]
        command += ["--", *self._argv("door", talk.ANSWERER, None, ("0.0.0.0", _PORT))]
        said = subprocess.check_output(
            command, cwd="/", env=self._environment, stdin=subprocess.DEVNULL, text=True
        )
        ports = dict(line.split(":") for line in said.split())
        for node in self.doors:
            party, address = f"client-{node}", (ip(node), int(ports[ip(node)]))
            self._record.add("party", name=party, route="door", side=talk.CALLER, outside=True, door=node)
            self._callers.append(_start(talk.keep_calling, self._record, party, address))

    def _run(self, route: str, side: int, home: str, address: talk.Address, *flags: str) -> None:
        """Runs a stage, and another whenever that is lost."""
        line = shlex.join(self._argv(route, side, home, address))
        environment = self._environment | {"DRIFTLINE_SOCKET": self._machines.client_socket(home)}
        while not self._record.flag("stop"):
            done = subprocess.run(
                [self._machines.binary, "run", "--churn=1", "--verbose", *flags, line],
                cwd="/",
                env=environment,
                stdin=subprocess.DEVNULL,
                capture_output=True,
                text=True,
                check=False,
            )
            self._record.add(
                "run", route=route, side=side, home=home, status=done.returncode, said=done.stderr
            )
            time.sleep(0.5)

    def _argv(self, route: str, side: int, home: str | None, address: talk.Address) -> list[str]:
        return [*_PROGRAM, json.dumps([self._record.directory, route, side, home, address])]


def _start(task: Callable[..., None], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=task, args=arguments, daemon=True)
    thread.start()
    return thread

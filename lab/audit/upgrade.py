"""`driftline upgrade`, with up to three casts on one cluster: actors and pipelines, services, and jobs.

Each cast has a record of its own. A restart is not recorded as a fault, so it excuses no error.
"""

import copy
import json
import os
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from . import drains, rounds
from .cast import Cast
from .faults import LONG, Nemesis
from .machines import EVERYONE, NODES, Machines, ip
from .record import now, wait_until

#: For each command in turn, whether it is the next release's, and its flags.
PLOTS: dict[str, list[tuple[bool, list[str]]]] = {
    "upgrade": [(True, [])],
    "upgrade-and-back": [(True, ["--keep-protocol"]), (False, []), (True, [])],
    "upgrade-struck": [(True, [])],
}
#: A plot of each cast, which here only chooses the cast.
CASTS = {"actors": "rolling-restart", "sockets": "sockets-rolling-restart", "jobs": "jobs-rolling-restart"}
#: For the casts to start.
_PATIENCE = 120
#: How long the casts go on after the last command, beside what their rounds add.
_AFTERWARDS = 4


def play(machines: Machines, directory: str, plot: str, seed: int, next_binary: str, names: list[str]) -> list[str]:
    """Returns the directories of the records."""
    casts: list[Nemesis] = []
    all_in = threading.Barrier(len(names))
    all_done = threading.Barrier(len(names), lambda: _Operator(machines, casts).play(plot, next_binary))

    def take_part(it: Nemesis) -> None:
        casts.append(it)
        all_in.wait(_PATIENCE)
        all_done.wait()

    def play_one(name: str) -> str:
        own = f"{directory}-{name}"
        rounds.play(_with_own_views(machines), own, CASTS[name], seed, take_part, _Movable)
        return own

    machines.set_flags([])
    with ThreadPoolExecutor(len(names)) as pool:
        return list(pool.map(play_one, names))


def _with_own_views(machines: Machines, lock: Any = threading.Lock()) -> Machines:  # noqa: B008
    """Otherwise one cast's view of the cluster would replace another's."""

    def view_of(nodes: list[str]) -> str:
        with lock:
            own = tempfile.mkdtemp(prefix="view-", dir=machines.directory)
            os.rename(machines.view_of(nodes), own)
        return own

    twin: Any = copy.copy(machines)
    twin.view_of = view_of
    return twin  # type: ignore[no-any-return]


class _Movable(Cast):
    """Without what no restart keeps: programs that cannot move, and doors that are no service's."""

    def _spawn(self, title: str, role: str, give: list[Any], on: str | None, details: dict[str, Any]) -> Any:
        return super()._spawn(title, role, give, on or self._dice.choice(NODES), details)

    def _listener(self, name: str) -> None:
        listener = self._node.listen(name)
        for given in ([listener.dup()], [listener.dup()], [], [listener]):
            self.workers.append(self._start("listener", "worker", given, name=name))
        for _ in range(2):
            self._start("listener", "caller", [], name=name)

    def _outbound_door(self, name: str, number: int, slow: bool) -> None:
        pass


class _Operator:
    """Installs a release and gives the command. It is also the machines' supervisor."""

    def __init__(self, machines: Machines, casts: list[Nemesis]) -> None:
        self._machines, self._casts = machines, casts
        self._batch_began = now()
        self._restarted: set[str] = set()
        self._orders = f"{casts[0].record.directory}.orders"
        os.mkfifo(self._orders)
        threading.Thread(target=self._supervise, daemon=True).start()

    def play(self, plot: str, next_binary: str) -> None:
        old_binary, before = self._machines.binary, self._protocols()
        logs = {path: path.stat().st_size for path in map(Path, map(self._machines.log, EVERYONE))}
        striker = threading.Thread(target=self._strike if plot == "upgrade-struck" else None)
        striker.start()
        for is_next, flags in PLOTS[plot]:
            self._upgrade(next_binary if is_next else old_binary, flags)
        striker.join()
        time.sleep(_AFTERWARDS)
        if (after := self._protocols()) != [it + (next_binary != old_binary) for it in before]:
            self._fail(f"the nodes spoke {before}, and now {after}")
        for path, start in logs.items():
            lines = path.read_bytes()[start:].decode(errors="replace").splitlines()
            if misread := [it for it in lines if "malformed" in it or "is too old" in it]:
                self._fail(f"{path.name} logged: {misread[0]}")

    def _upgrade(self, binary: str, flags: list[str]) -> None:
        for machines in [self._machines, *(it.machines for it in self._casts)]:
            machines.binary = binary
        command = [binary, "upgrade", *flags, "--at-once=3", f"--timeout={drains.TIMEOUT}s"]
        command += ['--restart-member=echo "$1" > "$ORDERS"', '--restart-node=echo "$2" > "$ORDERS"']
        environment = os.environ | {"ORDERS": self._orders, "DRIFTLINE_DIR": self._machines.directory}
        began, said, self._restarted = now(), "", set()
        with subprocess.Popen(
            command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as process:
            for line in process.stdout or ():
                said += line
                # That may be said while a batch is already draining.
                if not line.startswith("waiting for the cluster"):
                    self._batch_began = now()
                print(f"{now() - began:5.1f} s: {line}", end="", flush=True)
        if process.returncode:
            self._fail(said)
        elif left_out := set(EVERYONE) - self._restarted:
            self._fail(f"it never restarted {sorted(left_out)}")

    def _strike(self) -> None:
        """Kills a node that is being drained, and a batch later a bystander. Each is a fault for every cast."""
        dice, record = self._casts[0].dice, SimpleNamespace(add=self._add)
        nemesis = Nemesis(self._machines, record, dice, None, None)
        for batches, is_draining in ((1, True), (2, False)):
            wait_until(lambda: len(self._restarted & set(NODES)) >= 3 * batches, _PATIENCE)  # noqa: B023
            while not (draining := self._with_duty("draining") - self._restarted):
                time.sleep(0.05)
            victim = dice.choice(sorted(draining if is_draining else self._with_duty("open")))
            print(f"killing {victim}", flush=True)
            nemesis.hold(LONG, **nemesis.harm(dice.choice(["kill", "power"]), victim))

    def _with_duty(self, duty: str) -> set[str]:
        return {it["name"] for it in self._nodes() if (it["state"], it["duty"]) == ("up", duty)}

    def _nodes(self) -> list[dict[str, Any]]:
        command = [self._machines.binary, "nodes", "--json", "--dir", self._machines.directory]
        return list(json.loads(subprocess.run(command, capture_output=True, check=False).stdout))

    def _protocols(self) -> list[int]:
        return [it["protocol"] for it in self._nodes()]

    def _supervise(self) -> None:
        names = {ip(name): name for name in EVERYONE}
        with open(os.open(self._orders, os.O_RDWR)) as orders:
            for line in orders:
                threading.Thread(target=self._restart, args=[names[line.strip()]], daemon=True).start()

    def _restart(self, name: str) -> None:
        self._restarted.add(name)
        began, status = self._batch_began, self._machines.terminate([name], drains.TIMEOUT)
        self._machines.kill([name])
        self._machines.start([name])
        if name in NODES:
            self._record(nodes=[name], how="restart", began=began, status=status, said="")
            # With the new ids, the random moves go on, and so pass between the two releases.
            ids = self._machines.await_roster(drains.TIMEOUT) or {}
            for it in self._casts:
                getattr(it.mover, "_ids", {}).update(ids)

    def _fail(self, why: str) -> None:
        self._record(nodes=[], how="upgrade", began=self._batch_began, status=1, said=why[-900:])

    def _record(self, **drain: object) -> None:
        self._add("drain", **drain)

    def _add(self, event: str, **details: object) -> None:
        for it in self._casts:
            it.record.add(event, **details)

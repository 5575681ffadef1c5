"""The jobs of one round. Each is started from a machine of one node, and read from any."""

import json
import os
import random
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from ..machines import NODES, Machines
from ..model import DEADLINE
from ..record import Record, now, wait_until

_LINES_A_STEP = 2000
#: Both stages note in a file what they have written, once the write has returned.
_LINE = """(i=0; until [ -e stop -o $i = {steps} ]; do seq $((i*{lines}+1)) $((++i*{lines})) || exit 9
echo $i >> {name}.steps; sleep 0.05; done; exit {status}) | tee --output-error=exit {name}.saved"""
#: The commands give a job up after a minute.
_PATIENCE = 70
#: Two such jobs on one node are near the 32 MiB at which their writes wait. Only a round of minutes gets there.
_UNREAD_BYTES_MAX = 14 << 20


class Cast:
    def __init__(self, machines: Machines, record: Record, dice: random.Random) -> None:
        self._machines, self._record, self._dice = machines, record, dice
        self.unanchored = NODES
        #: The node from which each job was started, by its id.
        self.homes: dict[str, str] = {}
        self._readers: list[threading.Thread] = []
        for number in range(4):
            self._submit(number, steps=-1)
        #: Those that run until the round stops. Short ones come and go beside them.
        self.lasting = list(self.homes)
        self._submitter = _start(self._submit_short_ones)

    def finish(self) -> None:
        self._record.raise_flag("stop")
        wait_until(lambda: not any(it.is_alive() for it in [self._submitter, *self._readers]), _PATIENCE)
        wait_until(lambda: all(len(it["copies"]) == 2 for it in self._listing()), DEADLINE, 0.3)
        for job in self._listing():
            # Nobody has the id of one whose start failed, so its output is unread.
            force = [] if job["id"] in self.homes else ["--force"]
            status, said = self._machines.command("jobs", "remove", *force, job["id"])
            self._record.add("job", id=job["id"], listed=job, removed=status, said=said)

    def _listing(self) -> list[dict[str, Any]]:
        return list(json.loads(self._command("jobs", "--json").stdout))

    def _command(self, *words: str) -> subprocess.CompletedProcess[str]:
        command = [self._machines.binary, *words, "--dir", self._machines.directory]
        return subprocess.run(command, capture_output=True, text=True, errors="replace", check=False)

    def _submit_short_ones(self) -> None:
        number = len(self.lasting)
        while not self._record.flag("stop"):
            self._submit(number := number + 1, steps=20)
            time.sleep(0.7)

    def _submit(self, number: int, steps: int) -> None:
        name, home, status = f"job{number}", self._dice.choice(NODES), self._dice.choice([0, 3])
        line = _LINE.format(name=name, steps=steps, status=status, lines=_LINES_A_STEP)
        began = now()
        self._record.add("submission", name=name, home=home, began=began, status=None, said="")
        done = subprocess.run(
            [self._machines.binary, "run", "--detach", "--dir", self._machines.view_of([home]), line],
            cwd=self._record.directory,
            env={"PATH": os.defpath},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            check=False,
        )
        self._record.add(
            "submission", name=name, home=home, began=began, status=done.returncode, said=done.stderr
        )
        if job := done.stdout.strip():
            self.homes[job] = home
            self._record.add("job", id=job, name=name, due=status, began=began, said=done.stderr)
            self._readers.append(_start(self._read, job, name, number % 2 == 0))

    def _read(self, job: str, name: str, is_late: bool) -> None:
        waiter = _start(self._wait, job)
        while is_late and waiter.is_alive() and not self._needs_a_reader_to_end(name):
            waiter.join(0.2)
        done, ended = self._command("attach", job), now()
        waiter.join()
        steps, saved = (_contents(f"{self._record.directory}/{name}.{it}") for it in ("steps", "saved"))
        count = len(steps.split())
        written = _numbers(count * _LINES_A_STEP)
        self._record.add(
            "job",
            id=job,
            attached=done.returncode,
            ended=ended,
            said=done.stderr,
            is_intact=_numbers((count + 1) * _LINES_A_STEP).startswith(done.stdout),
            ran_once=steps == _numbers(count),
            written=len(written),
            saved=len(saved),
            read=len(done.stdout),
        )

    def _needs_a_reader_to_end(self, name: str) -> bool:
        saved = Path(f"{self._record.directory}/{name}.saved")
        return bool(self._record.flag("stop")) and saved.exists() and saved.stat().st_size > _UNREAD_BYTES_MAX

    def _wait(self, job: str) -> None:
        done = self._command("wait", job)
        self._record.add("job", id=job, waited=done.returncode, said=done.stderr)


def _numbers(count: int) -> str:
    return subprocess.check_output(["seq", str(count)], text=True)


def _contents(path: str) -> str:
    return Path(path).read_text() if os.path.exists(path) else ""


def _start(task: Callable[..., None], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=task, args=arguments, daemon=True)
    thread.start()
    return thread

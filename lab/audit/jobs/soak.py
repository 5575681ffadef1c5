"""Many jobs with known output, under one random fault after another. `scripts/job-soak` runs it.

Each job counts, and notes in a file how far its writes have succeeded. Its output must be those numbers, once each,
however often `attach` is interrupted. It may fail with 125 only if a node was struck while it ran.
"""

import argparse
import collections
import itertools
import json
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..machines import EVERYONE, MEMBERS, NODES, Machines
from ..record import wait_until

#: The commands' own node is drained at times, and suffers nothing else.
HOME, *OTHERS = NODES
FAULTS = ("kill", "pause", "cut", "drain", "arbiter", "restart-arbiter")
LOST = 125
#: A command that gives up with these words can be given again.
_OUT_OF_REACH = ("out of reach", "only paused or cut off")


class Soak:
    def __init__(self, binary: str, directory: str, seed: int) -> None:
        self._machines, self._seed = Machines(binary, f"{directory}/cluster", 0), seed
        self._directory = Path(directory)
        self._command = [binary, "--dir", self._machines.view_of([HOME])]
        self._harm_until = 0.0
        self._removed: set[str] = set()
        self._is_over = threading.Event()
        self.counts: collections.Counter[str] = collections.Counter()

    def run(self, jobs: int, at_once: int, faults: list[str]) -> None:
        self._await_health()
        with ThreadPoolExecutor(1) as nemesis, ThreadPoolExecutor(at_once) as users:
            striking = nemesis.submit(self._strike, faults)
            try:
                list(users.map(self._use_job, range(jobs)))
            finally:
                self._is_over.set()
            striking.result()
        self._machines.kill(EVERYONE)

    def _strike(self, faults: list[str]) -> None:
        dice, machines = random.Random(self._seed), self._machines
        while not self._is_over.wait(dice.uniform(6, 9)):
            fault, seconds, victim = dice.choice(faults), dice.choice([1, 4, 7, 14]), dice.choice(OTHERS)
            victim = dice.choice([HOME, victim, victim]) if fault == "drain" else victim
            self._note(fault, f"{victim} for {seconds} s")
            if fault in ("kill", "pause", "cut"):
                self._harm_until = time.monotonic() + seconds + 5
            if fault in ("kill", "restart-arbiter"):
                machines.kill([victim] if fault == "kill" else MEMBERS)
                time.sleep(seconds)
                machines.start(empty_disks=(is_empty := dice.random() < 0.5))
                if is_empty and fault == "restart-arbiter":
                    # The nodes have seen a later register, so it stays closed until an operator has spoken.
                    wait_until(lambda: "is open" in self._call("reopen-register").stdout, 30, 0.5)
            elif fault in ("pause", "arbiter"):
                machines.pause(paused := [victim] if fault == "pause" else MEMBERS)
                time.sleep(seconds)
                machines.resume(paused)
            elif fault == "cut":
                rest = [it for it in EVERYONE if it != victim]
                cut = machines.drop([([victim], rest), (rest, [victim])])
                time.sleep(seconds)
                machines.heal(cut)
            else:
                status, said = machines.command("drain", victim, "--timeout", "60s")
                if status:
                    self._note("WRONG: a drain failed", said)
                time.sleep(seconds)
                machines.command("uncordon", victim)
            self._await_health()
            removed = set(self._removed)
            listed = {it["id"] for it in json.loads(self._call("jobs", "--json").stdout)}
            for job in listed & removed:
                self._note("WRONG: back after its removal", job)

    def _await_health(self) -> None:
        def is_whole() -> bool:
            nodes = json.loads(self._call("nodes", "--json").stdout or "[]")
            return sum(it["state"] == "up" for it in nodes) == len(NODES)

        if (crashed := self._machines.crashed()) or not wait_until(is_whole, 60, 0.5):
            self._note("WRONG: the cluster did not recover", f"crashed: {crashed}")

    def _use_job(self, number: int) -> None:
        dice, progress = random.Random(f"{self._seed}/{number}"), self._directory / f"progress-{number}"
        step, rounds, status = dice.choice([1, 100, 5000]), dice.randint(1, 12), dice.choice([0, 0, 3])
        line = (
            f"for ((n = {step}; n <= {step * rounds}; n += {step})); do seq $((n - {step - 1})) $n || exit 9; "
            f"echo $n >>{progress}; sleep 0.5; done; exit {status}"
        )
        began, start = time.monotonic(), self._call("run", "--detach", line)
        if start.returncode:
            return self._note("refused", start.stderr)
        job = start.stdout.strip()
        time.sleep(dice.uniform(0, 8))
        output, last = self._read(job, dice)
        saved = int(progress.read_text().split()[-1]) if progress.exists() and progress.stat().st_size else 0
        whole = "".join(f"{it}\n" for it in range(1, step * rounds + 1))
        if not whole.startswith(output) or output.count("\n") < saved:
            self._note("WRONG: output", f"{job}: {len(output.split())} lines, {saved} saved; {last.stderr}")
        elif last.returncode == status and output == whole:
            self.counts["whole"] += 1
        elif last.returncode == LOST and began < self._harm_until:
            self._note("failed under a fault", f"{job}: {last.stderr}")
        else:
            self._note("WRONG: status", f"{job}: {last.returncode}; {last.stderr}")
        if (removal := self._call("jobs", "remove", job)).returncode:
            self._note("WRONG: not removed", f"{job}: {removal.stderr}")
        else:
            self._removed.add(job)
        return None

    def _read(self, job: str, dice: random.Random) -> tuple[str, subprocess.CompletedProcess[str]]:
        """All that `attach` prints, and how its last run has ended."""
        output, words = "", [*self._command, "attach", job]
        for tries in itertools.count():
            reader = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
            if dice.random() < 0.4:
                threading.Timer(dice.uniform(0.1, 3), reader.terminate).start()
            printed, said = reader.communicate()
            output += printed
            may_retry = tries < 8 and any(it in said for it in _OUT_OF_REACH)
            if reader.returncode != -signal.SIGTERM and not may_retry:
                break
        return output, subprocess.CompletedProcess(words, reader.returncode, printed, said)

    def _call(self, *words: str) -> subprocess.CompletedProcess[str]:
        line = [*self._command, *words]
        return subprocess.run(line, check=False, stdin=subprocess.DEVNULL, capture_output=True, text=True)

    def _note(self, kind: str, detail: str) -> None:
        self.counts[kind] += 1
        print(time.strftime("%T"), f"{kind}: {' '.join(detail.split())}", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser("scripts/job-soak", description=__doc__)
    parser.add_argument("--binary", required=True)
    parser.add_argument("--jobs", type=int, default=1000)
    parser.add_argument("--at-once", type=int, default=8)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 32))
    options = parser.parse_args()
    directory = tempfile.mkdtemp(prefix="job-soak-")
    soak = Soak(options.binary, directory, options.seed)
    soak.run(options.jobs, options.at_once, options.faults)
    print(f"seed {options.seed}:", json.dumps(soak.counts, sort_keys=True))
    if any(kind.startswith("WRONG") for kind in soak.counts):
        print(f"the nodes' logs are in {directory}")
        return 1
    shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())

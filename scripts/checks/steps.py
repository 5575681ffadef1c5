"""Runs commands side by side, and keeps their output apart and their results together."""

import contextlib
import os
import re
import shlex
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO

ROOT = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Step:
    name: str
    command: Sequence[str]
    environment: dict[str, str] = field(default_factory=dict)
    directory: Path = ROOT
    own_session: bool = False


@dataclass(frozen=True)
class Result:
    name: str
    passed: bool
    began: float
    ended: float
    failed_tests: list[str]
    reasons: list[str]


class Runner:
    """Any thread may run steps. A step's output is printed in one piece when the step ends."""

    def __init__(self, earlier: Sequence[Result] = ()) -> None:
        self.results = list(earlier)
        self.stopped = False
        self._running: set[int] = set()
        # Reentrant, because `stop` is a signal handler.
        self._lock = threading.RLock()

    def run(self, step: Step, on_line: Callable[[bytes], None] | None = None) -> bool:
        """Says whether the step passed. `on_line` takes its standard output as that comes."""
        began = time.monotonic()
        if self.stopped:
            return self.record(step.name, False, began, "not run: the tests were interrupted")
        with self._lock:
            print(f"--> {step.name}", flush=True)
        # A file, because a process that a test leaves behind would hold a pipe open for ever.
        with tempfile.TemporaryFile("a+b") as log:
            try:
                status = self._execute(step, log, on_line)
                problem = f"status {status}" if status else ""
            except OSError as error:
                problem = str(error)
            log.seek(0)
            output = log.read().decode(errors="replace")
        if problem:
            output += f"\nerror: {step.name}: {problem}, from `{shlex.join(step.command)}`"
        return self.record(step.name, not problem, began, output)

    def record(self, name: str, passed: bool, began: float, output: str) -> bool:
        failed = [line.split()[-3] for line in output.splitlines() if _is_failed_test(line)]
        reasons = _reasons(output) or _last_lines(output)
        result = Result(name, passed, began, time.monotonic(), failed, reasons)
        with self._lock:
            self.results.append(result)
            heading = f"==> {name}: {_verdict(result)} after {result.ended - began:.0f} s"
            print(f"{heading}\n{output}".rstrip(), flush=True)
        return passed

    def stop(self, *_signal: object) -> None:
        """Ends the running steps, which Ctrl-C does not reach, and refuses further ones."""
        with self._lock:
            self.stopped = True
            for group in self._running:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(group, signal.SIGTERM)

    def summarize(self) -> bool:
        """Prints each step's time, with the failures last, and says whether all passed."""
        start = min(it.began for it in self.results)
        print(f"\n{'began':>7} {'took':>7}")
        for it in sorted(self.results, key=lambda it: (not it.passed, it.began)):
            print(f"{it.began - start:5.0f} s {it.ended - it.began:5.0f} s  {_verdict(it):6}  {it.name}")
            for test in it.failed_tests if not it.passed else ():
                print(f"{'':29}{test}")
            for reason in it.reasons if not it.passed else ():
                print(f"{'':29}{reason}")
        failed = sum(not it.passed for it in self.results)
        print(f"{failed} of {len(self.results)} steps failed, in {time.monotonic() - start:.0f} s")
        return not failed

    def _execute(self, step: Step, log: IO[bytes], on_line: Callable[[bytes], None] | None) -> int:
        with self._lock:
            process = subprocess.Popen(
                step.command,
                cwd=step.directory,
                env=os.environ | step.environment,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE if on_line else log,
                stderr=log,
                start_new_session=step.own_session,
                process_group=None if step.own_session else 0,
            )
            self._running.add(process.pid)
            if self.stopped:
                self.stop()
        with process:
            if on_line and process.stdout:
                for line in process.stdout:
                    on_line(line)
        with self._lock:
            self._running.remove(process.pid)
        return process.returncode


def _is_failed_test(line: str) -> bool:
    return line.startswith("test ") and line.endswith("... FAILED")


def _reasons(output: str) -> list[str]:
    """Why each test failed, for the summary, since a log's end is often all that is kept."""
    reports = re.findall(r"^---- .+? ----$(.*?)(?=^---- |^failures:)", output, re.MULTILINE | re.DOTALL)
    said = (it.split("stack backtrace:")[0].rpartition("panicked")[2] for it in reports)
    return ["panicked " + " ".join(it.split())[:900] for it in said]


def _last_lines(output: str) -> list[str]:
    """A step that is no test binary says at its end why it failed."""
    return [line[:300] for line in output.splitlines() if line.strip()][-25:]


def _verdict(result: Result) -> str:
    return "ok" if result.passed else "FAILED"

"""The command: builds as the user, and then starts itself again as root to run the lanes."""

import argparse
import os
import pickle
import signal
import sys
from collections.abc import Sequence
from pathlib import Path

from .build import PARTS, build_and_check
from .lanes import Lane, confined, run_side_by_side
from .lints import TOOLS
from .steps import Result, Runner


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/test", description="Run every check, or some.")
    parser.add_argument("parts", nargs="*", metavar="PART", help=f"run only these: {', '.join(PARTS)}")
    parser.add_argument("--resume", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    for part in set(options.parts) - set(PARTS):
        parser.error(f"there is no part `{part}`; choose from {', '.join(PARTS)}")

    if options.resume:
        earlier, lanes = pickle.loads(options.resume.read_bytes())
        options.resume.unlink()
        runner = _interruptible_runner(earlier)
    else:
        runner = _interruptible_runner([])
        lanes = build_and_check(runner, options.parts or PARTS)
    if lanes and os.geteuid() != 0 and not runner.stopped:
        _resume_as_root(runner.results, lanes)
    cores = sorted(os.sched_getaffinity(0))
    run_side_by_side(lanes, cores, lambda step, own: runner.run(confined(step, own)))
    return 0 if runner.summarize() else 1


def _interruptible_runner(earlier: Sequence[Result]) -> Runner:
    runner = Runner(earlier)
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, runner.stop)
    return runner


def _resume_as_root(results: list[Result], lanes: list[Lane]) -> None:
    """Lanes make network namespaces, mount FUSE and run CRIU. One sudo serves them all."""
    TOOLS.mkdir(exist_ok=True)
    state = TOOLS / f"lanes-{os.getpid()}"
    state.write_bytes(pickle.dumps((results, lanes)))
    again = [sys.executable, "-B", "-m", "scripts.checks", "--resume", str(state)]
    os.execvp("sudo", ["sudo", "--preserve-env", "env", f"PATH={os.environ['PATH']}", *again])


if __name__ == "__main__":
    sys.exit(main())

"""The first half of a run, which needs no root: the build, and beside it all that has no deadline."""

import os
import sys
import time
import tomllib
from collections.abc import Collection
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import replace

from . import links, lints
from .lanes import APART, CORES, Lane, lane_of
from .steps import ROOT, Runner, Step
from .workspace import Suite, Workspace, built_suite

PARTS = ["lints", "clippy", "untimed", "seeds", *CORES]
_WHOLE = ["--workspace", "--locked"]
_WHEELS = lints.TOOLS / "wheels"


def build_and_check(runner: Runner, parts: Collection[str]) -> list[Lane]:
    """Runs those of the parts that are no lanes, and returns the others."""
    workspace = Workspace()
    beside: list[Future[None]] = []
    with ThreadPoolExecutor(2) as pool:
        if "lints" in parts:
            beside.append(pool.submit(_lint, runner, workspace))
        if "clippy" in parts:
            beside.append(pool.submit(_clippy, runner, workspace))
        needs_binaries = set(parts) - {"lints", "clippy"}
        built = _build(runner, workspace, "untimed" in parts) if needs_binaries else None
    for future in beside:
        future.result()
    if built is None:
        return []
    if "seeds" in parts:
        # These run alone, because a watchdog gives each seed ten seconds.
        runner.run(Step("seeds", [str(workspace.target / "debug/xtask"), "sim", "--seeds", "10000"]))
    if "clients" in parts:
        _download_build_backend(runner)
    # Otherwise the kernel writes the build's gigabytes back while etcd waits for the same disk.
    runner.run(Step("sync", ["sync", "--file-system", str(workspace.target)]))
    steps = _steps_of_lanes(workspace, built)
    return [Lane(cores, steps[name]) for name, cores in CORES.items() if name in parts]


def _lint(runner: Runner, workspace: Workspace) -> None:
    runner.run(Step("rustfmt", ["cargo", "fmt", "--all", "--check"]))
    lints.check_no_example_is_skipped(runner, workspace.sources_without_doctests)
    links.check_links(runner)
    lints.check_scripts(runner)


def _clippy(runner: Runner, workspace: Workspace) -> None:
    # In the build's directory it would wait for the build's lock.
    apart = f"--target-dir={workspace.target / 'clippy'}"
    command = ["cargo", "clippy", "--quiet", *_WHOLE, "--all-targets", apart, "--", "-D", "warnings"]
    runner.run(_yielding(Step("clippy", command)))


def _yielding(step: Step) -> Step:
    """The build's chain of crates is the longest path, so what runs beside it takes spare cores."""
    return replace(step, command=["nice", *step.command])


def _build(runner: Runner, workspace: Workspace, run_untimed: bool) -> dict[Suite, Step] | None:
    """Runs each binary without deadlines once it is linked, since the build's end leaves cores idle."""
    built: dict[Suite, Step] = {}
    started: list[Future[bool]] = []
    # Each binary has a thread for every core. Several run at once to fill the ends of each other.
    pool = ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 4))

    def start(step: Step) -> None:
        if run_untimed:
            started.append(pool.submit(runner.run, _yielding(step)))

    def on_line(line: bytes) -> None:
        if announced := built_suite(line):
            suite, step = announced
            built[suite] = step
            if not suite.has_deadlines:
                start(step)

    unittest = [sys.executable, "-B", "-m", "unittest"]
    everything = ["--bins", "--tests", "--examples", "--message-format=json-render-diagnostics"]
    with pool:
        strictness = [*unittest, "audit.strictness", "audit.sockets.strictness", "audit.jobs.strictness"]
        start(Step("audit/strictness", strictness, {"PYTHONPATH": "lab:python"}))
        start(Step("scripts/checks", [*unittest, "--buffer", "scripts.checks.test_checks"]))
        if not runner.run(Step("build", ["cargo", "build", *_WHOLE, *everything]), on_line):
            return None
        start(Step("doctests", ["cargo", "test", *_WHOLE, "--doc", "--no-fail-fast"]))
    for future in started:
        future.result()
    for suite in set(workspace.suites) - set(built):
        runner.record(suite.name, False, time.monotonic(), "error: the build made no binary of it")
    return built


def _download_build_backend(runner: Runner) -> None:
    """The tests install the Python package with pip, which can reach no index from a lane."""
    project = tomllib.loads((ROOT / "python/pyproject.toml").read_text())
    download = [sys.executable, "-m", "pip", "download", "--quiet", "--dest", str(_WHEELS)]
    runner.run(Step("download wheels", [*download, *project["build-system"]["requires"]]))


def _steps_of_lanes(workspace: Workspace, built: dict[Suite, Step]) -> dict[str, list[Step]]:
    steps: dict[str, list[Step]] = {name: [] for name in CORES}
    offline = {"PIP_NO_INDEX": "1", "PIP_FIND_LINKS": _WHEELS.as_uri()}
    for suite, step in sorted(built.items(), key=lambda it: it[0].name):
        if suite.has_deadlines:
            steps[lane_of(suite.target)].append(replace(step, environment=step.environment | offline))
    for origin, tests, lane in APART:
        whole = steps[origin]
        steps[origin] = [replace(it, command=[*it.command, "--skip", tests]) for it in whole]
        steps[lane] += [replace(it, name=f"{it.name} {tests}", command=[*it.command, tests]) for it in whole]
    binary = {"DRIFTLINE": str(workspace.target / "debug/driftline")}
    plots = ["mid-move-crash", "partition", "drain-bystander"]
    steps["audit"].append(Step("audit", ["scripts/audit", "--plots", *plots], binary))
    steps["daemons"].append(Step("upgrade", ["scripts/test-upgrade"], binary))
    steps["rehearsal"].append(Step("rehearsal", ["deploy/rehearsal/rehearse"], binary))
    return steps

"""The rules about `driftline run 'counter | cat'` and `'counter | sort -rn'`, which are known only by output and exit status."""

import functools
import math
import re
import subprocess

from ..model import DEADLINE, PROMPTLY, Finding

_PLACED = re.compile(r"(?:stage|worker) (\d+) .* (?:started on|is on|moved from \w+ to) (\w+)")
_LOST_MOVING = re.compile(r"(?:stage|worker) (\d+) .* was lost while it moved from node (\w+)")


def check(played, harm):
    for run in played.pipelines.values():
        if run.status is None:
            yield Finding("hang", played.over, f"{run.name} never ended")
        else:
            yield from _output(played, run)
            yield from _failure(played, run)


def _counts(text):
    return text == "".join(f"{number + 1}\n" for number in range(text.count("\n")))


def _output(played, run):
    summary = (
        f"{run.name} exited {run.status} with {len(run.output.split())} of {len(run.saved.split())} lines"
    )
    last_stage = run.last_stage
    # A stage may take the loss of its writer for the end of its input, as it does under bash when that is killed.
    # So a line that failed is held against bash on the input as far as it got, and not on all of it.
    taken = max((int(it) for it in run.output.split() if it.isdigit()), default=0)
    is_cut_in_a_line = last_stage == "cat" and run.output[-1:] not in ("", "\n")
    is_too_long = taken > len(run.saved.split()) + 1
    if is_cut_in_a_line or is_too_long or not _under_bash(last_stage, taken).startswith(run.output):
        yield Finding("corrupt", run.t, f"{summary}, which are not what bash gives for the first {taken}")
    if not _counts(run.saved):
        yield Finding("two-places", run.t, f"{summary}; its first stage repeated or skipped a step")
    is_whole = run.output == _under_bash(last_stage, len(run.saved.split()))
    if run.status == 0 and (not is_whole or run.t < played.stopped):
        yield Finding("false-end", run.t, summary)
    if run.status != 0 and last_stage == "cat" and not run.output.startswith(run.saved):
        if not outages_of(played, run, "2", [run.home], run.t):
            yield Finding("lost", run.t, summary)


@functools.cache
def _under_bash(last_stage: str, lines: int) -> str:
    return subprocess.check_output(["bash", "-c", f"seq {lines} | {last_stage}"], text=True)


def _failure(played, run):
    complaints = [(t, line) for t, line in run.said if line.startswith("error")]
    first = min((t for t, _ in complaints), default=math.inf)
    outages = outages_of(played, run, "12", [run.home], min(first, run.t))
    if run.status != 0 and not any(first < it.ended + DEADLINE for it in outages):
        yield Finding("needless-error", run.t, f"{run.name} exited {run.status}: {complaints}")
    for fault in played.faults:
        if any(set() < _places(played, run, stage, fault) <= set(fault.dead) for stage in "12"):
            due = awake = fault.struck + DEADLINE
            for pause in (it for it in played.faults if run.home in it.paused):
                awake = max(awake, pause.ended + PROMPTLY) if pause.began < awake else awake
            if (told := min(first, run.t)) > due:
                text = f"{run.name} told of a dead stage after {told - fault.struck:.3f} s"
                yield Finding("late-error", due, text, "A" if told <= awake else None, told - due, [run.home])


def outages_of(played, run, stages, homes, until):
    """Those that struck one of the stages or of `homes`, or parted two of them."""
    return [
        it
        for it in played.timeline.outages
        if it.began < until and it.nodes <= set(homes).union(*(_places(played, run, s, it) for s in stages))
    ]


def _places(played, run, stage, fault):
    """Where the stage was when the fault struck, and where it went during it."""
    places, placed_at = set(), 0
    for t, line in run.said:
        if (placed := _PLACED.search(line)) and placed[1] == stage and t < fault.ended + DEADLINE:
            places, placed_at = {placed[2]} | (places if t > fault.began else set()), t
        # The command does not say where a lost stage was going, but the nodes' logs do.
        elif (lost := _LOST_MOVING.search(line)) and lost[1] == stage and t > fault.began:
            moves = (it for it in played.stage_moves if it.source == lost[2] and it.t > placed_at)
            places |= {it.target for it in moves if it.t < t + DEADLINE}
    return places

"""The rules about `driftline run 'counter | cat'`, which is known only by its output and its exit status."""

import math
import re

from ..bursts import BEGUN, JOINED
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
    said = {line for run in played.pipelines.values() for _, line in run.said}
    if BEGUN in said and JOINED not in said:
        yield Finding("idle-plot", played.over, "no burst of output was joined")


def _counts(text):
    return text == "".join(f"{number + 1}\n" for number in range(text.count("\n")))


def _output(played, run):
    summary = (
        f"{run.name} exited {run.status} with {len(run.output.split())} of {len(run.saved.split())} lines"
    )
    if not _counts(run.output):
        yield Finding("corrupt", run.t, f"{summary}, which do not count up")
    if not _counts(run.saved):
        yield Finding("two-places", run.t, f"{summary}; its first stage repeated or skipped a step")
    if run.status == 0 and (run.output != run.saved or run.t < played.stopped):
        yield Finding("false-end", run.t, summary)
    if run.status != 0 and not run.output.startswith(run.saved):
        if not outages_of(played, run, "2", [run.home], run.t):
            yield Finding("lost", run.t, summary)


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

"""The rules about `driftline run 'counter | cat'`, which is known only by its output and its exit status."""

import math
import re

from ..model import DEADLINE, STANDSTILL, Finding

_PLACED = re.compile(r"(?:stage|worker) (\d+) .* (?:started on|moved from \w+ to) (\w+)")


def check(played, harm):
    for run in played.pipelines.values():
        if run.status is None:
            yield Finding("hang", played.over, f"{run.name} never ended")
        else:
            yield from _output(played, harm, run)
            yield from _failure(played, harm, run)


def _counts(text):
    return text == "".join(f"{number + 1}\n" for number in range(text.count("\n")))


def _output(played, harm, run):
    summary = (
        f"{run.name} exited {run.status} with {len(run.output.split())} of {len(run.saved.split())} lines"
    )
    if not _counts(run.output):
        yield Finding("corrupt", run.t, f"{summary}, which do not count up")
    if not _counts(run.saved):
        yield Finding("two-places", run.t, f"{summary}; its first stage repeated or skipped a step")
    if run.status == 0 and (run.output != run.saved or run.t < played.stopped):
        yield Finding("false-end", run.t, summary)
    if run.status != 0 and harm.fault and not run.output.startswith(run.saved):
        downstream = places_of(run, "2", harm.fault) | {run.home}
        if not is_touched(harm.fault, downstream) and not _complaints(run, "stage 2", "while it moved"):
            yield Finding("lost", run.t, summary)


def _failure(played, harm, run):
    fault, complaints = harm.fault, _complaints(run)
    if run.status != 0 and not harm.storm:
        places = fault and places_of(run, "1", fault) | places_of(run, "2", fault) | {run.home}
        # Where a stage was going when it was lost is not known.
        if not fault or not (is_touched(fault, places) or _complaints(run, "while it moved")):
            yield Finding(
                "needless-error", run.t, f"{run.name} exited {run.status}: {complaints}", STANDSTILL
            )
    if fault and any(places_of(run, stage, fault) <= set(fault.dead) for stage in "12"):
        told = min((t for t, _ in complaints), default=math.inf) - fault.struck
        if told > DEADLINE:
            text = f"{run.name} told of a dead stage after {told:.3f} s"
            yield Finding("late-error", fault.struck + DEADLINE, text, told - DEADLINE + 0.5)


def _complaints(run, *words):
    return [(t, line) for t, line in run.said if line.startswith("error") and all(it in line for it in words)]


def places_of(run, stage, fault):
    """Where the stage was when the fault struck, and where it went during it."""
    places = set()
    for t, line in run.said:
        if (placed := _PLACED.search(line)) and placed[1] == stage and t < fault.ended + DEADLINE:
            places = {placed[2]} | (places if t > fault.began else set())
    return places


def is_touched(fault, places):
    return bool(places & fault.alone) or any(fault.parts(a, b) for a in places for b in places)

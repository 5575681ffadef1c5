"""The rules about detached jobs, which are known by their output, their status and their listing."""

import math
from collections.abc import Iterator

from ..jobs.model import Job
from ..machines import NODES
from ..model import DEADLINE, Finding, Round
from .harm import Harm

LOST = 125
#: A keeper's loss is noticed within one deadline, and it is replaced within another.
_REPLACED = 2 * DEADLINE


def check(played: Round, harm: Harm) -> Iterator[Finding]:
    yield from _starts(played)
    for job in played.jobs.all.values():
        if job.name and None in (job.waited, job.attached):
            yield Finding("hang", played.over, str(job))
        elif job.name:
            yield from _answers(played, job)
        if any(it.ended == math.inf for it in job.stays):
            yield Finding("left-over", played.over, f"{job} still has processes")
    if not any(job.attached == job.due for job in played.jobs.all.values()):
        yield Finding("idle-plot", played.over, "no job ran to its end")


def _starts(played: Round) -> Iterator[Finding]:
    """The command does not say which nodes it had chosen, so a fault of any excuses it."""
    for it in played.jobs.submissions.values():
        span = it["began"] - DEADLINE, it["t"]
        text = f"the start of {it['name']} on {it['home']} at {it['began']:.3f} gave {it['status']}: {it['said']}"
        if it["status"] is None:
            yield Finding("hang", played.over, text)
        elif it["status"] and not (
            played.timeline.among(set(NODES), *span) or played.timeline.keeps_from_arbiter(it["home"], *span)
        ):
            yield Finding("needless-refusal", it["t"], text)


def _answers(played: Round, job: Job) -> Iterator[Finding]:
    may_be_gone = _has_lost_both_keepers(played, job)
    listed = job.listed or {"status": LOST, "copies": []}
    statuses = {job.waited, job.attached, listed["status"]}
    broken = {
        "corrupt": not job.is_intact,
        "two-places": not job.ran_once,
        "false-end": job.attached != LOST and job.read != job.written,
        "wrong-status": not statuses <= {job.due, LOST} or (len(statuses) > 1 and not may_be_gone),
        "lost": job.read < job.saved and not may_be_gone,
        "needless-error": LOST in statuses and not may_be_gone and not _has_lost_a_stage(played, job),
        "not-repaired": (len(listed["copies"]) != 2 or job.removed != 0)
        and (job.listed is not None or not may_be_gone),
    }
    return (Finding(rule, job.ended, str(job)) for rule, is_broken in broken.items() if is_broken)


def _has_lost_a_stage(played: Round, job: Job) -> bool:
    for it in played.timeline.among(set(NODES), job.began, job.ended):
        stages, keepers = (job.places(part, it.began, it.ended) for part in ("stage", "keeper"))
        if it.nodes & stages and it.nodes <= stages | keepers:
            return True
    return False


def _has_lost_both_keepers(played: Round, job: Job) -> bool:
    outages = played.timeline.outages
    deaths = [it for it in outages if it.dead and it.nodes <= job.places("keeper", it.began, it.struck)]
    return any(
        one is not other and abs(one.struck - other.struck) < _REPLACED for one in deaths for other in deaths
    )

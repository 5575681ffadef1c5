"""The rules about `driftline serve`, which is known by what its TCP clients get back."""

import collections
import re

from ..model import DEADLINE, Finding
from ..service import WORKERS
from .pipelines import outages_of

_STARTED = re.compile(r"worker (\d+) .* (?:started|is) on")
_ENDED = re.compile(r"worker (\d+) .* (?:was lost|has retired)")
#: No node is given up for a shorter silence than this.
_LOSING = 3.0


def check(played, harm):
    service = played.service
    for name, count in collections.Counter(service.served).items():
        if count > 1:
            yield Finding("accepted-twice", played.over, f"serve: {count} workers had connection {name}")
    for visit in service.visits:
        yield from _visit(played, harm, visit)
    # A worker that was only cut off reports again, and another then retires.
    workers = set()
    for _, line in service.said:
        if started := _STARTED.search(line):
            workers.add(started[1])
        elif ended := _ENDED.search(line):
            workers.discard(ended[1])
    is_whole = service.status is None and len(workers) == WORKERS
    if not is_whole and not _has_no_home(played, played.over):
        text = f"serve had the status {service.status} and the workers {workers} at the end"
        yield Finding("needless-error", played.over, text)


def _visit(played, harm, visit):
    text = (
        f"serve: {visit.name} at {visit.began:.3f}: {visit.outcome} after {visit.got} of {visit.sent} bytes"
    )
    if not visit.same:
        yield Finding("corrupt", visit.t, text)
    elif visit.outcome == "END" and visit.got < visit.sent:
        yield Finding("false-end", visit.t, text)
    elif visit.outcome != "END" and not _may_fail(played, visit):
        yield Finding("needless-error", visit.t, text)
    began, ended = visit.wait
    if visit.outcome == "ETIMEDOUT" or ended > began + DEADLINE:
        nodes = {visit.door}.union(*(it.nodes for it in _outages(played, visit)))
        due = harm.due(nodes, began, {node for it in played.faults for node in it.paused} & {visit.door})
        if ended > due:
            text = f"{text}, with a wait of {ended - began:.3f} s"
            yield Finding("stall", due, text, None, ended - due, nodes)


def _outages(played, visit):
    """A client does not know which worker it got, so those of any worker count."""
    service = played.service
    workers = {it[1] for _, line in service.said if (it := _STARTED.search(line))}
    return outages_of(played, service, workers, service.homes, visit.t)


def _may_fail(played, visit):
    # A door does not come back with its node.
    if any(visit.door in it.dead and it.began < visit.t for it in played.faults) or _has_no_home(
        played, visit.t
    ):
        return True
    return not visit.last and any(visit.began < it.ended + DEADLINE for it in _outages(played, visit))


def _has_no_home(played, until):
    """Whether the command has ended, and every node of its machine had been out for long enough to be lost."""
    outages = (it for it in played.timeline.outages if it.began < until)
    lost = {node for it in outages if it.dead or it.ended - it.began > _LOSING for node in it.nodes}
    return played.service.status is not None and lost >= set(played.service.homes)

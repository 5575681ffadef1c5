"""The rules about `driftline serve`, which is known by what its TCP clients get back."""

import collections
import re

from ..model import DEADLINE, STANDSTILL, Finding
from ..service import WORKERS
from .failures import stall
from .pipelines import is_touched, places_of

_STARTED = re.compile(r"worker (\d+) .* started on")
_FROZEN = re.compile(r"frozen for ([\d.]+) ms")
_ENDED = re.compile(r"error: worker (\d+) .* was lost")


def check(played, harm):
    service = played.service
    for name, count in collections.Counter(service.served).items():
        if count > 1:
            yield Finding("accepted-twice", played.over, f"serve: {count} workers had connection {name}")
    for visit in service.visits:
        yield from _visit(played, harm, visit)
    if not harm.storm and not _is_hit(harm.fault, service.homes[0]):
        workers = [
            {it[1] for _, line in service.said if (it := kind.search(line))} for kind in (_STARTED, _ENDED)
        ]
        if service.status is not None or len(workers[0] - workers[1]) != WORKERS:
            text = (
                f"serve had the status {service.status} and the workers {workers[0] - workers[1]} at the end"
            )
            yield Finding("needless-error", played.over, text, STANDSTILL)


def _visit(played, harm, visit):
    text = (
        f"serve: {visit.name} at {visit.began:.3f}: {visit.outcome} after {visit.got} of {visit.sent} bytes"
    )
    if not visit.same:
        yield Finding("corrupt", visit.t, text)
    elif visit.outcome == "END" and visit.got < visit.sent:
        yield Finding("false-end", visit.t, text)
    elif visit.outcome != "END" and not harm.storm and not _may_fail(played, harm.fault, visit):
        yield Finding("needless-error", visit.t, text, STANDSTILL)
    began, ended = visit.wait
    due = played.relieved(began, ended) + DEADLINE
    if harm.fault and began < harm.fault.struck < ended:
        due = max(due, harm.fault.struck + DEADLINE)
    asleep = any(visit.door in it.paused and it.began < ended and began < it.ended for it in played.faults)
    if visit.outcome == "ETIMEDOUT" or (ended > due and not asleep and not harm.storm):
        finding = stall(harm, due, ended, f"{text}, with a wait of {ended - began:.3f} s")
        # A worker's move is as slow as CRIU is.
        freezes = [
            (t, float(it[1]) / 1000) for t, line in played.service.said if (it := _FROZEN.search(line))
        ]
        frozen = any(abs(t - ended) < 0.5 and length > ended - due for t, length in freezes)
        yield finding._replace(limit=finding.limit or frozen)


def _may_fail(played, fault, visit):
    service = played.service
    if fault is None or visit.t < fault.began:
        return False
    # All goes with the command's node, and a door does not come back with its own.
    if _is_hit(fault, service.homes[0]) or visit.door in fault.dead:
        return True
    if visit.last or visit.began > fault.ended + DEADLINE:
        return False
    lost_moving = any("while it moved" in line for _, line in service.said)
    workers = {it[1] for _, line in service.said if (it := _STARTED.search(line))}
    places = set(service.homes).union(*(places_of(service, worker, fault) for worker in workers))
    return lost_moving or is_touched(fault, places)


def _is_hit(fault, node):
    """Alone, or cut from a node that is not."""
    return fault is not None and node in fault.hit

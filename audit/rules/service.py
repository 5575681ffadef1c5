"""The rules about `driftline serve`, which is known by what its TCP clients get back."""

import collections
import re

from ..model import DEADLINE, Finding
from ..service import WORKERS
from .pipelines import outages_of

_STARTED = re.compile(r"worker (\d+) .* (?:started|is) on")


def check(played, harm):
    service = played.service
    for name, count in collections.Counter(service.served).items():
        if count > 1:
            yield Finding("accepted-twice", played.over, f"serve: {count} workers had connection {name}")
    for visit in service.visits:
        yield from _visit(played, harm, visit)
    if service.workers != WORKERS:
        yield Finding("needless-error", played.over, f"serve had {service.workers} workers at the end")
    if service.status is not None and not _is_out(played, service.homes[0], played.over):
        yield Finding("needless-error", played.over, f"serve had the status {service.status} at the end")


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
        # Its own door's restart holds a connection up, and the five seconds run from the daemon's return.
        for it in played.drains:
            if it.how == "restart" and visit.door in it.nodes and it.began < due:
                due = max(due, it.t + DEADLINE)
        if ended > due:
            text = f"{text}, with a wait of {ended - began:.3f} s"
            yield Finding("stall", due, text, None, ended - due, nodes)


def _outages(played, visit):
    """A client does not know which worker it got, so those of any worker count."""
    service = played.service
    workers = {it[1] for _, line in service.said if (it := _STARTED.search(line))}
    return outages_of(played, service, workers, service.homes, visit.t)


def _may_fail(played, visit):
    # The other doors are back in service while a dead node is still away.
    since = lambda it: it.struck if it.dead and visit.door not in it.nodes else it.ended
    return not visit.last and any(visit.began < since(it) + DEADLINE for it in _outages(played, visit))


def _is_out(played, node, until):
    return any(node in it.nodes and it.began < until for it in played.timeline.outages)

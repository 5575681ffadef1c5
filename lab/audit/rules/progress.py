"""The rules about waits: every call ends, one way or the other, and openings work for all who are in reach."""

import copy
import math

from ..model import DEADLINE, Call, Finding, Round
from .failures import is_benign

#: Reads that time out at least this often make one long wait.
_POLLING = 1.0
_PUT_OFF = ("TIMED_OUT", "ARBITER_UNAVAILABLE")
#: A stream that has said that it waits for a verdict refuses a new call within this.
_REFUSING = 1.0
#: A new generation of the arbiter takes up to 3 s to be founded, and holds free names for a lease.
_NAMES_HELD = 13.0


def check(played, harm):
    for name, holds in played.streams.items():
        for hold in holds:
            slow = [it for it in _waits(hold) if _end(played, harm, it) > it.began + DEADLINE]
            for call in slow:
                if (began := _unblocked(played, harm, hold, call)) < math.inf:
                    yield from _stall(played, harm, name, call, began)
            if played.faults and harm.is_shared(name):
                yield from _silent_waits(played, harm, hold)
    for call in played.calls:
        if call.op in ("open", "accept") and call.began < played.stopped and call.outcome:
            yield from _slow_opening(played, harm, call)
            failed = not is_benign(played, call) and call.ended < played.stopped
            if failed and not _may_be_refused(played, harm, call):
                known = "new names wait for a lease, against promise 20" if _is_held(played, call) else None
                yield Finding("needless-error", call.ended, f"{call.name}: {call}", known=known)
    yield from _hangs(played)


def _waits(hold):
    """Its calls, each read taken to have begun with the first of those that timed out just before it."""
    polled = None
    for call in hold.calls:
        if polled and call.op == "read" and call.began < polled.ended + _POLLING:
            call = copy.copy(call)
            call.began = polled.began
        elif polled:
            yield polled
        polled = call if call.op == "read" and call.outcome in _PUT_OFF else None
        if not polled:
            yield call
    if polled:
        yield polled


def _end(played, harm, call):
    return min(call.ended, played.over) if call.outcome else min(harm.death(call.actor)[0], played.over)


def _unblocked(played, harm, hold, call):
    """From when neither back-pressure nor a lack of bytes explains the wait."""
    holds = played.streams[hold.stream]
    if call.op != "read":
        return math.inf if call.op == "write" and any(it.waits for it in holds) else call.began
    writers = played.opposite(hold)
    closes = [it.first("close") for it in writers]
    ends = closes and all(closes) and not hold.named and not hold.is_mailbox
    times = [max(it.ended for it in closes)] if ends else []
    # Bytes that a read got later were there to be had from the moment that they were saved.
    reads = (it for reader in holds if not reader.writes for it in reader.calls if it.op == "read")
    unread = {tuple(run[:2]) for it in reads if it.ended >= call.ended for run in it.runs or ()}
    for writer in (it for it in writers if not played.actors[it.actor].outside):
        saved = (it for it in writer.calls if it.op == "write" and it.outcome == "OK")
        times += [it.ended for it in saved if any(tuple(write[:2]) in unread for write in it.writes)]
    return max(call.began, min(times, default=math.inf))


def _stall(played, harm, stream, call, began):
    ended = _end(played, harm, call)
    nodes, here = harm.depended_on(stream, began, ended), harm.places([call.actor], began, ended)
    # On a node that reaches no other, a stream between two of its processes waits for a second copy.
    others = {it.actor for it in played.streams[stream]} - {call.actor}
    local = here if not others else here & harm.places(others, began, ended)
    paused = here & {node for it in played.faults for node in it.paused}
    due = harm.due(nodes, began, local | paused)
    if ended > due:
        found = _late(played, harm, "stall", f"{stream}: {call}", call, nodes, due)
        awaits_verdict = ended <= harm.verdict_due(stream, call.actor, began, due)
        yield found._replace(limit="C") if awaits_verdict else found


def _silent_waits(played, harm, hold):
    """Limit C lets a stream wait for a verdict, but five seconds on it must say so to each new call."""
    answered = math.inf
    for call in (it for it in reversed(hold.calls) if it.op == ("write" if hold.writes else "read")):
        # A call that has timed out has been told nothing.
        if call.outcome != "TIMED_OUT" or answered == math.inf:
            answered = _end(played, harm, call)
        due = call.began + _REFUSING
        if answered > due and _is_owed_a_refusal(played, harm, hold, call, due):
            text = f"{hold.stream}: it was not told of the wait for a verdict: {call}"
            yield Finding("stall", due, text, None, answered - due, [call.node])
            return


def _is_owed_a_refusal(played, harm, hold, call, due):
    since = call.began - DEADLINE
    if harm.verdict_due(hold.stream, hold.actor, call.began, since) < due + DEADLINE:
        return False
    # Each fault, healing or move gives the stream five seconds anew.
    changes = [t for it in played.faults for t in (it.began, it.struck, it.healing, it.ended)]
    moves = [it for it in played.actors[hold.actor].moves if it.began < due and since < it.ended]
    is_paused = any(call.node in it.paused and it.began < due and since < it.ended for it in played.faults)
    is_frozen = any(it.outcome != "Refused" or call.began < it.ended for it in moves)
    if any(since < t < due for t in changes) or is_paused or is_frozen or played.strains_at(since, due):
        return False
    if not hold.writes:
        # The stream may not be waiting after all. A read must then get the bytes that are there.
        return _unblocked(played, harm, hold, call) == call.began
    # A write may wait for room, but not on a stream that refuses other calls before and after it.
    is_beside = lambda it: not played.timeline.among({call.node, it.node}, since, due)
    calls = (it for other in played.streams[hold.stream] for it in other.calls)
    refused = [it.ended for it in calls if it.outcome == "ARBITER_UNAVAILABLE" and is_beside(it)]
    return any(since < t < call.began for t in refused) and any(due < t < due + _REFUSING for t in refused)


def _slow_opening(played, harm, call):
    if call.ended > call.began + DEADLINE:
        nodes = harm.places({call.actor, *harm.sharers(call.name)}, call.began, call.ended)
        if call.ended > (due := harm.due(nodes, call.began)):
            yield _late(played, harm, "slow-opening", f"{call.name}: {call}", call, nodes, due)


def _late(played, harm, rule, text, call, nodes, due):
    ended = _end(played, harm, call)
    moves = (it for it in played.actors[call.actor].moves if it.began < due < it.ended)
    is_struck = played.timeline.among(nodes, call.began, ended) or any(map(harm.doubts, moves))
    halted = is_struck and ended <= harm.runs_again(call.actor, due)
    return Finding(rule, due, text, "A" if halted else None, ended - due, nodes)


def _is_held(played: Round, call: Call) -> bool:
    """Whether a new generation of the arbiter may have refused the opening because nobody had its name."""
    is_kept = any(
        it.of.endswith(call.name) and it.began < call.began < call.ended < it.ended for it in played.roles
    )
    is_new = played.timeline.arbiter_may_have_forgotten(call.began - _NAMES_HELD, call.ended)
    return (call.op, call.outcome) == ("open", "ARBITER_UNAVAILABLE") and is_new and not is_kept


def _may_be_refused(played, harm, call):
    timeline, sharers, since = played.timeline, harm.sharers(call.name), call.began - DEADLINE
    if call.op == "open":
        # A name lapses when all that keep it are cut from the arbiter.
        here = harm.places([call.actor], call.began, call.ended)
        keepers = {
            it.node for it in played.roles if it.of.endswith(call.name) and it.ended > since - DEADLINE
        }
        is_cut = lambda node: timeline.keeps_from_arbiter(node, since, call.ended)
        if any(map(is_cut, here)) or (keepers and all(map(is_cut, keepers))):
            return True
    there = lambda outage: harm.places(sharers, outage.began, outage.ended)
    recent = lambda blows: [it for it in blows if it.began < call.ended and since < it.ended]
    gone = [recent(harm.blows_to(it)) for it in sharers]
    just_gone = any(since < it.struck for blows in gone for it in blows)
    return bool(recent(harm.blows_to(call.actor, there))) or just_gone or (bool(gone) and all(gone))


def _hangs(played):
    """Once all is healed and every actor has been told to finish, nothing has a reason to wait."""
    for call in played.calls:
        actor = played.actors[call.actor]
        due = max(call.began, played.stopped) + DEADLINE
        if actor.fate != "dead" and min(call.ended, played.over) > due:
            yield Finding("hang", due, f"{call.hold and played.holds[call.hold].stream}: {call}")

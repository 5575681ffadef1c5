"""The rules about errors: those that must come, and in time, and those that must not."""

import math

from ..cells import CELL
from ..model import DEADLINE, PROMPTLY, Finding
from ..timeline import STOPPED_BYTES

_BENIGN = (None, "OK", "END", "NONE", "DRY", "TIMED_OUT")
#: All that overload may answer.
_RETRYABLE = ("OVERLOADED", "BACKLOG_FULL", "ARBITER_UNAVAILABLE")


def check(played, harm):
    for hold in played.holds.values():
        yield from _needless_errors(played, harm, hold)
        yield from _finality(hold)
        yield from _broken_pipes(played, hold)
        if played.faults:
            yield from _two_copies(played, harm, hold)
            yield from _deadline(played, harm, hold)
    yield from _dials(played)


def is_benign(played, call):
    return call.outcome in _BENIGN or (
        call.outcome in _RETRYABLE and bool(played.strains_at(call.began, call.ended))
    )


def error_delays(played, harm):
    """How long after the fault each call that was waiting then, or soon after, got its error, if it was running."""
    for hold in played.holds.values() if played.faults else ():
        since, _ = loss(played, harm, hold)
        for call in calls_owed_an_error(hold, since):
            running = harm.runs_again(call.actor, since + 4) == since + 4
            if not is_benign(played, call) and call.began < since + 4 and running:
                yield call.ended - since


def loss(played, harm, hold):
    """From when all of the other side was dead or cut off, for five seconds; and whether only data was."""
    starts = [(max(it.struck, hold.t), None) for it in played.faults]
    for fault in (it for it in played.faults if it.only in STOPPED_BYTES):
        writers = (it for it in played.streams[hold.stream] if it.writes and (it is hold or not hold.writes))
        firsts = [_first_stopped_write(played, it, fault) for it in writers]
        starts.append((max([hold.t, *firsts]), "E"))
    for since, limit in sorted(starts, key=lambda it: it[0]):
        if since < math.inf and harm.is_surely_parted(hold, since, since + DEADLINE, data_only=bool(limit)):
            return since, limit
    return math.inf, None


def calls_owed_an_error(hold, since):
    return [it for it in hold.calls if it.hold == hold.hold and it.ended > since]


def _first_stopped_write(played, hold, fault):
    writes = (it for it in hold.calls if it.op == "write" and it.began > fault.struck)
    stopped = (it for it in writes if it.writes[0][2] * CELL > STOPPED_BYTES[fault.only])
    return math.inf if played.actors[hold.actor].outside else next((it.began for it in stopped), math.inf)


def _needless_errors(played, harm, hold):
    for call in hold.calls:
        if (
            is_benign(played, call)
            or call.hold != hold.hold
            or (hold.visitor and call.ended > played.stopped)
        ):
            continue
        if call.outcome == "ARBITER_UNAVAILABLE":
            if call.ended > harm.verdict_due(hold.stream, hold.actor, call.began, call.ended):
                yield Finding("needless-refusal", call.ended, f"{hold.stream}: {call}")
                return
            continue
        # A door has one reset for both directions.
        twins = [hold]
        if played.actors[hold.actor].outside:
            twins = [played.holds[hold.hold[:-1] + side] for side in "rw"]
        limits = [it.limit for twin in twins if (it := harm.excuse(twin, call))]
        if None not in limits:
            yield Finding("needless-error", call.ended, f"{hold.stream}: {call}", min(limits, default=None))
        return


def _finality(hold):
    writes = [call for call in hold.calls if call.op == "write"] if hold.writes else []
    for call, after in zip(writes, writes[1:]):
        if call.outcome in ("LOST", "UNKNOWN", "BROKEN_PIPE") and after.outcome == "OK":
            yield Finding("resumed", after.ended, f"{hold.stream}: after {call.outcome}: {after}")


def _broken_pipes(played, hold):
    """A loss never looks like a close."""
    call = next((it for it in hold.calls if it.outcome == "BROKEN_PIPE"), None)
    readers = played.opposite(hold) if call and hold.writes else ()
    closes = (it.first("close") or it.first("abort") for it in readers)
    if readers and not any(it and it.began < call.ended for it in closes):
        if not any(played.actors[it.actor].outside for it in readers):
            yield Finding("false-end", call.ended, f"{hold.stream}: no reader had closed: {call}")


def _two_copies(played, harm, hold):
    if not hold.writes or played.actors[hold.actor].outside:
        return
    for call in hold.calls:
        if call.op == "write" and call.outcome == "OK" and call.began > played.faults[0].struck:
            span = call.began, call.ended
            alone = played.timeline.is_surely_alone(harm.places([hold.actor], *span), *span)
            # The node of a reader that was killed lives on, and may rightly save a write.
            if alone or harm.is_surely_parted(hold, *span, by_crash=True):
                yield Finding("saved-on-one", call.ended, f"{hold.stream}: no reader or second node: {call}")


def _deadline(played, harm, hold):
    since, leaky = loss(played, harm, hold)
    errors = (it for it in hold.calls if not is_benign(played, it) and it.outcome != "ARBITER_UNAVAILABLE")
    told = min((it.ended for it in errors), default=math.inf)
    if leaky:
        yield from _unnoticed(played, hold, since, told)
    for call in calls_owed_an_error(hold, since):
        # A call that begins at the last moment, or later, still needs a moment. A mailbox is owed no error,
        # so each of its polls has the five seconds that any call has.
        due = max(since + DEADLINE, call.began + (DEADLINE if hold.is_mailbox else PROMPTLY))
        text = f"{hold.stream}: {call.ended - since:.3f} s after the {'first byte' if leaky else 'fault'}: {call}"
        ended = min(call.ended, played.over, harm.death(call.actor)[0] if call.outcome is None else math.inf)
        # Overload may delay the calls of one who has been told, or could have been.
        if call.began > min(told, since + DEADLINE) and played.strains_at(call.began, call.ended):
            continue
        if ended > due:
            yield _late(played, harm, hold, call, text, since, due, ended)
        elif call.op == "read" and call.outcome == "TIMED_OUT" and not hold.is_mailbox:
            if call.began > since + DEADLINE:
                yield _late(played, harm, hold, call, text, since, since + DEADLINE, call.began)
        elif call.op == "write" and call.outcome == "OK" and call.began > since + DEADLINE:
            if not played.actors[call.actor].outside and not leaky:
                yield Finding("late-error", call.ended, f"{text}, as if nothing had happened")


def _unnoticed(played, hold, since, told):
    """The error is due five seconds after the fault, though nothing was stuck until `since`."""
    struck = max(it.struck for it in played.faults if it.only in STOPPED_BYTES and it.struck <= since)
    due = max(struck, hold.t) + DEADLINE
    if any(it.began < due - PROMPTLY and due < min(it.ended, told) for it in hold.calls):
        text = f"{hold.stream}: {hold.actor} was not told within five seconds of the fault"
        yield Finding("late-error", due, text)


def _late(played, harm, hold, call, text, since, due, ended):
    finding = Finding("late-error", due, text, None, ended - due, [call.node])
    if ended <= harm.runs_again(hold.actor, due):
        return finding._replace(limit="A")
    if ended <= harm.runs_again(hold.actor, harm.verdict_due(hold.stream, hold.actor, since, due)):
        return finding._replace(limit="C")
    for outage in played.timeline.outages if harm.is_shared(hold.stream) else ():
        copies = harm.copies(hold.stream, outage.began, outage.struck)
        is_holder = any(outage.nodes & it["Holder"] for it in copies if it["Standby"])
        if is_holder and since < outage.struck and outage.began < due:
            due = max(due, outage.struck + DEADLINE)
    is_known = ended <= harm.runs_again(hold.actor, due)
    return finding._replace(known="a loss waits for a holder that fails") if is_known else finding


def _dials(played):
    """A door takes TCP connections for as long as its node lives, and is not drained."""
    for call in played.calls:
        if call.op == "dial" and call.outcome not in _BENIGN:
            dead = any(call.node in it.dead and it.began < call.ended for it in played.faults)
            if not dead and not any(call.node in it.nodes and it.began < call.ended for it in played.drains):
                yield Finding("needless-error", call.ended, str(call))

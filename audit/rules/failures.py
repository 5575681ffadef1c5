"""The rules about errors: those that must come, and in time, and those that must not."""

import math

from ..model import DEADLINE, STANDSTILL, Finding

_BENIGN = (None, "OK", "END", "NONE", "DRY", "TIMED_OUT")
#: All that overload may answer.
_RETRYABLE = ("OVERLOADED", "BACKLOG_FULL", "ARBITER_UNAVAILABLE")
#: What the protocol leaves of its five seconds for a busy node.
_SLACK = 0.5
#: Where signs of life pass, the countdown starts only when the link is given up.
_LEAKY_DEADLINE = 6.0


def check(played, harm):
    for hold in played.holds.values():
        yield from _needless_errors(played, harm, hold)
        yield from _finality(hold)
        if harm.fault:
            yield from _two_copies(played, harm, hold)
            yield from _deadline(played, harm, hold)
        if harm.storm:
            yield from _deadline_in_a_storm(played, hold)
        yield from _stalls(played, harm, hold)
    yield from _openings(played, harm)
    yield from _dials(played, harm)
    yield from _hangs(played)


def error_delays(played, harm):
    """How long after the fault each call that was waiting then, or soon after, got its error."""
    for hold in played.holds.values():
        for call in calls_owed_an_error(played, harm, hold):
            if not _is_benign(played, call) and call.began < harm.fault.struck + 4:
                yield call.ended - harm.fault.struck


def stall(harm, due, ended, text):
    leaky = bool(harm.fault and harm.fault.leaky) and ended < due - DEADLINE + _LEAKY_DEADLINE
    return Finding("stall", due, text, ended - due + _SLACK, leaky)


def _is_benign(played, call):
    return call.outcome in _BENIGN or (
        call.outcome in _RETRYABLE and played.is_strained(call.began, call.ended)
    )


def _needless_errors(played, harm, hold):
    first_fault = min((fault.began for fault in played.severe), default=played.over)
    for call in hold.calls:
        if (
            _is_benign(played, call)
            or call.hold != hold.hold
            or (hold.visitor and call.ended > played.stopped)
        ):
            continue
        # A door has one reset for both directions.
        twins = [hold]
        if played.actors[hold.actor].outside:
            twins = [played.holds[hold.hold[:-1] + side] for side in "rw"]
        excuse = harm.may_lose_a_writer if call.outcome == "WRITER_LOST" else harm.may_fail
        if call.ended < first_fault or not any(map(excuse, twins)):
            yield Finding("needless-error", call.ended, f"{hold.stream}: {call}", STANDSTILL)
        return


def _finality(hold):
    writes = [call for call in hold.calls if call.op == "write"] if hold.writes else []
    for call, after in zip(writes, writes[1:]):
        if call.outcome in ("LOST", "UNKNOWN", "BROKEN_PIPE") and after.outcome == "OK":
            yield Finding("resumed", after.ended, f"{hold.stream}: after {call.outcome}: {after}")


def _two_copies(played, harm, hold):
    fault = harm.fault
    if not hold.writes or played.actors[hold.actor].outside or fault.killed:
        return
    for call in hold.calls:
        if (
            call.op == "write"
            and call.outcome == "OK"
            and fault.struck < call.began < call.ended < fault.healing
        ):
            if harm.places(hold.actor, call.ended) <= fault.alone or harm.is_surely_parted(hold, call.ended):
                yield Finding("saved-on-one", call.ended, f"{hold.stream}: no reader or second node: {call}")


def calls_owed_an_error(played, harm, hold):
    fault = harm.fault
    if fault is None or (fault.healing < fault.struck + DEADLINE and not fault.dead):
        return []
    # A paused node's clients wait with it. A new stream's countdown starts when it does.
    due = fault.struck + DEADLINE
    if (
        harm.places(hold.actor, due) & set(fault.paused + fault.dead)
        or hold.actor in fault.killed
        or hold.t > fault.struck
    ):
        return []
    if not harm.is_surely_parted(hold, due):
        return []
    return [it for it in hold.calls if it.hold == hold.hold and it.ended > fault.struck and it.began < due]


def _was_frozen(played, call, due):
    """Whether it was in a move when its answer was due, and had the answer as soon as it ran again.

    A restore may be slow, and a source that hears neither its target nor the arbiter may not run it at all.
    """
    moves = (it for it in played.actors[call.actor].moves if it.ended < math.inf)
    return any(it.began < due and call.ended < it.ended + _SLACK for it in moves)


def _last_way_round(played, fault, hold, call):
    """A reader across a cut is served through another, for as long as writes are saved with that one."""
    writes = (
        it for writer in played.opposite(hold) for it in writer.calls if it.op == "write" and not hold.writes
    )
    saved = (it for it in writes if it.outcome == "OK" and fault.struck < it.began)
    reads = [
        it.ended for it in hold.calls if it.op == "read" and it.outcome == "OK" and it.ended < call.ended
    ]
    return max([fault.struck, *(it.began for it in saved if reads and it.ended < reads[-1])])


def _deadline(played, harm, hold):
    told = min((it.ended for it in hold.calls if not _is_benign(played, it)), default=math.inf)
    for call in calls_owed_an_error(played, harm, hold):
        # A call that begins at the last moment still needs a moment.
        due = max(harm.fault.struck + DEADLINE, call.began + 0.5)
        # A cut that was routed around needs no error. One that comes all the same is late, within a limit.
        routed = call.ended < _last_way_round(played, harm.fault, hold, call) + DEADLINE
        if routed and call.outcome == "OK":
            continue
        # Overload may delay the calls of one who has been told.
        if told < call.began and played.is_strained(call.began, call.ended):
            continue
        if call.ended > due:
            text = f"{hold.stream}: {call.ended - harm.fault.struck:.3f} s after the fault: {call}"
            frozen = _was_frozen(played, call, due)
            yield Finding("late-error", due, text, call.ended - due + _SLACK, frozen or routed)


def death_of_the_other_side(played, hold):
    """From when every hold opposite was surely dead, if that is so."""

    def death(actor):
        last = actor.seen[-1][0] if actor.seen and actor.fate == "dead" else math.inf
        places = actor.places(last, played.over)
        return max(
            (it.struck for it in played.faults if places & set(it.dead) and it.ended > last), default=math.inf
        )

    return max((death(played.actors[it.actor]) for it in played.opposite(hold)), default=math.inf)


def _deadline_in_a_storm(played, hold):
    """Whatever else goes wrong, the other side's death is told in time, or as soon as the caller's node wakes."""
    actor, death = played.actors[hold.actor], max(hold.t, death_of_the_other_side(played, hold))
    for call in hold.calls:
        if call.op not in ("read", "write") or (call.outcome is None and actor.fate == "dead"):
            continue
        due = max(death + DEADLINE, call.began + 0.5)
        for fault in sorted(played.faults, key=lambda it: it.began):
            if fault.began < due and actor.places(fault.began, fault.ended) & set(fault.paused):
                due = max(due, fault.ended + 0.5)
        if min(call.ended, played.over) > due:
            text = f"{hold.stream}: {call.ended - death:.3f} s after the other side died: {call}"
            frozen = _was_frozen(played, call, due)
            yield Finding("late-error", due, text, call.ended - due + _SLACK, frozen)


def _stalls(played, harm, hold):
    """A write that is out of harm's way is not held up for long. Across a leaky cut, it ends either way."""
    leaky = harm.fault and harm.fault.leaky
    if not hold.writes or (harm.may_fail(hold) and not leaky):
        return
    if any(it.waits for it in played.streams[hold.stream]):
        return
    for call in hold.calls:
        due = played.relieved(call.began, call.ended) + DEADLINE
        if call.op == "write" and min(call.ended, played.over) > due:
            yield stall(harm, due, call.ended, f"{hold.stream}: {call}")


def _openings(played, harm):
    """Opening a name, and accepting, work for all who can reach the arbiter and the name's sharers."""
    sharers = {
        name: harm.sharers(name) for name in {it.name for it in played.calls if it.op in ("open", "accept")}
    }
    for call in played.calls:
        if call.op not in ("open", "accept") or harm.storm:
            continue
        if call.outcome is None and played.actors[call.actor].fate == "dead":
            continue
        failed = not _is_benign(played, call)
        slow = call.ended > played.relieved(call.began, call.ended) + DEADLINE
        if not (failed or slow) or call.ended > played.stopped:
            continue
        fault, others = harm.fault, sharers[call.name]
        if not slow and any(_is_without_arbiter(played, it, call) for it in played.faults):
            continue
        # A door does not come back with its node.
        at_door = all(played.actors[it].outside for it in others) and fault and fault.began < call.ended
        if at_door and not slow and any(harm.places(it) <= set(fault.dead) for it in others):
            continue
        if fault and fault.began < call.ended and call.began < fault.ended + DEADLINE:
            here = harm.places(call.actor)
            if here & set(fault.paused) or (
                slow and here & fault.alone and call.ended < fault.ended + DEADLINE
            ):
                continue
            cut_off = harm.is_out_of_touch(call.actor, others)
            gone = [harm.is_gone(it) for it in others]
            if not slow and (cut_off or all(gone) or (any(gone) and call.began < fault.struck + DEADLINE)):
                continue
        # An accept whose claim went to a dead node outlasts its timeout.
        claimed = call.op == "accept" and fault and call.ended < fault.struck + DEADLINE
        limit = slow and bool(claimed or _was_frozen(played, call, call.began + DEADLINE))
        limit |= call.outcome == "NO_SUCH_NAME" and _has_lapsed(played, others, call)
        rule = "slow-opening" if slow else "needless-error"
        yield Finding(rule, call.ended, f"{call.name}: {call}", STANDSTILL, limit)


def _dials(played, harm):
    """A door takes TCP connections for as long as its node lives, and is not drained."""
    for call in played.calls:
        if call.op == "dial" and call.outcome not in _BENIGN and not harm.storm:
            hit = harm.fault and call.node in harm.fault.hit and harm.fault.began < call.ended
            if not hit and not any(call.node in it.nodes and it.began < call.ended for it in played.drains):
                yield Finding("needless-error", call.ended, str(call), STANDSTILL)


def _has_lapsed(played, sharers, call):
    """A name lapses when all that hold it have long been cut from the arbiter."""
    places = set().union(*(played.actors[it].places(call.began, call.ended) for it in sharers))
    faults = (it for it in played.faults if it.began + DEADLINE < call.ended < it.ended + DEADLINE)
    return any(all(map(it.keeps_from_arbiter, places)) for it in faults)


def _is_without_arbiter(played, fault, call):
    during = fault.began < call.ended and call.began < fault.ended + DEADLINE
    places = played.actors[call.actor].places(call.began, call.ended)
    return call.op == "open" and during and any(map(fault.keeps_from_arbiter, places))


def _hangs(played):
    """Once all is healed and every actor has been told to finish, nothing has a reason to wait."""
    for call in played.calls:
        actor = played.actors[call.actor]
        due = max(call.began, played.stopped) + DEADLINE
        if actor.fate != "dead" and min(call.ended, played.over) > due:
            yield Finding("hang", due, f"{call.hold and played.holds[call.hold].stream}: {call}")

"""The rules about processes: they run in one place, die only with their node, and move when asked."""

from ..model import DEADLINE, RACES, Finding

#: How long a source waits for a target that says nothing.
_PATIENCE = 1.0
#: The refusals that say that a node is full or busy. Only a node that is stopped by turns may seem silent.
_FOR_OVERLOAD = ("TargetFull", "OverQuota", "NotQuiet")
#: In these phases a process must outlive its target's crash, and in the later ones its source's.
_SOURCE_HAS_IT = ("restored", "sealed")


def check(played, harm):
    yield from _one_place(played)
    yield from _deaths(played, harm)
    yield from _outcomes(played, harm)
    for name in played.crashed:
        yield Finding("crash", played.over, f"{name} ended by itself")
    if not played.whole:
        yield Finding("hang", played.over, "the nodes did not agree on the roster five seconds after healing")


def _one_place(played):
    latest = {}
    for end in played.ends:
        before = latest.get(end["actor"], {"step": 0})
        if end["step"] != before["step"] + 1:
            yield Finding("two-places", end["t"], f"{end} follows {before}")
        latest[end["actor"]] = end
    for actor in played.actors.values():
        for t, node in actor.orphaned:
            if actor.fate == "done" or actor.seen[-1][0] > t:
                yield Finding(
                    "two-places", t, f"{actor.name} ran on at {node} with an error, and lived on elsewhere"
                )


def _deaths(played, harm):
    for actor in played.actors.values():
        last = actor.seen[-1][0] if actor.seen else 0
        if actor.fate == "stuck":
            yield Finding("hang", played.over, f"{actor.name} never finished; last seen at {last:.3f}")
        if actor.fate == "dead" and not any(_may_kill(it, actor) for it in played.faults):
            in_doubt = any(it.dead for move in actor.moves if move.ended > last for it in harm.doubts(move))
            text = f"{actor.name} was lost, though its node lived"
            yield Finding("process-lost", last, text, "B" if in_doubt else None)


def _may_kill(fault, actor):
    places = actor.places(fault.began, fault.struck)
    # If the audit's turns took too long, the move was called off and never reached its phase.
    latest = [it for it in actor.moves if it.began < fault.struck][-1:]
    called_off = any(it.outcome == "Refused" and it.ended < fault.struck for it in latest)
    if fault.move and actor.name in fault.move["actors"] and not called_off:
        if fault.move["phase"] in _SOURCE_HAS_IT:
            places.discard(fault.move["target"])
        elif not fault.move["lags"]:
            places.discard(fault.move["source"])
    return actor.name in fault.killed or bool(places & set(fault.dead))


def _is_leaving(drain, move):
    gone = move.source in drain.nodes and move.outcome == "SourceGone"
    return drain.began < move.ended and (move.target in drain.nodes or gone)


def _streams_of(played, move, since):
    """Those that the process had open at any time from `since` until the move ended."""
    ended = min(move.ended, played.over)
    holds = (it for it in played.holds.values() if it.actor == move.actor and it.t < ended)
    closed = lambda hold: (last := hold.first("close") or hold.first("abort")) and last.ended < since
    return {it.stream for it in holds if not closed(it)}


def _depended_on(played, harm, move):
    """Its two nodes, and those of the process's streams."""
    ended = min(move.ended, played.over)
    streams = _streams_of(played, move, move.began - DEADLINE)
    names = {it.name for it in played.actors[move.actor].calls if it.op in ("open", "accept")}
    return {move.source, move.target}.union(
        *(harm.depended_on(it, move.began, ended) for it in streams),
        *(harm.places(harm.sharers(it), move.began, ended) for it in names),
    )


def _may_be_refused(played, harm, move):
    # The mover goes on naming a restarted node by its old id.
    stale = any(move.target in it.dead and it.began < move.ended for it in played.faults)
    stale = stale and move.why in ("NoSuchNode", "TargetSilent")
    if stale or move.why in RACES or any(_is_leaving(it, move) for it in played.drains):
        return True
    # The audit kills a process wherever it finds it, and so also the copy that a move is restoring.
    if any(move.actor in it.killed and it.began < move.ended for it in played.faults):
        return True
    # A node that has long been cut from the arbiter drops out of the roster.
    if move.why == "NoSuchNode":
        return played.timeline.keeps_from_arbiter(move.target, move.began - DEADLINE, move.ended)
    # Limit C: a stream that waits for a verdict refuses a move, as it does a call.
    if move.why == "NoVerdict":
        streams = _streams_of(played, move, move.began)
        if any(harm.verdict_due(it, move.actor, move.began, move.ended) > move.began for it in streams):
            return True
    strains = played.strains_at(move.began, move.ended)
    if "throttle" in strains or (strains and move.why in _FOR_OVERLOAD):
        return True
    nodes = {move.source, move.target} if move.why == "TargetSilent" else _depended_on(played, harm, move)
    return played.timeline.disturbs(nodes, move.began - DEADLINE, move.ended)


def _slowness(played, harm, move, text):
    ended = min(move.ended, played.over)
    nodes, own = _depended_on(played, harm, move), {move.source, move.target}
    # One that the audit holds up on purpose has its five seconds from the fault on.
    held = (it.struck for it in played.faults if it.move and move.actor in it.move["actors"])
    began = max([move.began, *(it for it in held if it < ended)])
    # A partition may delay a move for as long as it lasts.
    ends = [it.ended for it in played.timeline.among(own, began, ended) if not it.dead or harm.doubts(move)]
    due = max([harm.due(nodes, began), *(it + DEADLINE for it in ends)])
    if ended > due:
        yield Finding("slow-move", due, f"{text} after {ended - move.began:.3f} s", None, ended - due, nodes)


def _outcomes(played, harm):
    for move in played.moves:
        text = (
            f"{move.actor} from {move.source} to {move.target} at {move.began:.3f}: {move.outcome} {move.why}"
        )
        if move.outcome not in ("Completed", "Pending") and not _may_be_refused(played, harm, move):
            yield Finding("needless-refusal", move.ended, text, None, _PATIENCE, [move.source, move.target])
        if min(move.ended, played.over) > move.began + DEADLINE:
            yield from _slowness(played, harm, move, text)
        actor = played.actors[move.actor]
        following = min((it.began for it in actor.moves if it.began > move.began), default=played.over)
        if move.outcome == "Completed" or (move.outcome == "Refused" and move.why not in RACES):
            expected = move.target if move.outcome == "Completed" else move.source
            if wrong := [node for t, node in actor.seen if move.ended < t < following and node != expected]:
                yield Finding("false-outcome", move.ended, f"{text}, but it ran on {wrong[0]}")

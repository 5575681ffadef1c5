"""The rules about processes: they run in one place, die only with their node, and move when asked."""

from ..model import DEADLINE, RACES, Finding

#: How long a source waits for a target that is only slow.
_PATIENCE = 1.0
#: In these phases a process must outlive its target's crash, and in the later ones its source's.
_SOURCE_HAS_IT = ("restored", "sealed")


def check(played, harm):
    yield from _one_place(played)
    yield from _deaths(played, harm)
    yield from _outcomes(played)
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
        if actor.fate == "dead" and not any(_may_kill(it, actor, harm) for it in played.faults):
            yield Finding("process-lost", last, f"{actor.name} was lost, though its node lived")


def _may_kill(fault, actor, harm):
    places = actor.places(fault.began, fault.struck)
    # If the audit's turns took too long, the move was called off and never reached its phase.
    latest = [it for it in actor.moves if it.began < fault.struck][-1:]
    called_off = any(it.outcome == "Refused" and it.ended < fault.struck for it in latest)
    if fault.move and actor.name in fault.move["actors"] and not called_off:
        if fault.move["phase"] in _SOURCE_HAS_IT:
            places.discard(fault.move["target"])
        elif not fault.move["lags"]:
            places.discard(fault.move["source"])
    if harm.storm:
        # A move that neither its other side nor the arbiter can account for loses its process.
        places |= {it.target for it in actor.moves if it.began < fault.struck < it.ended}
    return actor.name in fault.killed or bool(places & set(fault.dead))


def _is_leaving(drain, move):
    gone = move.source in drain.nodes and move.outcome == "SourceGone"
    return drain.began < move.ended and (move.target in drain.nodes or gone)


def _outcomes(played):
    for move in played.moves:
        text = (
            f"{move.actor} from {move.source} to {move.target} at {move.began:.3f}: {move.outcome} {move.why}"
        )
        faults = [it for it in played.faults if it.began < move.ended and move.began < it.ended + DEADLINE]
        # The mover goes on naming a restarted node by its old id.
        stale = any(move.target in it.dead and it.began < move.ended for it in played.faults)
        stale |= any(_is_leaving(it, move) for it in played.drains)
        excused = faults or stale or move.why in RACES or played.is_strained(move.began, move.ended)
        if move.outcome not in ("Completed", "Pending") and not excused:
            yield Finding("needless-refusal", move.ended, text, _PATIENCE)
        actor = played.actors[move.actor]
        following = min((it.began for it in actor.moves if it.began > move.began), default=played.over)
        if move.outcome == "Completed" or (move.outcome == "Refused" and move.why not in RACES):
            expected = move.target if move.outcome == "Completed" else move.source
            if wrong := [node for t, node in actor.seen if move.ended < t < following and node != expected]:
                yield Finding("false-outcome", move.ended, f"{text}, but it ran on {wrong[0]}")

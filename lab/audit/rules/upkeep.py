"""The rules about drains, listings, a node's budget, and other users."""

from ..model import Finding

#: A flood that fills no node this far has tested nothing.
_FULL = 0.75
_WRITE_BYTES_MAX = 4 << 20


def check(played, harm):
    for drain in played.drains:
        yield from _drain(played, drain)
    for it in played.listings.values():
        if it.status != 0:
            text = f"`driftline {it.command}` at {it.began:.3f} exited {it.status}: {it.said}"
            yield Finding("listing-failed", it.t, text)
    # A full node still carries each write that is in progress, and a flooder makes one at a time.
    flooders = sum(".flooder" in name for name in played.actors)
    for sample in played.memory:
        if sample["held"] > sample["budget"] + flooders * _WRITE_BYTES_MAX:
            yield Finding("over-budget", sample["t"], f"{sample['node']} held {sample['held']} bytes")
    for it in played.intrusions:
        if it["outcome"] == "OK":
            yield Finding("intrusion", it["t"], f"another user could {it['way']} {it['name']}")
    slow = any(it.kind == "slow" for it in played.strains)
    if played.memory and not slow and not any(it["held"] > _FULL * it["full"] for it in played.memory):
        yield Finding("idle-plot", played.stopped, "the flood filled no node")


def _drain(played, drain):
    title = f"the {drain.how} of {' '.join(drain.nodes)} at {drain.began:.3f}"
    if drain.status != 0:
        # The command gives up on a node that does not answer. A fault of another only delays it.
        if not played.timeline.among(set(drain.nodes), drain.began, drain.t):
            yield Finding("drain-failed", drain.t, f"{title} exited {drain.status}: {drain.said}")
        return
    for actor in played.actors.values():
        if actor.seen and actor.fate == "dead" and actor.places(drain.t, drain.t) <= set(drain.nodes):
            if not any(
                set(drain.nodes) & set(fault.dead) and fault.began < drain.t for fault in played.faults
            ):
                yield Finding("false-drain", drain.t, f"{title} left {actor.name} there")

"""Proof that the rules can fail: each plant spoils a real record in one way, and its rule must notice.

A plant gets the round as it was, and returns the spoilt events, or `None` if the round has no place for it.
"""

import multiprocessing

from . import rules
from .model import DEADLINE, Round

#: Each plant has the whole round checked again, so several are tried at once.
_JUDGES = 6
#: On a slow machine a fault can end a stream before it has had the calls that a plant spoils. Another round must then catch it.
_TOO_FEW_CALLS = "too few calls"


class Tally:
    def __init__(self):
        self.caught, self._passed, self._put_off = set(), [], set()

    @property
    def missed(self):
        """Those that a rule has let pass, and those that no round had enough calls for."""
        return self._passed + sorted(self._put_off - self.caught)

    def try_on(self, events, findings):
        names = [name for name in _PLANTS if name not in self.caught]
        with multiprocessing.get_context("fork").Pool(_JUDGES, _settle, (_Site(events), findings)) as judges:
            for name, caught in zip(names, judges.map(_is_caught, names, chunksize=1)):
                if caught == _TOO_FEW_CALLS:
                    self._put_off.add(name)
                elif caught:
                    self.caught.add(name)
                elif caught is not None:
                    self._passed.append(name)

    def __str__(self):
        untried = [name for name in _PLANTS if name not in self.caught and name not in self.missed]
        lists = {"MISSED": self.missed, "no place for": untried}
        notes = "".join(f"; {title}: {', '.join(names)}" for title, names in lists.items() if names)
        return f"planted: {len(self.caught)} of {len(_PLANTS)} kinds caught{notes}"


def _settle(site, findings):
    """Runs in each judge's own process."""
    global _site, _findings
    _site, _findings = site, findings


def _is_caught(name):
    """`None` if the round has no place for it."""
    rule, plant = _PLANTS[name]
    try:
        spoilt = plant(_site)
    except (IndexError, StopIteration, ValueError):
        return _TOO_FEW_CALLS
    if not spoilt:
        return None
    found = rules.check(Round(sorted(spoilt, key=lambda event: event["t"])))
    return any(it.rule == rule and not it.limit and not it.known and it not in _findings for it in found)


class _Site:
    def __init__(self, events):
        self.events, self.played = events, Round(events)
        self.harm = rules.Harm(self.played)

    def calls(self, op, outcome, stream=None):
        stream_of = lambda call: call.hold and self.played.holds[call.hold].stream
        calls = (it for it in self.played.calls if (it.op, it.outcome) == (op, outcome))
        return [it for it in calls if stream in (None, stream_of(it))]

    def early_reads(self, stream):
        """Reads of the warm-up, so that more follow."""
        return sorted(self.calls("read", "OK", stream), key=lambda call: call.ended)[2:]

    def change(self, call, event="end", events=None, **fields):
        is_it = lambda it: (it["event"], it.get("actor"), it.get("step")) == (event, call.actor, call.step)
        return [it | fields if is_it(it) else it for it in events or self.events]

    def without(self, event, actor):
        return [it for it in self.events if (it["event"], it.get("actor")) != (event, actor)]

    def add(self, **event):
        return [*self.events, event]

    def is_unharmed(self, stream):
        return not any(self.harm.blow_to(it, self.played.over) for it in self.played.streams[stream])

    def survivor(self):
        """An actor that never came near a node that died."""
        dead = {node for fault in self.played.faults for node in fault.dead}
        inside = (it for it in self.played.actors.values() if not it.outside)
        return next(
            (it.name for it in inside if not it.places(0, self.played.over) & dead and it.fate == "done"),
            None,
        )


def _repeat(stream):
    def plant(site):
        first, *rest = site.early_reads(stream)
        other = next((it for it in rest if it.actor != first.actor), rest[0])
        return site.change(other, runs=first.runs + other.runs)

    return plant


def _drop_the_tail(site):
    reads, witnesses = site.calls("read", "OK", "plain"), site.calls("read", "END", "plain")
    writes = site.calls("write", "OK", "plain")
    saved = witnesses and reads[-1].runs[-1][:2] == writes[-1].writes[-1][:2]
    return saved and site.change(reads[-1], runs=reads[-1].runs[:-1])


def _drop_from_sharers(site):
    return site.is_unharmed("fan-out") and site.change(site.early_reads("fan-out")[0], runs=[])


def _swap(site):
    reads = site.early_reads("behind")
    return next((site.change(it, runs=it.runs[::-1]) for it in reads if len(it.runs) > 1), None)


def _interleave(site):
    reads = site.early_reads("fan-in")
    for call, after in zip(reads, reads[1:]):
        lane, number, first, count = call.runs[-1]
        if count > 1 and after.runs[0][0] != lane:
            events = site.change(call, runs=[*call.runs[:-1], [lane, number, first, count - 1]])
            return site.change(after, events=events, runs=[*after.runs, [lane, number, first + count - 1, 1]])
    return None


def _datagrams(site):
    mailbox = next(it for it in site.played.holds.values() if it.messages and not it.carrier)
    return site.early_reads(mailbox.stream)


def _merge_datagrams(site):
    one, other = _datagrams(site)[:2]
    return site.change(other, events=site.change(one, runs=[]), runs=one.runs + other.runs)


def _drop_the_last_datagram(site):
    calm = not site.played.severe and site.calls("read", "DRY")
    return calm and site.change(_datagrams(site)[-1], runs=[])


def _accept_twice(site):
    one, other = [it for it in site.played.holds.values() if it.accepted and it.stream.endswith(">")][:2]
    return site.add(
        t=other.t + 1e-6,
        event="hold",
        hold=other.hold,
        actor=other.actor,
        writes=False,
        stream=one.stream,
        accepted=True,
    )


def _lose_a_parcel(site):
    return site.change(site.early_reads("carrier")[0], passed=0)


def _hide_a_crash(site):
    for call in site.calls("read", "WRITER_LOST"):
        writers = site.played.opposite(site.played.holds[call.hold])
        if any(
            it.first("write") and it.first("write").outcome == "OK" and not it.first("close")
            for it in writers
        ):
            return site.change(call, outcome="END")
    return None


def _owed_errors(site, op):
    """Each with the time of its loss."""
    for hold in site.played.holds.values() if site.played.faults else ():
        since, leaky = rules.failures.loss(site.played, site.harm, hold)
        for call in rules.failures.calls_owed_an_error(hold, since):
            failed = call.op == op and call.outcome in ("UNKNOWN", "LOST", "WRITER_LOST")
            if failed and not leaky and not site.played.actors[call.actor].outside and call.began < since + 4:
                yield hold, call, since


def _save_without_a_reader(site):
    for hold, call, since in _owed_errors(site, "write"):
        if since < call.began and site.harm.is_surely_parted(hold, call.began, call.ended, by_crash=True):
            return site.change(call, outcome="OK")
    return None


def _delay_an_error(overlapping):
    def plant(site):
        if (len({it.began for it in site.played.timeline.outages}) > 1) != overlapping:
            return None
        for hold, call, since in _owed_errors(site, "read"):
            late = since + DEADLINE + 0.01
            if site.harm.runs_again(call.actor, late) == late and not site.harm.is_shared(hold.stream):
                return site.change(call, t=late)
        return None

    return plant


def _fail_beside_a_fault(site):
    for outage in site.played.timeline.outages[:1]:
        for stream in filter(site.is_unharmed, ("plain", "behind", "local")):
            if during := [it for it in site.calls("write", "OK", stream) if it.began > outage.struck + 2]:
                return site.change(during[0], outcome="UNKNOWN")
    return None


def _fail_across_a_cut_with_a_way_round(site):
    for fault in site.played.faults if not site.played.severe else ():
        for hold in site.played.holds.values():
            ends = {it.actor for it in site.played.streams[hold.stream]}
            for call in (it for it in hold.calls if it.op == "write" and it.outcome == "OK"):
                if fault.struck + 2 < call.ended < fault.healing and not hold.visitor:
                    if frozenset(site.harm.places(ends, call.began, call.ended)) in fault.cut:
                        return site.change(call, outcome="UNKNOWN")
    return None


def _keep_a_read_waiting(site):
    read, write = site.calls("read", "OK", "plain")[0], site.calls("write", "OK", "plain")[0]
    early = min(read.ended, write.ended) - DEADLINE - 0.01
    events = site.change(write, events=site.change(write, "begin", t=early - 0.01), t=early)
    return _is_calm(site, {"t": read.ended}) and site.change(read, "begin", events, t=early)


def _slow_a_move(site):
    move = next(it for it in site.played.moves if it.outcome == "Completed")
    is_it = lambda it: it["event"] == "move" and it["began"] == move.began
    early = {"began": move.ended - DEADLINE - 0.01}
    return _is_calm(site, {"t": move.ended}) and [it | early if is_it(it) else it for it in site.events]


def _refuse_a_move_beside_a_fault(site):
    for outage in site.played.timeline.outages if not site.played.strains and not site.played.drains else ():
        for move in (it for it in site.played.moves if outage.struck < it.began < it.ended < outage.ended):
            if not site.played.timeline.disturbs({move.source, move.target}, 0, move.ended):
                refusal = {"outcome": "Refused", "why": "TargetSilent"}
                return [it | refusal if it["t"] == move.t else it for it in site.events]
    return None


def _resume(site):
    holds = (it for it in site.played.holds.values() if it.writes)
    failures = (
        [call for call in it.calls if call.op == "write" and call.outcome in ("UNKNOWN", "LOST")]
        for it in holds
    )
    return next((site.change(calls[1], outcome="OK") for calls in failures if len(calls) > 1), None)


def _hang(site):
    actor = site.survivor()
    last = actor and site.played.actors[actor].calls[-1]
    if not last:
        return None
    later = {"t": site.played.over + 2 * DEADLINE}
    return [
        it | later if it["event"] == "over" else it
        for it in site.change(last, t=site.played.over + DEADLINE + 1)
    ]


def _stall(site):
    call = site.calls("write", "OK", "plain")[0]
    return _is_calm(site, {"t": call.ended}) and site.change(call, "begin", t=call.ended - DEADLINE - 0.01)


def _run_twice(site):
    return site.add(**site.played.ends[len(site.played.ends) // 2] | {"node": "n0", "pid": 1})


def _run_on_after_leaving(site):
    moved = next(
        it
        for it in site.played.moves
        if it.outcome == "Completed" and site.played.actors[it.actor].fate == "done"
    )
    return site.add(t=moved.began, event="orphaned", actor=moved.actor, node=moved.source)


def _misreport_a_move(site):
    def has_witness(move):
        """Only a step before the next move shows where the process was."""
        actor = site.played.actors[move.actor]
        following = min((it.began for it in actor.moves if it.began > move.began), default=site.played.over)
        return any(move.ended < t < following for t, _ in actor.seen)

    completed = (it for it in site.played.moves if it.outcome == "Completed")
    moved = [it for it in completed if it.actor.startswith("listener.worker") and has_witness(it)]
    refuse = lambda it: it | {"outcome": "Refused", "why": "TargetSilent"}
    return moved and [
        refuse(it) if it["event"] == "move" and it["t"] == moved[0].t else it for it in site.events
    ]


def _refuse_a_move(site):
    actor, t = next(iter(site.played.actors)), site.played.calls[0].began
    return site.add(
        t=t,
        event="move",
        actor=actor,
        source="n0",
        target="n1",
        began=t - DEADLINE,
        outcome="Refused",
        why="TargetSilent",
    )


def _spoil_a_pipeline(field, spoil):
    def plant(site):
        ended_well = (it for it in site.played.pipelines.values() if it.status == 0)
        run = next((it for it in ended_well if it.last_stage == "cat"), None)
        is_it = lambda event: event["event"] == "pipeline" and event["t"] == run.t
        return run and [it | {field: spoil(it[field])} if is_it(it) else it for it in site.events]

    return plant


def _spoil_event(kind, fits=lambda site, event: True, **fields):
    """Changes the first event of that kind that fits. A field's value may be a function of the event."""

    def plant(site):
        event = next((it for it in site.events if it["event"] == kind and fits(site, it)), None)
        changes = event and {key: it(event) if callable(it) else it for key, it in fields.items()}
        return event and [it | changes if it is event else it for it in site.events]

    return plant


def _is_calm(site, event):
    troubles = site.played.faults + site.played.strains
    return all(event["t"] < it.began for it in troubles)


def _has_succeeded(site, drain):
    return drain["status"] == 0 and not site.played.severe


def _leave_a_process_behind(site):
    drain = next((it for it in site.played.drains if _has_succeeded(site, vars(it))), None)
    return drain and site.add(t=drain.began, event="born", actor="straggler", node=drain.nodes[0])


def _during(kind, outcome):
    """The write fails that meets the end of an overload or of a drain."""

    def plant(site):
        spans = getattr(site.played, kind) if not site.played.severe else []
        calls = site.calls("write", "OK", "plain")
        call = spans and next((it for it in calls if it.ended > spans[0].t), None)
        return call and site.change(call, outcome=outcome)

    return plant


def _recover_slowly(site):
    strain = site.played.strains[-1] if site.played.strains and not site.played.severe else None
    call = strain and [it for it in site.calls("write", "OK", "plain") if it.began < strain.t][-1]
    late = strain and strain.t + DEADLINE + 0.01
    return call and late < site.played.over and site.change(call, t=late)


def _first(op, stream):
    return lambda site: site.calls(op, "OK", stream)[0]


def _spoil(find, **fields):
    return lambda site: site.change(find(site), **fields)


_PLANTS = {
    "a repeated read": ("twice", _repeat("plain")),
    "bytes to two sharers": ("twice", _repeat("fan-out")),
    "a gap": ("lost", _spoil(_first("read", "plain"), runs=[])),
    "a lost tail": ("lost", _drop_the_tail),
    "bytes to no sharer": ("lost", _drop_from_sharers),
    "swapped writes": ("reordered", _swap),
    "interleaved writes": ("torn", _interleave),
    "two datagrams in one read": ("torn", _merge_datagrams),
    "a lost last datagram": ("lost", _drop_the_last_datagram),
    "corruption": ("corrupt", _spoil(_first("read", "plain"), runs=None)),
    "another stream's bytes": (
        "misrouted",
        lambda it: it.change(_first("read", "plain")(it), runs=_first("read", "idle")(it).runs),
    ),
    "a refused write that arrives": (
        "refused-but-delivered",
        _spoil(_first("write", "plain"), outcome="OVERLOADED"),
    ),
    "a connection accepted twice": ("accepted-twice", _accept_twice),
    "a message without its descriptor": ("parcel", _lose_a_parcel),
    "an early end": ("false-end", _spoil(_first("read", "plain"), outcome="END")),
    "a pipe that is broken with its reader there": (
        "false-end",
        _spoil(_first("write", "plain"), outcome="BROKEN_PIPE"),
    ),
    "a crash that looks clean": ("false-end", _hide_a_crash),
    "a write saved without a reader": ("saved-on-one", _save_without_a_reader),
    "an error 10 ms late": ("late-error", _delay_an_error(overlapping=False)),
    "a late error among several faults": ("late-error", _delay_an_error(overlapping=True)),
    "an error from a bystander's fault": ("needless-error", _fail_beside_a_fault),
    "an error across a cut with a way round": ("needless-error", _fail_across_a_cut_with_a_way_round),
    "a read that waits beside a saved write": ("stall", _keep_a_read_waiting),
    "a slow move": ("slow-move", _slow_a_move),
    "a move refused for a bystander's fault": ("needless-refusal", _refuse_a_move_beside_a_fault),
    "a write after a loss": ("resumed", _resume),
    "an error without a fault": ("needless-error", _spoil(_first("write", "plain"), outcome="UNKNOWN")),
    "a connection refused without a fault": (
        "needless-error",
        _spoil(_first("open", None), outcome="CONNECTION_REFUSED"),
    ),
    "a hang": ("hang", _hang),
    "a stall": ("stall", _stall),
    "a step run twice": ("two-places", _run_twice),
    "an old copy that runs on": ("two-places", _run_on_after_leaving),
    "a process lost without a crash": (
        "process-lost",
        lambda it: it.survivor() and it.without("done", it.survivor()),
    ),
    "a refused move that happened": ("false-outcome", _misreport_a_move),
    "a move refused without a fault": ("needless-refusal", _refuse_a_move),
    "a pipeline that skips a line": ("corrupt", _spoil_a_pipeline("output", lambda it: it[2:])),
    "a pipeline that succeeds with no output": ("false-end", _spoil_a_pipeline("output", lambda it: "")),
    "a stage that acts twice": ("two-places", _spoil_a_pipeline("saved", lambda it: "1\n" + it)),
    "a door that is shut without a fault": (
        "needless-error",
        _spoil(_first("dial", None), outcome="ECONNREFUSED"),
    ),
    "a wrong echo": ("corrupt", _spoil_event("visit", same=False)),
    "a short echo that ends well": ("false-end", _spoil_event("visit", _is_calm, got=0)),
    "a reset without a fault": ("needless-error", _spoil_event("visit", _is_calm, outcome="ECONNRESET")),
    "a slow echo": (
        "stall",
        _spoil_event("visit", _is_calm, wait=lambda it: [it["t"] - DEADLINE - 0.01, it["t"]]),
    ),
    "a connection served twice": (
        "accepted-twice",
        _spoil_event("service", lambda _, it: "served" in it, served=lambda it: it["served"] * 2),
    ),
    "a worker that is not replaced": (
        "needless-error",
        _spoil_event("said", lambda site, it: not site.played.severe and it["name"] == "serve", line=""),
    ),
    "a node far past its budget": (
        "over-budget",
        _spoil_event("memory", held=lambda it: 2 * it["budget"] + 1),
    ),
    "an error from overload": ("needless-error", _during("strains", "LOST")),
    "service 10 ms late after overload": ("stall", _recover_slowly),
    "another user in a name": ("intrusion", _spoil_event("intrusion", outcome="OK")),
    "a listing that fails": (
        "listing-failed",
        _spoil_event("listing", lambda _, it: it["status"] == 0, status=1),
    ),
    "a drain that fails": ("drain-failed", _spoil_event("drain", _has_succeeded, status=1)),
    "a drain that leaves a process": ("false-drain", _leave_a_process_behind),
    "an error from switching off a drained node": ("needless-error", _during("drains", "LOST")),
}

"""A round's record, arranged for the rules: calls, holds, streams, actors and faults."""

import bisect
import collections
import math
from types import SimpleNamespace

from .jobs.model import Jobs
from .machines import EVERYONE
from .sockets.model import Conversations
from .timeline import Timeline

#: The promised bound on every error, and on the return of service.
DEADLINE = 5.0
#: How soon a process that was not running hears of a loss, and how soon a call fails once the loss is due.
PROMPTLY = 0.5
#: The audit's own races: it asked to move a process that had just left, or was ending.
RACES = ("NoSuchProcess", "AlreadyMoving", "AlreadyThere", "SaveFailed: it is exiting")

#: `limit` is the letter of the limit in docs/guarantees.md that allows it, if one does. A wait that was `late` by
#: so many seconds is put down to the machine if one of `nodes` was kept from a processor for longer than that.
#: `known` names the entry of the README's known issues that it is.
Finding = collections.namedtuple(
    "Finding", "rule t text limit late nodes known", defaults=[None, math.inf, (), None]
)


class Call(SimpleNamespace):
    """`ended` is infinite, and `outcome` is `None`, if it never returned."""

    ended, outcome, runs, also = math.inf, None, (), None

    def __str__(self):
        took = f"{self.outcome} after {self.ended - self.began:.3f} s" if self.outcome else "no result"
        return f"{self.actor} step {self.step} on {self.node}: {self.op} at {self.began:.3f}, {took}"


class Hold(SimpleNamespace):
    """One direction of one descriptor. `waits` means that it is idle or stalled on purpose."""

    listener, accepted, named, visitor, waits, carrier = None, False, False, False, False, False
    messages = False
    #: The write that is to carry it, for as long as it has not been taken out of that.
    message = None
    __hash__, __eq__ = object.__hash__, object.__eq__

    def first(self, op):
        return self.firsts.get(op)

    @property
    def is_mailbox(self):
        """A datagram socket has no end, and hears of no loss."""
        return self.messages and not self.carrier


class Actor:
    def __init__(self, name):
        self.name, self.outside, self.fate = name, False, "dead"
        self.library, self.calls, self.moves = None, [], []
        #: When it was restored for a move, and by which daemon.
        self.restored = []
        #: When it was seen running, and where.
        self.seen = []
        #: When it was told that its node had died, and where.
        self.orphaned = []

    def places(self, since, until):
        """Every node on which it may have run in that time."""
        if not self.seen:
            return set()
        when, node = self.seen[max(0, bisect.bisect(self.seen, (since,)) - 1)]
        places = {node}
        for move in self.moves:
            if move.ended >= when and move.began <= until and move.outcome != "Refused":
                if move.outcome == "Completed" and move.ended <= since:
                    places.clear()
                places.add(move.target)
        return places


class Fault(SimpleNamespace):
    move, only, killed = None, None, ()

    def __init__(self, **fields):
        super().__init__(**fields)
        self.ended = self.t
        #: The pairs whose direct hop fails, in one direction or both.
        self.cut = {frozenset((a, b)) for one, other in self.drops for a in one for b in other}
        self.cut |= {frozenset((a, b)) for a in self.paused + self.dead for b in EVERYONE if a != b}

    def __str__(self):
        short = lambda names: "all others" if len(names) == len(EVERYONE) - 1 else " ".join(names)
        drops = [f"{short(one)} -> {short(other)}" for one, other in self.drops]
        harms = {
            "dead": self.dead,
            "paused": self.paused,
            "dropped": drops,
            "only": self.only,
            "killed": self.killed,
            "during": self.move,
        }
        return f"{self.struck:.3f} to {self.healing:.3f}: " + ", ".join(
            f"{k} {v}" for k, v in harms.items() if v
        )


class Round:
    def __init__(self, events):
        self.actors, self.holds, self.faults, self.load, self.crashed = {}, {}, [], [], []
        self.pipelines, self.whole, self.service = {}, True, SimpleNamespace(said=[], visits=[])
        self.strains, self.drains, self.memory, self._daemons = [], [], [], {}
        self.ends, self.stopped, self.over = [], math.inf, math.inf
        self.intrusions, self.listings, self.stage_moves = [], {}, []
        self.roles, self._roles = [], {}
        self.sockets, self.jobs = Conversations(), Jobs()
        self._calls, self._moves = {}, {}
        for event in events:
            if self.over == math.inf:
                self._take(event)
        self.calls = list(self._calls.values())
        self.moves = list(self._moves.values())
        for move in self.moves:
            self.actors[move.actor].moves.append(move)
        for actor in self.actors.values() if self.drains else ():
            self._add_moves_of_drains(actor)
        self.streams = collections.defaultdict(list)
        for hold in self.holds.values():
            hold.calls, hold.firsts = [], {}
            self.streams[hold.stream].append(hold)
        for call in self.calls:
            self.actors[call.actor].calls.append(call)
            for name in filter(None, (call.hold, call.also)):
                self.holds[name].calls.append(call)
                self.holds[name].firsts.setdefault(call.op, call)
        self.faults.sort(key=lambda it: it.began)
        self.timeline = Timeline(self.faults)
        #: Whether anything happened that may cost a stream.
        self.severe = bool(self.timeline.outages) or any(it.killed for it in self.faults)
        for role in self.roles:
            deaths = (it.struck for it in self.faults if role.node in it.dead and it.struck > role.began)
            role.ended = min([role.ended, *deaths])

    def opposite(self, hold):
        return [it for it in self.streams[hold.stream] if it.writes != hold.writes]

    def strains_at(self, began, ended):
        """The kinds of overload that may refuse a call."""
        return {it.kind for it in self.strains if it.began < ended and began < it.t + DEADLINE}

    def starvation(self, nodes, since, until):
        """The longest that one of these nodes was kept from running in that time, at a stretch.

        The kernel counts a wait when it ends, so all of one wait is in one sample.
        """
        samples = (it for it in self.load if since <= it["t"] <= until + 1)
        return max((it["waits"].get(node, 0) for it in samples for node in nodes), default=0)

    def _add_moves_of_drains(self, actor):
        """These are known by a restore that the audit did not ask for, and by where the actor was next."""
        asked = [it for it in actor.moves if it.why not in RACES]
        restores = [(t, self._daemons[daemon]) for t, daemon in actor.restored]
        unasked = [
            (t, node)
            for t, node in restores
            if not any(it.target == node and it.began < t < it.ended for it in asked)
        ]
        for t, target in unasked:
            news = [it for it in actor.seen if it[0] > t][:1]
            news += [(it.began, it.source) for it in asked if it.began > t]
            news += [(it.t, target) for it in self.drains if it.began < t < it.t and it.status == 0]
            # If it was restored again first, this move was refused or was followed by another.
            news += [(later, None) for later, _ in unasked if later > t]
            ended, place = min(news, key=lambda it: it[0], default=(math.inf, None))
            outcome = {target: "Completed", None: "Pending"}.get(place, "Refused")
            source = min(actor.places(t, t))
            actor.moves.append(
                SimpleNamespace(
                    actor=actor.name, source=source, target=target, began=t, ended=ended, outcome=outcome
                )
            )
            actor.moves.sort(key=lambda move: move.began)

    def _take(self, event):
        t, name = event["t"], event.get("actor")
        actor = name and self.actors.setdefault(name, Actor(name))
        match event["event"]:
            case "born":
                actor.outside = event.get("outside", False)
                actor.seen.append((t, event["node"]))
            case "cast":
                actor.library = event["library"]
            case "restored":
                actor.restored.append((t, event["daemon"]))
            case "done":
                actor.fate = "done"
            case "stuck":
                actor.fate = "stuck"
            case "orphaned":
                actor.orphaned.append((t, event["node"]))
            case "hold":
                # One that travels in a message is declared when it is sent, and again when it is taken.
                made = self.holds[event["hold"]].made if event["hold"] in self.holds else t
                self.holds[event["hold"]] = Hold(**event, made=made)
            case "begin":
                self._calls.setdefault((name, event["step"]), Call(**event, began=t))
            case "end":
                vars(self._calls[name, event["step"]]).update(event, ended=t)
                actor.seen.append((t, event["node"]))
                self.ends.append(event)
            case "move":
                ended = math.inf if event["outcome"] == "Pending" else t
                self._moves[name, event["began"]] = SimpleNamespace(**event, ended=ended)
            case "pipeline":
                vars(self.pipelines.setdefault(event["name"], SimpleNamespace(said=[], status=None))).update(
                    event
                )
            case "said":
                self.pipelines.get(event["name"], self.service).said.append((t, event["line"]))
            case "service":
                vars(self.service).update(event)
            case "visit":
                self.service.visits.append(SimpleNamespace(**event))
            case "strain":
                self.strains.append(SimpleNamespace(**event))
            case "drain":
                self.drains.append(SimpleNamespace(**event))
            case "listing":
                self.listings[event["began"]] = SimpleNamespace(**event)
            case "intrusion":
                self.intrusions.append(event)
            case "memory":
                self.memory.append(event)
            case "fault":
                self.faults.append(Fault(**event))
            case "role":
                key = event["node"], event["role"], event["of"]
                if event["took"]:
                    self._roles[key] = SimpleNamespace(**event, began=t, ended=math.inf)
                    self.roles.append(self._roles[key])
                elif key in self._roles:
                    self._roles.pop(key).ended = t
            case "stage-move":
                self.stage_moves.append(SimpleNamespace(**event))
                self.sockets.take(event)
            case "party" | "talk" | "sighting" | "removal":
                self.sockets.take(event)
            case "submission" | "job" | "job-move" | "job-parts":
                self.jobs.take(event)
            case "load":
                self.load.append(event)
            case "stop":
                self.stopped = t
            case "over":
                self.over, self.crashed, self.whole = t, event["crashed"], event["whole"]
                self._daemons = event["daemons"]

"""This cast's part of a record, arranged for the rules."""

import math
from dataclasses import dataclass, field
from typing import Any

#: A program may have come to a node, or left it, this long before that was seen.
_LAG = 0.25


@dataclass
class Stay:
    node: str
    began: float
    ended: float = math.inf


@dataclass
class Party:
    name: str
    route: str
    side: int
    born: float
    #: The node of a stage's `run`, with which the stage ends.
    home: str | None = None
    outside: bool = False
    door: str | None = None
    stays: list[Stay] = field(default_factory=list)

    def places(self, since: float, until: float) -> set[str]:
        """Every node on which it may have been in that time."""
        return {it.node for it in self.stays if it.began - _LAG <= until and since <= it.ended}

    @property
    def gone(self) -> float:
        return max((it.ended for it in self.stays), default=math.inf if self.outside else 0)


@dataclass
class Talk:
    """One side of one connection. A time is infinite if that never happened."""

    id: int
    party: Party
    side: int
    began: float
    lane: int | None = None
    habit: str = ""
    connected: float = math.inf
    closed: float = math.inf
    heard_end: float = math.inf
    ended: float = math.inf
    outcome: str | None = None
    sent: int | None = None
    runs: list[list[int]] | None = field(default_factory=list)
    waits: list[tuple[float, float]] = field(default_factory=list)

    @property
    def heard(self) -> int:
        return sum(run[3] for run in self.runs or ())

    def __str__(self) -> str:
        title = f"{self.party.route} {self.habit or 'answer'} {self.lane} of {self.party.name}"
        return f"{title}, {self.began:.3f} to {self.ended:.3f}: {self.outcome}, sent {self.sent}, heard {self.heard}"


class Conversations:
    def __init__(self) -> None:
        self.parties: dict[str, Party] = {}
        self.talks: dict[int, Talk] = {}
        self.removal: dict[str, Any] = {}
        self._departures: dict[str, tuple[str, float]] = {}

    def take(self, event: dict[str, Any]) -> None:
        fields = {key: it for key, it in event.items() if key not in ("t", "event")}
        match event["event"]:
            case "party":
                self.parties[event["name"]] = Party(born=event["t"], **fields)
            case "talk" if "party" in event:
                self.talks[event["id"]] = Talk(party=self.parties[fields.pop("party")], **fields)
            case "talk":
                vars(self.talks[event["id"]]).update(fields)
            case "sighting":
                for party in self.parties.values():
                    self._see(
                        party, {node for name, node in event["places"] if name == party.name}, event["t"]
                    )
            case "stage-move":
                self._departures[event["source"]] = event["target"], event["t"]
            case "removal":
                self.removal = event

    def _see(self, party: Party, nodes: set[str], t: float) -> None:
        current = {it.node: it for it in party.stays if it.ended == math.inf}
        for node in current.keys() - nodes:
            current[node].ended = t
            # If its target dies as it arrives, only the source's log says where it went.
            target, left = self._departures.get(node, (node, 0))
            if not nodes and left > t - _LAG:
                party.stays.append(Stay(target, left, t + _LAG))
        since = t if party.stays else party.born
        party.stays += [Stay(node, since) for node in sorted(nodes - current.keys())]

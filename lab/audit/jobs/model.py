"""This cast's part of a record, arranged for the rules."""

import math
import re
from dataclasses import dataclass, field
from typing import Any

#: A process may have come to a node this long before that was seen.
_LAG = 0.5
#: No shorter fault excuses an error, so neither does the target of a move that was refused sooner.
_DOUBT_MIN = 1.5


@dataclass
class Stay:
    part: str
    node: str
    began: float
    ended: float = math.inf


@dataclass
class Job:
    """A status is `None` if its command never ended."""

    id: str
    #: Only a job whose id was printed has one.
    name: str | None = None
    began: float = 0
    ended: float = math.inf
    #: The status that a shell would give.
    due: int = 0
    waited: int | None = None
    attached: int | None = None
    removed: int | None = None
    listed: dict[str, Any] | None = None
    said: str = ""
    is_intact: bool = True
    ran_once: bool = True
    #: The bytes that its first stage and its last had saved, and those that `attach` printed.
    written: int = 0
    saved: int = 0
    read: int = 0
    stays: list[Stay] = field(default_factory=list)

    def places(self, part: str, since: float, until: float) -> set[str]:
        """Every node on which its keepers, or its stages, may have been in that time."""
        return {it.node for it in self.stays if it.part == part and it.began <= until and since <= it.ended}

    def __str__(self) -> str:
        return (
            f"{self.name} ({self.id}), due {self.due}: wait gave {self.waited}, and attach {self.attached} with "
            f"{self.read} of {self.saved} saved and {self.written} written bytes; {self.said[-400:]!r}"
        )


class Jobs:
    def __init__(self) -> None:
        self.all: dict[str, Job] = {}
        self.submissions: dict[str, dict[str, Any]] = {}
        self.moves: list[dict[str, Any]] = []

    def take(self, event: dict[str, Any]) -> None:
        match event["event"]:
            case "submission":
                self.submissions[event["name"]] = event
            case "job":
                job = self._job(event["id"])
                vars(job).update(event, said=job.said + event["said"])
                # A stage can die before any survey has seen it.
                nodes = re.findall(r"was lost on node (\w+)", event["said"])
                printed = self.submissions[job.name]["t"] if job.name else 0
                job.stays += [Stay("stage", node, job.began, printed + _LAG) for node in nodes]
            case "job-move":
                self.moves.append(event)
                stay = Stay(event["part"], event["target"], event["began"], event["t"])
                stay.ended += _LAG * (event["outcome"] != "Refused")
                if event["outcome"] != "Refused" or stay.ended - stay.began >= _DOUBT_MIN:
                    self._job(event["id"]).stays.append(stay)
            case "job-parts":
                self._see(event["node"], {(job, part) for job, part in event["parts"]}, event["t"])

    def _job(self, key: str) -> Job:
        return self.all.setdefault(key, Job(key))

    def _see(self, node: str, parts: set[tuple[str, str]], t: float) -> None:
        stays = ((job.id, it) for job in self.all.values() for it in job.stays)
        current = {(job, it.part): it for job, it in stays if it.node == node and it.ended == math.inf}
        for key in current.keys() - parts:
            current[key].ended = t
        for job, part in parts - current.keys():
            self._job(job).stays.append(Stay(part, node, t - _LAG))

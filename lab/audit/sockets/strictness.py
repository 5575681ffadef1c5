"""Broken records of connections, each of which its rule must name. The sound twin of each must pass.

Run `python3 -m unittest audit.sockets.strictness`, with `python/` on the path. No cluster is needed.
"""

import unittest
from collections.abc import Callable
from typing import Any

from ..machines import MEMBERS
from ..strictness import Script
from .cast import ROUTES, WORKERS
from .talk import ANSWERER, CALLER


class Scene(Script):
    """A client at a door on n0, workers on n1 and n2, and a stage on n3 with a TCP server outside."""

    def __init__(self) -> None:
        super().__init__()
        self.add("party", name="client", route="door", side=CALLER, outside=True, door="n0")
        self.add("party", name="server", route="tcp", side=ANSWERER, outside=True)
        self.add("party", name="stage", route="tcp", side=CALLER, home="n8")
        for worker in "one", "two":
            self.add("party", name=worker, route="door", side=ANSWERER)
        self._places: dict[str, str | None] = {}
        self._count = 0
        self.see(one="n1", two="n2", stage="n3")

    def see(self, **places: str | None) -> None:
        self._places |= places
        self.add("sighting", places=[it for it in self._places.items() if it[1]])
        self.t += 1

    def open(self, party: str, lane: int = 1) -> dict[str, int]:
        self._count += 1
        talk = {
            "id": self._count,
            "lane": lane,
            "side": CALLER if party in ("client", "stage", "dialler") else ANSWERER,
        }
        self.add("talk", party=party, began=self.t, connected=self.t, **talk)
        self.t += 0.5
        return talk

    def close(self, talk: dict[str, int]) -> None:
        self.add("talk", id=talk["id"], closed=self.t, sent=10)

    def finish(self, talk: dict[str, int], outcome: str = "END", **changes: Any) -> None:
        fields = {"sent": 10, "runs": [[talk["lane"], 1 - talk["side"], 0, 10]], "outcome": outcome}
        ending = {"heard_end": self.t} if outcome == "END" else {}
        self.add("talk", id=talk["id"], ended=self.t, **fields | ending | changes)

    def converse(self, **changes: Any) -> None:
        call, answer = self.open("client"), self.open("one")
        self.close(call)
        self.close(answer)
        self.finish(answer)
        self.finish(call, **changes)

    def remove(
        self, ready: int = WORKERS, door: str = "open", left: str | None = None, moves: bool = True
    ) -> None:
        """Ends a round in which a connection on each route has outlasted a move."""
        for lane, route in enumerate(ROUTES):
            self.add("party", name=route, route=route, side=ANSWERER)
            self.see(**{route: "n5"})
            talks = self.open("client", lane), self.open(route, lane)
            self.see(**{route: "n6" if moves else "n5"})
            for step in self.close, self.finish:
                for talk in talks:
                    step(talk)
        self.add("removal", shown={"ready": ready, "doors": [{"state": door}]}, status=0)
        self.see(**dict.fromkeys(self._places) | {"one": left})


Story = Callable[[Scene, bool], None]


def _heard(*runs: list[int]) -> Story:
    return lambda s, bug: s.converse(**{"runs": list(runs)} if bug else {})


def _two_workers(s: Scene, bug: bool) -> None:
    s.converse()
    if bug:
        s.finish(s.open("two"))


def _worker_dies(outcome: str = "ECONNRESET", after: float = 4.99, dead: str = "n1") -> Story:
    def story(s: Scene, bug: bool) -> None:
        call, _ = s.open("client"), s.open("one")
        with s.fault(dead=[dead if bug else "n1"]):
            s.see(one=None)
            s.t += (after if bug else 4.99) - 1
            s.finish(call, outcome if bug else "ECONNRESET")
            s.t += 2

    return story


def _worker_hears_late_of_a_cut(s: Scene, bug: bool) -> None:
    call, answer = s.open("client"), s.open("one")
    with s.fault(isolated=["n0"]):
        s.finish(call, "ECONNRESET")
        s.t += 5.01 if bug else 4.99
        s.finish(answer, "ECONNRESET")
        s.t += 2


def _stage_dies_cleanly(s: Scene, has_moved: bool) -> None:
    _, answer = s.open("stage"), s.open("server")
    node = "n4" if has_moved else "n3"
    s.see(stage=node)
    with s.fault(dead=[node]):
        s.see(stage=None)
        s.finish(answer)


def _node_that_was_left_dies(s: Scene, only_passed_through: bool) -> None:
    talks = s.open("stage"), s.open("server")
    s.see(stage="n4")
    s.see(stage="n5")
    with s.fault(dead=["n4" if only_passed_through else "n3"]):
        for talk in talks:
            s.finish(talk, "ECONNRESET")


def _new_connection_fails_beside_a_dead_worker(s: Scene, bug: bool) -> None:
    with s.fault(dead=["n1"]):
        s.see(one=None)
        s.t += 4.01 if bug else 3.99
        s.finish(s.open("client"), "ECONNRESET", runs=[])


def _door_stays_shut(s: Scene, bug: bool) -> None:
    s.suffer(8, dead=["n0"])
    s.t += 4.51 if bug else 4.49
    s.finish(s.open("client"), "ECONNREFUSED", runs=[])


def _restart_resets(s: Scene, bug: bool) -> None:
    began = s.t
    s.converse(outcome="ECONNRESET" if bug else "END")
    s.add("drain", nodes=["n0"], how="restart", began=began, status=0)


def _restart_stalls(s: Scene, bug: bool) -> None:
    began, s.t = s.t, s.t + 8
    s.add("drain", nodes=["n0"], how="restart", began=began, status=0)
    s.converse(waits=[(began, s.t + (5.01 if bug else 4.99))])


def _caller_dies_with_its_peer(s: Scene, is_still_writing: bool) -> None:
    for name, side in ("dialler", CALLER), ("left", ANSWERER), ("right", ANSWERER):
        s.add("party", name=name, route="declared", side=side, home="n8")
    s.see(dialler="n4", left="n5", right="n6")
    lost, _, _, other = s.open("dialler"), s.open("left"), s.open("dialler", 2), s.open("right", 2)
    if not is_still_writing:
        s.close(lost)
    with s.fault(dead=["n5"]):
        s.see(dialler=None, left=None)
        s.finish(other, "ECONNRESET")


def _without_arbiter(is_open: bool = False, wait: float = 4.99) -> Story:
    def story(s: Scene, bug: bool) -> None:
        for name, side in ("dialler", CALLER), ("left", ANSWERER):
            s.add("party", name=name, route="declared", side=side, home="n8")
        s.see(dialler="n4", left="n5")
        with s.fault(dead=MEMBERS):
            call = s.open("dialler")
            if bug and is_open:
                s.finish(s.open("left"), "ECONNRESET")
            s.finish(call, "ECONNRESET", runs=[], waits=[(s.t, s.t + (wait if bug else 4.99))])

    return story


def _never_ends(s: Scene, bug: bool) -> None:
    s.converse()
    if bug:
        s.open("client", 2)


_STORIES: dict[str, tuple[str, Story]] = {
    "a repeated cell": ("twice", _heard([1, ANSWERER, 0, 5], [1, ANSWERER, 4, 5])),
    "a gap": ("lost", _heard([1, ANSWERER, 0, 5], [1, ANSWERER, 6, 5])),
    "swapped cells": ("lost", _heard([1, ANSWERER, 5, 5], [1, ANSWERER, 0, 5])),
    "another connection's cells": ("misrouted", _heard([2, ANSWERER, 0, 10])),
    "its own cells": ("misrouted", _heard([1, CALLER, 0, 10])),
    "a connection that nobody made": (
        "misrouted",
        lambda s, bug: s.finish(s.open("two", 2)) if bug else None,
    ),
    "more than was sent": ("corrupt", _heard([1, ANSWERER, 0, 11])),
    "changed bytes": ("corrupt", lambda s, bug: s.converse(runs=None) if bug else s.converse()),
    "an end before the last cell": ("false-end", _heard([1, ANSWERER, 0, 9])),
    "a lost worker that looks like a close": ("false-end", _worker_dies(outcome="END")),
    "a lost stage that looks like a close, after a move": ("false-end", _stage_dies_cleanly),
    "a connection at two workers": ("accepted-twice", _two_workers),
    "a client's reset 10 ms late": ("late-error", _worker_dies(after=5.01)),
    "a worker's reset 10 ms late": ("late-error", _worker_hears_late_of_a_cut),
    "a reset for another worker's death": ("needless-error", _worker_dies(dead="n2")),
    "a reset for a node that was only passed through": ("needless-error", _node_that_was_left_dies),
    "a new connection that fails 5 s after a death": (
        "needless-error",
        _new_connection_fails_beside_a_dead_worker,
    ),
    "a door that is shut 5 s after its node is back": ("needless-error", _door_stays_shut),
    "a caller that is killed though it could be told": ("needless-error", _caller_dies_with_its_peer),
    "an open connection reset for want of the arbiter": ("needless-error", _without_arbiter(is_open=True)),
    "a new connection that waits for the arbiter": ("stall", _without_arbiter(wait=5.01)),
    "a reset for a door's restart": ("needless-error", _restart_resets),
    "an answer 10 ms late": (
        "stall",
        lambda s, bug: s.converse(waits=[(s.t, s.t + (5.01 if bug else 4.99))]),
    ),
    "an answer 10 ms late after a restart": ("stall", _restart_stalls),
    "a connection that never ends": ("hang", _never_ends),
    "a worker that is not replaced": ("not-repaired", lambda s, bug: s.remove(ready=WORKERS - bug)),
    "a door that is not reopened": (
        "not-repaired",
        lambda s, bug: s.remove(door="closed" if bug else "open"),
    ),
    "a worker that outlives its service": ("left-over", lambda s, bug: s.remove(left="n1" if bug else None)),
    "a round with no move": ("idle-plot", lambda s, bug: s.remove(moves=not bug)),
}


class Strictness(unittest.TestCase):
    def test_each_broken_record_is_named_and_its_sound_twin_passes(self) -> None:
        for name, (rule, story) in _STORIES.items():
            with self.subTest(name):
                sound, broken = Scene(), Scene()
                story(sound, False)
                story(broken, True)
                self.assertEqual(sound.findings(), [])
                self.assertIn(rule, [it.rule for it in broken.findings()])

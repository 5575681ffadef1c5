"""Broken records of jobs, each of which its rule must name. The sound twin of each must pass.

Run `python3 -m unittest audit.jobs.strictness`, with `python/` on the path. No cluster is needed.
"""

import unittest
from collections.abc import Sequence
from typing import Any

from .. import rules
from ..model import Round
from ..rules.jobs import LOST
from ..strictness import Script

_PLACES = {"n1": "keeper", "n2": "keeper", "n3": "stage"}
_FAILED = {"waited": LOST, "attached": LOST, "listed": {"status": LOST, "copies": ["n1", "n2"]}}
_GONE = _FAILED | {"listed": None, "removed": None, "read": 0}


def _broken(changes: dict[str, Any], faults: Sequence[dict[str, list[str]]] = (), start: int = 0) -> set[str]:
    """The rules that are broken by a job with these changes, which met each of the faults for 11 s."""
    it = Script()
    sound = {"name": "job", "began": it.t, "said": "", "waited": 0, "attached": 0, "removed": 0}
    sound |= {"written": 9, "saved": 9, "read": 9, "listed": {"status": 0, "copies": ["n1", "n2"]}}
    it.add("submission", name="job", home="n0", began=it.t, status=start, said="")
    for node, part in _PLACES.items():
        it.add("job-parts", node=node, parts=[["a", part]])
    for fault in faults:
        it.suffer(11, **fault)
    if move := changes.get("move"):
        it.add("job-move", id="a", part="stage", source="n3", began=it.t - 5, **move)
        it.events[-1]["t"] = it.t - 4.9
    it.add("job", id="a", ended=it.t, **sound | changes)
    it.add("job", id="b", ended=it.t, **sound)
    for node in _PLACES.keys() - {changes.get("lingers_on")}:
        it.add("job-parts", node=node, parts=[])
    it.add("over", crashed=[], whole=True, daemons={})
    return {finding.rule for finding in rules.check(Round(it.events))}


class Jobs(unittest.TestCase):
    def test_each_wrong_answer_is_named(self) -> None:
        self.assertEqual(_broken({}), set())
        cases: list[tuple[str, dict[str, Any]]] = [
            ("corrupt", {"is_intact": False}),
            ("two-places", {"ran_once": False}),
            ("false-end", {"written": 10}),
            ("wrong-status", {"waited": 1}),
            ("hang", {"waited": None}),
            ("not-repaired", {"listed": {"status": 0, "copies": ["n1"]}}),
            ("not-repaired", {"removed": 1}),
            ("left-over", {"lingers_on": "n1"}),
        ]
        for rule, changes in cases:
            self.assertEqual(_broken(changes, [{"dead": ["n3"]}]), {rule})

    def test_a_start_fails_with_no_fault(self) -> None:
        self.assertEqual(_broken({}, start=LOST), {"needless-refusal"})

    def test_a_job_fails_with_its_caller_or_one_keeper(self) -> None:
        self.assertEqual(_broken(_FAILED, [{"dead": ["n3"]}]), set())
        for node in "n0", "n1":
            self.assertEqual(_broken(_FAILED, [{"dead": [node]}]), {"needless-error"})

    def test_a_job_fails_with_a_node_to_which_a_move_was_refused(self) -> None:
        for outcome, broken in ("Completed", set()), ("Refused", {"needless-error"}):
            move = {"target": "n4", "outcome": outcome}
            self.assertEqual(_broken(_FAILED | {"move": move}, [{"dead": ["n4"]}]), broken)

    def test_saved_output_goes_with_a_stage(self) -> None:
        self.assertEqual(_broken(_FAILED | {"read": 8}, [{"dead": ["n3"]}]), {"lost"})

    def test_a_job_is_gone_though_there_was_time_for_a_new_copy(self) -> None:
        self.assertEqual(_broken(_GONE, [{"dead": ["n1", "n2"]}]), set())
        self.assertIn("lost", _broken(_GONE, [{"dead": ["n1"]}, {"dead": ["n2"]}]))
        self.assertIn("lost", _broken(_GONE, [{"paused": ["n1", "n2"]}]))

"""The promises, as rules over a round. Each yields `Finding`s, named as in journal/audit.md."""

from . import delivery, failures, moves, pipelines
from .harm import Harm


def check(played):
    harm = Harm(played)
    found = [it for rules in (delivery, failures, moves, pipelines) for it in rules.check(played, harm)]
    return sorted(found, key=lambda finding: finding.t)

"""The promises, as rules over a round. Each yields `Finding`s, named as in journal/audit.md."""

from . import connections, delivery, failures, jobs, moves, pipelines, progress, service, upkeep
from .harm import Harm


def check(played):
    harm = Harm(played)
    all_rules = delivery, failures, moves, pipelines, progress, service, upkeep
    if played.sockets.parties:
        all_rules = connections, moves, upkeep
    if played.jobs.submissions:
        all_rules = jobs, moves, upkeep
    found = [it for rules in all_rules for it in rules.check(played, harm)]
    return sorted(found, key=lambda finding: finding.t)

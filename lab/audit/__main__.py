"""The command: enters its namespaces, plays the rounds, checks each, and proves that the checks can fail."""

import argparse
import collections
import gc
import os
import random
import shutil
import sys
import tempfile

from . import planted, record, rules, stranger, upgrade
from .cells import CELL
from .machines import Machines
from .model import DEADLINE, PROMPTLY, Round
from .rounds import PLOTS as _PLOTS
from .rounds import play
from .rules.failures import error_delays

PLOTS = _PLOTS | upgrade.PLOTS
_SHOWN_MAX = 12


def main():
    parser = argparse.ArgumentParser(prog="scripts/audit", description="Audit a real cluster under faults.")
    parser.add_argument("--binary", required=True, help="the driftline to audit")
    parser.add_argument("--next-binary", help="a driftline of the next protocol, for the plots that upgrade")
    parser.add_argument(
        "--casts",
        nargs="+",
        choices=upgrade.CASTS,
        default=list(upgrade.CASTS),
        help="those that share the cluster in such a plot; all three need ten cores",
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--plots", nargs="+", choices=PLOTS, default=list(_PLOTS), metavar="PLOT", help=", ".join(PLOTS)
    )
    parser.add_argument(
        "--user",
        type=int,
        default=0,
        metavar="UID",
        help="run the cast as this user, under the least quota of memory; he must be able to run this Python and read this tree",
    )
    parser.add_argument("--keep", metavar="DIR", help="keep records and logs here, even of a run that passes")
    parser.add_argument("--check", nargs="+", metavar="ROUND", help="only check these kept rounds again")
    options = parser.parse_args()
    if options.user == stranger.UID:
        parser.error(f"user {stranger.UID} plays the stranger; choose another for the cast")
    # A record is a great many small objects that all stay in use, which the collector only slows down.
    gc.set_threshold(1_000_000)
    if options.check:
        return _judge(options.check)
    if os.getpid() != 1:
        if os.geteuid() != 0:
            parser.error("it needs root, for its namespaces and for CRIU")
        namespaces = ["--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *namespaces, sys.executable, *sys.orig_argv[1:]])

    directory = os.path.abspath(options.keep or tempfile.mkdtemp(prefix="audit-"))
    if options.user:
        os.umask(0)
        os.makedirs(directory, exist_ok=True)
        os.chmod(directory, 0o755)
    failed = _judge(_play_all(options, directory))
    if failed or options.keep:
        print(f"the records and the nodes' logs are in {directory}")
    else:
        shutil.rmtree(directory, ignore_errors=True)
    return failed


def _play_all(options, directory):
    machines, dice = (
        Machines(os.path.abspath(options.binary), f"{directory}/cluster", options.user),
        random.Random(options.seed),
    )
    for number, plot in enumerate(dice.sample(options.plots, len(options.plots))):
        if plot in upgrade.PLOTS:
            to = os.path.abspath(options.next_binary or options.binary)
            casts = sorted(set(options.casts))
            yield from upgrade.play(machines, f"{directory}/{number:02}-{plot}", plot, dice.getrandbits(64), to, casts)
            continue
        play(machines, f"{directory}/{number:02}-{plot}", plot, dice.getrandbits(64))
        yield f"{directory}/{number:02}-{plot}"


def _judge(directories):
    totals, delays, plants = collections.Counter(), [0], planted.Tally()
    for directory in directories:
        events = record.load(directory)
        played = Round(events)
        findings = rules.check(played)
        figures = _figures(played)
        totals.update(figures)
        delays += error_delays(played, rules.Harm(played))
        load = max((sample["average"] for sample in played.load), default=0)
        verdicts = [(_verdict(played, it), it) for it in findings]
        kinds = collections.Counter(kind for kind, _ in verdicts)
        totals.update(kinds)
        counts = _listed({"findings": 0} | kinds)
        print(f"{os.path.basename(directory):19} {_listed(figures)}; load {load:.0f}; {counts}")
        shown = [(kind, it) for kind, it in verdicts if not it.limit]
        shown = sorted(shown, key=lambda pair: pair[0] != "findings")[:_SHOWN_MAX]
        for kind, finding in shown:
            print(f"    {finding.rule}: {finding.text}{'' if kind == 'findings' else f' [{kind}]'}")
        for fault in played.faults if shown else ():
            print(f"    fault: {fault}")
        if not played.sockets.parties and not played.jobs.submissions:
            plants.try_on(events, findings)
        sys.stdout.flush()
    print(f"in all: {_listed(totals)}; latest of {len(delays) - 1} owed errors after {max(delays):.2f} s")
    print(plants)
    return bool(totals["findings"] or plants.missed)


def _verdict(played, finding):
    if finding.limit:
        return f"within limit {finding.limit}"
    if finding.known:
        return f"of the known issue that {finding.known}"
    starved = played.starvation(finding.nodes, finding.t - DEADLINE, finding.t)
    return "waits for a starved node" if starved > finding.late + PROMPTLY else "findings"


def _figures(played):
    if played.jobs.submissions:
        jobs = [it for it in played.jobs.all.values() if it.name]
        moved = collections.Counter(it["part"] for it in played.jobs.moves if it["outcome"] == "Completed")
        return {
            "whole jobs": sum(it.attached == it.due for it in jobs),
            "failed jobs": sum(it.attached != it.due for it in jobs),
            "failed starts": len(played.jobs.submissions) - len(jobs),
            "MB": sum(it.read for it in jobs) // 10**6,
            "stage moves": moved["stage"],
            "keeper moves": moved["keeper"],
        }
    if parties := played.sockets.parties.values():
        calls = [it for it in played.sockets.talks.values() if it.habit]
        return {
            "connections": sum(it.outcome == "END" for it in calls),
            "failed": sum(it.outcome != "END" for it in calls),
            "MB": sum(it.heard for it in played.sockets.talks.values()) * CELL // 10**6,
            "restores": sum(a.node != b.node for it in parties for a, b in zip(it.stays, it.stays[1:])),
        }
    outcomes = collections.Counter((call.op, call.outcome) for call in played.calls)
    return {
        "writes": outcomes["write", "OK"],
        "by Rust": sum(
            (call.op, call.outcome) == ("write", "OK") and played.actors[call.actor].library != "python"
            for call in played.calls
            if not played.actors[call.actor].outside
        ),
        "accepts": outcomes["accept", "OK"],
        "moves": sum(move.outcome == "Completed" for move in played.moves),
        "stage moves": sum("moved from" in line for it in played.pipelines.values() for _, line in it.said),
        "visits": sum(visit.outcome == "END" for visit in played.service.visits),
        "drained": sum(len(drain.nodes) for drain in played.drains if drain.status == 0),
        "deaths": sum(actor.fate == "dead" for actor in played.actors.values()),
    }


def _listed(figures):
    return ", ".join(f"{count} {name}" for name, count in figures.items())


sys.exit(main())

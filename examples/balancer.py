#!/usr/bin/env python3
"""A small load balancer, outside Driftline and built on its commands alone.

It reads each node's and process's load, moves processes from the busiest nodes to the idlest in one
batch, and looks again when the feed of events says that something has changed. docs/balancer.md
describes the interface.

    python3 examples/balancer.py --by bytes
"""

import argparse
import json
import os
import subprocess
import threading
import time

DRIFTLINE = os.environ.get("DRIFTLINE", "driftline")
WEIGHTS = {
    "bytes": lambda process: (process["written_bytes_s"] or 0) + (process["read_bytes_s"] or 0),
    "cpu": lambda process: process["cpu"] or 0,
    "count": lambda process: 1,
}
# Rates are those of the last few seconds, so they say little just after a move.
SETTLE_S = 4
# A process that was refused, as a door always is, stays where it is for this long.
BACK_OFF_S = 60


def ask(*command):
    return json.loads(subprocess.check_output([DRIFTLINE, *command, "--json"]))


def plan(nodes, processes, weigh, tolerance, backed_off):
    """Moves from the busiest node to the idlest, for as long as one narrows a gap that matters."""
    load = dict.fromkeys(nodes, 0)
    movable = {node: [] for node in nodes}
    for process in (it for it in processes if it["node"] in load):
        load[process["node"]] += weigh(process)
        if process["state"] == "running" and process["id"] not in backed_off:
            movable[process["node"]].append(process)
    slack = tolerance * sum(load.values()) / max(len(load), 1)
    while movable:
        busiest, idlest = max(movable, key=load.get), min(load, key=load.get)
        gap = load[busiest] - load[idlest]
        # Moving more than this would only turn the gap round, and next time it would come back.
        fitting = [it for it in movable[busiest] if 0 < weigh(it) < gap - slack]
        if not fitting:
            del movable[busiest]
            continue
        process = min(fitting, key=lambda it: abs(weigh(it) - gap / 2))
        movable[busiest].remove(process)
        load[busiest] -= weigh(process)
        load[idlest] += weigh(process)
        yield {"id": process["id"], "from": busiest, "to": idlest}


def move(moves):
    lines = "".join(json.dumps(it) + "\n" for it in moves)
    command = [DRIFTLINE, "move", "--batch", "-", "--json"]
    done = subprocess.run(command, input=lines, stdout=subprocess.PIPE, text=True, check=False)
    return [json.loads(line) for line in done.stdout.splitlines()]


def watch(feed, changed):
    for line in feed.stdout:
        if json.loads(line)["event"] != "moved":
            changed.set()


def balance(options, changed):
    backed_off = {}
    while True:
        changed.clear()
        backed_off = {id: since for id, since in backed_off.items() if time.monotonic() - since < BACK_OFF_S}
        # A cordoned node takes nothing, and a draining one empties itself.
        nodes = [it["name"] for it in ask("nodes") if (it["state"], it["duty"]) == ("up", "open")]
        moves = list(plan(nodes, ask("ps"), WEIGHTS[options.by], options.tolerance, backed_off))
        for ended in move(moves) if moves else []:
            print(json.dumps(ended), flush=True)
            if ended["outcome"] != "completed":
                backed_off[ended["id"]] = time.monotonic()
        time.sleep(SETTLE_S)
        if not moves:
            changed.wait(options.every)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--by", choices=WEIGHTS, default="bytes", help="what to even out")
    parser.add_argument("--tolerance", type=float, default=0.1, help="of a node's mean load")
    parser.add_argument("--every", type=float, default=10, help="seconds, if no event comes")
    options = parser.parse_args()
    changed = threading.Event()
    with subprocess.Popen([DRIFTLINE, "events", "--json"], stdout=subprocess.PIPE) as feed:
        threading.Thread(target=watch, args=(feed, changed), daemon=True).start()
        try:
            balance(options, changed)
        except KeyboardInterrupt:
            pass
        finally:
            feed.terminate()


if __name__ == "__main__":
    main()

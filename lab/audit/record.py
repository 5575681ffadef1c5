"""The record of one round: a JSON line for each event, from every process, on the machine's clock.

Each line is one appending system call, so it outlives a process that is killed right after it.
"""

import json
import os
import time

now = time.monotonic


class Record:
    def __init__(self, directory):
        self.directory = directory
        self._file = os.open(f"{directory}/record", os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o666)

    def add(self, event, **fields):
        os.write(self._file, json.dumps({"t": now(), "event": event, **fields}).encode() + b"\n")

    # Flags are how the audit tells its actors something without going through the cluster.

    def raise_flag(self, name):
        open(f"{self.directory}/{name}", "w").close()

    def lower_flag(self, name):
        os.unlink(f"{self.directory}/{name}")

    def flag(self, name):
        return os.access(f"{self.directory}/{name}", os.F_OK)


def load(directory):
    with open(f"{directory}/record") as lines:
        return sorted(map(json.loads, lines), key=lambda event: event["t"])


def wait_until(holds, seconds, period=0.02):
    """Whether it came to hold in time."""
    deadline = now() + seconds
    while not holds():
        if now() > deadline:
            return False
        time.sleep(period)
    return True

"""The few requests of a node's control socket that the audit needs, made through `driftline-audit ask`.

The commands of `driftline` ask every node first, and so would wait for a paused one.
"""

import json
import subprocess


class Refused(OSError):
    """The request had no effect."""


class Control:
    def __init__(self, helper, path):
        self._helper, self._path = helper, path

    def roster(self):
        """Each node's id, by name."""
        return {node["name"]: node["id"] for node in self._ask("Roster")["Roster"]}

    def processes(self):
        return [_shown(row["id"]) for row in self._rows()]

    def parts_of_jobs(self) -> dict[str, tuple[str, str]]:
        """The job of each process that has one, and whether it is a stage or a keeper."""
        return {
            _shown(row["id"]): (f"{row['job']:012x}", "keeper" if row["command"].startswith("job ") else "stage")
            for row in self._rows()
            if row["job"] is not None
        }

    def _rows(self):
        found, page = [], None
        while not page or page["next"]:
            page = self._ask({"Processes": {"after": page and page["next"]}})["Processes"]
            found += page["rows"]
        return found

    def memory(self):
        """The bytes that the node holds in streams, and its budget."""
        usage = self._ask("Usage")["Usage"]
        return usage["core"]["buffered_bytes"], usage["budget_bytes"]

    def move(self, process, target):
        """The outcome, and the reason for a refusal."""
        try:
            reply = self._ask({"Move": {"process": _id(process), "target": target}}, timeout=40)
        except Refused:
            return "Refused", "NoSuchProcess"
        outcome, reason = _variant(reply["Moved"])
        if outcome != "Refused":
            return outcome, ""
        why, text = _variant(reason)
        return outcome, f"{why}: {text}" if why.endswith("Failed") else why

    def kill(self, process):
        self._ask({"Kill": _id(process)})

    def open_door(self, ip, name):
        """The door's process, and its TCP address."""
        door = self._ask({"OpenInboundDoor": {"listen": f"{ip}:0", "name": name}}, timeout=10)["Door"]
        return _shown(door["process"]), (ip, int(door["address"].split(":")[1]))

    def open_outbound_door(self, name):
        door = {"name": name, "allow": ["127.0.0.1"]}
        return _shown(self._ask({"OpenOutboundDoor": door}, timeout=10)["Launched"])

    def _ask(self, request, timeout=2):
        command = [self._helper, "ask", self._path, str(timeout), json.dumps(request)]
        kind, answer = _variant(json.loads(subprocess.check_output(command)))
        if kind != "reply":
            raise {"refused": Refused, "late": TimeoutError, "gone": ConnectionResetError}[kind](answer)
        return answer


def _variant(value):
    """The name and the contents of one of Rust's enums."""
    return (value, None) if isinstance(value, str) else next(iter(value.items()))


def _shown(process):
    return f"{process['birth']:x}-{process['serial']}"


def _id(process):
    birth, serial = process.split("-")
    return {"birth": int(birth, 16), "serial": int(serial)}

"""A client process under audit: a movable program that works through a stack of tasks.

Each step makes one call of the library. A step is run again on a move's target, so its `begin` may be
recorded twice; its `end` is recorded once, unless the process acts in two places.
"""

import errno
import json
import os
import random
import sys

import driftline

from . import tasks
from .record import Record, wait_until

_part = json.loads(sys.argv[1])
_record = Record(_part["directory"])


class Actor(driftline.Movable):
    def __init__(self, node):
        self.name, self.steps, self.lanes = _part["name"], 0, 0
        self.stopping = self.closing = self.flooding = self.ebbing = False
        self.todo = tasks.ROLES[_part["role"]](self, *node.inherited(), **_part["details"])
        _record.add("born", actor=self.name, process=node.process, node=node.name)
        _record.raise_flag(f"born-{self.name}")

    def step(self, node):
        task = self.todo.pop(0)
        self.todo[:0] = task.run(self, node) or []
        # Only after the call may a step look at the world.
        self.stopping = self.stopping or _record.flag("stop")
        self.closing = self.stopping and _record.flag("close")
        if _part["role"] in ("hoarder", "flooder"):
            self.flooding, self.ebbing = _record.flag("flood"), _record.flag("ebb")
        if self.steps == 1:
            _record.raise_flag(f"started-{self.name}")
        if not self.todo:
            _record.add("done", actor=self.name)
            _record.raise_flag(f"done-{self.name}")
        return bool(self.todo)

    @classmethod
    def restore(cls, saved):
        """Waits at the gate, if the audit wants to take this move step by step."""
        if _record.flag("gate") and _record.flag(f"gated-{_part['name']}"):
            _record.raise_flag(f"waiting-{_part['name']}")
            wait_until(lambda: not _record.flag("gate"), 15, 0.002)
        _record.add("restored", actor=_part["name"], daemon=os.environ["DRIFTLINE_STARTED_BY"])
        return super().restore(saved)

    def dice(self):
        """The same on every run of this step."""
        return random.Random((_part["number"] << 64) + (_part["seed"] << 32) + self.steps)

    def new_lane(self):
        self.lanes += 1
        return _part["number"] << 16 | self.lanes

    def declare(self, hold, stream, *, actor=None, **traits):
        """Says that a descriptor's one direction, called `hold`, belongs to `stream`."""
        _record.add("hold", hold=hold, stream=stream, actor=actor or self.name, **traits)

    def call(self, node, op, hold, function, describe=lambda _: {}, **arguments):
        """Records one call, and returns its outcome's name and its value."""
        self.steps += 1
        where = {"actor": self.name, "step": self.steps, "node": node.name, "pid": os.getpid()}
        _record.add("begin", op=op, hold=hold, **arguments, **where)
        try:
            value = function()
        except OSError as error:
            # A machine's crash would have taken this process along. The audit killed only the daemon.
            if node._session.gone:
                _record.add("orphaned", why=node._session.gone, **where)
                os._exit(1)
            # A door passes on the server's errors as they are.
            outcome = error.cause.name if hasattr(error, "cause") else errno.errorcode[error.errno]
            _record.add("end", outcome=outcome, **where)
            return outcome, None
        result = {"outcome": "OK", **describe(value)}
        _record.add("end", **result, **where)
        return result["outcome"], value


def main():
    driftline.run(Actor)

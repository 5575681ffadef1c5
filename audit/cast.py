"""The actors of one round, and the streams between them."""

import json
import os
import sys

import driftline

from .machines import NODES, ip
from .outside import Outsider
from .pipeline import Pipeline
from .record import wait_until

_PROGRAM = [sys.executable, "-S", "-c", "import audit.actor; audit.actor.main()"]


class Cast:
    def __init__(self, machines, record, dice, tag):
        self._machines, self._record, self._dice = machines, record, dice
        #: Each movable actor's process.
        self.processes = {}
        self.outsiders, self.workers, self.doors = [], [], []
        homes = dice.sample(NODES, 3)
        self.pipelines = [Pipeline(machines, record, *it) for it in enumerate(homes)]
        for pipeline in self.pipelines:
            pipeline.start()
        with driftline.connect(machines.client_socket(dice.choice(NODES))) as self._node:
            self._fifo(f"fifo-{tag}")
            self._pipes()
            self._sockets()
            self._listener(f"listener-{tag}")
        everyone = [*self.processes, *(it.name for it in self.pipelines)]
        wait_until(lambda: all(record.flag(f"born-{name}") for name in everyone), 30)
        for outsider in self.outsiders:
            outsider.start()

    def _pipes(self):
        self._pipe("plain", ["writer"], ["reader"])
        self._pipe("idle", ["idle writer"], ["reader"])
        self._pipe("stalled", ["writer"], ["stalled reader"], {"sizes": "large"})
        self._pipe("behind", ["writer"], ["reader"], {"pace": 0.01}, {"pace": 0.04})
        self._pipe("local", ["writer"], ["reader"], reading={"pace": 0.03}, on=self._dice.choice(NODES))
        self._pipe("fan-in", ["writer"] * 3, ["reader"])
        self._pipe("fan-out", ["writer"], ["reader"] * 3, {"pace": 0.01}, {"pace": 0.03})
        self._pipe("stalled-sharers", ["writer"], ["stalled reader"] * 2, {"sizes": "large"})
        self._pipe("mesh", ["writer"] * 2, ["reader"] * 2)

    def _pipe(self, stream, writers, readers, writing=None, reading=None, on=None):
        for endpoint, roles, details in zip(self._node.pipe(), (readers, writers), (reading, writing)):
            for role, copy in zip(roles, [endpoint] + [endpoint.dup() for _ in roles[1:]]):
                self._start(stream, role, [copy], on, stream=stream, **(details or {}))

    def _sockets(self):
        # One is half-closed at the end of the round, and the other from the start.
        for stream, asks, answers in (("long-question", None, 3), ("long-answer", 3, None)):
            one, other = self._node.socketpair()
            self._start(stream, "asker", [one], stream=stream, count=asks)
            self._start(stream, "answerer", [other], stream=stream, count=answers)
        for stream, late in (("carrier", False), ("slow-carrier", True)):
            one, other = self._node.socketpair(messages=True)
            taker = self._start(stream, "taker", [one], stream=stream, late=late)
            self._start(stream, "giver", [other], stream=stream, taker=taker, late=late)

    def _fifo(self, name):
        def start(mode, role):
            return self._spawn(f"fifo/{role}", "fifo", [], None, {"name": name, "mode": mode, "role": role})

        regulars = [start(*it) for it in [("r", "reader"), ("w", "writer")] * 2]
        # If the visitor came and went first, the FIFO would rightly end.
        wait_until(lambda: all(self._record.flag(f"started-{it}") for it in regulars), 30)
        start("w", "visitor")

    def _listener(self, name):
        listener = self._node.listen(name)
        for given in ([listener.dup()], [listener.dup()], [], [listener]):
            self.workers.append(self._start("listener", "worker", given, name=name))
        for _ in range(2):
            self._start("listener", "caller", [], name=name)
        for number, node in enumerate(self._dice.sample(NODES, 2), start=1000):
            door, address = self._machines.control(node).open_door(ip(node), name)
            self.doors.append((node, door))
            self.outsiders.append(Outsider(self._record, number, node, address, name))

    def _start(self, group, role, give, on=None, **details):
        return self._spawn(f"{group}/{role}", role, give, on, details)

    def _spawn(self, title, role, give, on, details):
        number = len(self.processes) + 1
        name = f"{title.replace('/', '.').replace(' ', '-')}{number}"
        part = {"directory": self._record.directory, "seed": self._dice.getrandbits(32)}
        part |= {"name": name, "number": number, "role": role, "details": details}
        environment = {key: it for key, it in os.environ.items() if key.startswith("PYTHON")}
        argv, on = [*_PROGRAM, json.dumps(part)], on or self._dice.choice(NODES)
        self.processes[name] = self._node.spawn(argv, give, on=on, env=environment)
        self._record.add("cast", actor=name)
        return name

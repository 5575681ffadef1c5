"""The actors of one round, and the streams between them."""

import json
import os
import sys

from .machines import NODES, ip
from .outside import Client, Server
from .pipeline import Pipeline
from .record import wait_until
from .service import Service

_PROGRAM = [sys.executable, "-S", "-c", "import audit.actor; audit.actor.main()"]
#: The roles that lab/audit can play too.
_IN_RUST = {
    "writer",
    "idle writer",
    "reader",
    "stalled reader",
    "asker",
    "answerer",
    "fifo",
    "caller",
    "worker",
}
#: Each has more room for unread bytes than a node with a small budget has in all.
_HOARDS, _PIPES_IN_A_HOARD = 4, 24


class Cast:
    pipeline_type = Pipeline

    def __init__(self, machines, record, dice, tag, floods):
        self._machines, self._record, self._dice = machines, record, dice
        #: Each actor's process, and the actors that cannot move.
        self.processes, self.anchored = {}, set()
        #: What cannot move keeps off these, so that they can be drained. One has a door, which a drain closes.
        self.unanchored = dice.sample(NODES, 4)
        self._moorings = [node for node in NODES if node not in self.unanchored]
        self.outsiders, self.doors = [], []
        #: Those that others come to, and that so leave last.
        self.workers = []
        self.service = Service(machines, record, sorted(dice.sample(self._moorings, 2), key=NODES.index))
        homes = dice.sample(self._moorings, 3)
        self.pipelines = [self.pipeline_type(machines, record, *it) for it in enumerate(homes)]
        for pipeline in self.pipelines:
            pipeline.start()
        self.names = fifo, listener, mailbox, door = [
            f"{it}-{tag}" for it in ("fifo", "listener", "mailbox", "exit")
        ]
        #: Those that leave saved bytes or passed ends unread all through the fault.
        self.lone_readers, self.late_takers, self.streamers = [], [], []
        with machines.join(dice.choice(NODES)) as self._node:
            self._fifo(fifo)
            self._lone_readers(f"lone-{fifo}")
            self._pipes()
            self._sockets()
            self._listener(listener)
            self._datagrams(mailbox)
            self._outbound_door(door, 2000, slow=False)
            self._outbound_door(f"slow-{door}", 2001, slow=True)
            for number in range(_HOARDS if floods else 0):
                self._hoard(f"hoard{number}")
        everyone = [*self.processes, *(it.name for it in self.pipelines)]
        wait_until(lambda: all(record.flag(f"born-{name}") for name in everyone), 30)
        self.service.open()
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
        self._pipe("idle-sharers", ["idle writer"], ["reader"] * 2)
        self._pipe("mesh", ["writer"] * 2, ["reader"] * 2)
        self._pipe("polled", ["writer"], ["polling reader"], {"pace": 0.1})
        self._pipe("interrupted", ["writer"], ["interrupted reader"])

    def _lone_readers(self, name):
        """Streams that count as shared, though only one process reads each."""
        for mode, role in (("r", "stalled reader"), ("w", "idle writer")):
            actor = self._spawn(
                f"lone-fifo/{role}", "fifo", [], None, {"name": name, "mode": mode, "role": role}
            )
            self.lone_readers += [actor] if mode == "r" else []
        reader, writer = self._node.pipe()
        self._start("duplicated", "writer", [writer], stream="duplicated", sizes="large")
        given = [reader, reader.dup()]
        self.lone_readers.append(self._start("duplicated", "duplicating reader", given, stream="duplicated"))

    def _pipe(self, stream, writers, readers, writing=None, reading=None, on=None):
        for endpoint, roles, details in zip(self._node.pipe(), (readers, writers), (reading, writing)):
            for role, copy in zip(roles, [endpoint] + [endpoint.dup() for _ in roles[1:]]):
                self._start(stream, role, [copy], on, stream=stream, **(details or {}))

    def _hoard(self, stream):
        ends = zip(*(self._node.pipe() for _ in range(_PIPES_IN_A_HOARD)))
        for role, endpoints in zip(("hoarder", "flooder"), ends):
            self._start(stream, role, list(endpoints), stream=stream)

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
            self.late_takers += [taker] if late else []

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
        for number, node in enumerate([self._dice.choice(self._moorings), self.unanchored[0]], start=1000):
            door, address = self._machines.control(node).open_door(ip(node), self._owned(name))
            self.doors.append((node, door))
            self.outsiders.append(Client(self._record, number, node, name, address))

    def _datagrams(self, name):
        self.workers.append(self._start("datagrams", "mailbox", [self._node.bind_datagram(name)], name=name))
        for _ in range(2):
            self._start("datagrams", "writer", [self._node.connect(name)], stream=name)

    def _outbound_door(self, name, number, slow):
        node = self._dice.choice(self._moorings)
        self.doors.append((node, self._machines.control(node).open_outbound_door(self._owned(name))))
        server = Server(self._record, number, node, name, slow)
        self.outsiders.append(server)
        self.workers.append(server.name)
        dialler = self._start("exit", "streamer" if slow else "dialler", [], name=name, server=server.address)
        self.streamers += [dialler] if slow else []

    def _owned(self, name):
        """What root calls a name of the cast."""
        return f"~{self._machines.user}/{name}"

    def _start(self, group, role, give, on=None, **details):
        return self._spawn(f"{group}/{role}", role, give, on, details)

    def _spawn(self, title, role, give, on, details):
        number = len(self.processes) + 1
        name = f"{title.replace('/', '.').replace(' ', '-')}{number}"
        in_rust = role in _IN_RUST and details.get("role") in (None, "reader", "writer")
        library = self._dice.choices(["python", "rust", "tokio"], [4, 4 * in_rust, in_rust and not on])[0]
        part = {"directory": self._record.directory, "seed": self._dice.getrandbits(32)}
        part |= {"name": name, "number": number, "role": role, "details": details, "library": library}
        environment = {key: it for key, it in os.environ.items() if key.startswith("PYTHON")}
        program = _PROGRAM if library == "python" else [self._machines.helper, "act"]
        if library == "tokio":
            self.anchored.add(name)
            on = self._dice.choice(self._moorings)
        argv, on = [*program, json.dumps(part)], on or self._dice.choice(NODES)
        self.processes[name] = self._node.spawn(argv, give, on=on, env=environment)
        self._record.add("cast", actor=name, library=library)
        return name

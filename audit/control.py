"""The few requests of a node's control socket that the audit needs, in postcard's encoding.

The commands of `driftline` ask every node first, and so would wait for a paused one.
"""

import io
import socket
import struct

_ROSTER, _PROCESSES, _MOVE, _KILL, _OPEN_INBOUND_DOOR = 1, 2, 7, 8, 10
_OUTCOMES = ("Completed", "Refused", "Unconfirmed")
_REFUSALS = (
    "NoSuchProcess AlreadyThere AlreadyMoving NoSuchNode TargetFull TargetSilent PeerUnreachable "
    "NotQuiet SaveFailed RestoreFailed"
).split()


class Refused(OSError):
    """The request had no effect."""


class Control:
    def __init__(self, path):
        self.path = path

    def roster(self):
        """Each node's id, by name."""
        reply, ids = self._ask(_number(_ROSTER)), {}
        for _ in range(reply.number()):
            node, name, _zone, _address = reply.number(), reply.text(), reply.text(), reply.address()
            ids[name] = node
        return ids

    def processes(self):
        reply, found = self._ask(_number(_PROCESSES)), []
        for _ in range(reply.number()):
            found.append(reply.process())
            _command, _moves, _frozen = reply.text(), reply.number(), reply.number()
            _owner = reply.number() and reply.number()
        return found

    def move(self, process, target):
        """The outcome, and the reason for a refusal."""
        try:
            reply = self._ask(_number(_MOVE) + _process(process) + _number(target), timeout=40)
        except Refused:
            return "Refused", "NoSuchProcess"
        outcome = _OUTCOMES[reply.number()]
        if outcome != "Refused":
            return outcome, ""
        why = _REFUSALS[reply.number()]
        return outcome, f"{why}: {reply.text()}" if why.endswith("Failed") else why

    def kill(self, process):
        self._ask(_number(_KILL) + _process(process))

    def open_door(self, ip, name):
        """The door's process, and its TCP address."""
        any_port = b"\0" + socket.inet_aton(ip) + b"\0"
        request = _number(_OPEN_INBOUND_DOOR) + any_port + _number(len(name)) + name.encode()
        reply = self._ask(request, timeout=10)
        return reply.process(), reply.address()

    def _ask(self, request, timeout=2):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(timeout)
            connection.connect(self.path)
            connection.sendall(struct.pack("<IB", len(request) + 1, 0) + request)
            with connection.makefile("rb") as incoming:
                head = incoming.read(4)
                if len(head) < 4:
                    raise ConnectionResetError("the node has gone")
                reply = _Reply(incoming.read(*struct.unpack("<I", head)))
        _reply, _request, failed, _kind = (reply.number() for _ in range(4))
        if failed:
            raise Refused(reply.getvalue())
        return reply


class _Reply(io.BytesIO):
    def number(self):
        value = shift = 0
        while (byte := self.read(1)[0]) & 0x80:
            value |= (byte & 0x7F) << shift
            shift += 7
        return value | byte << shift

    def text(self):
        return self.read(self.number()).decode()

    def address(self):
        _version, ip = self.number(), socket.inet_ntoa(self.read(4))
        return ip, self.number()

    def process(self):
        return f"{self.number():x}-{self.number()}"


def _number(value):
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + _number(value >> 7)


def _process(process):
    birth, serial = process.split("-")
    return _number(int(birth, 16)) + _number(int(serial))

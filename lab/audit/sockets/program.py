"""The unmodified program that the cluster runs and moves. It uses no library of Driftline's."""

import ctypes
import json
import secrets
import sys

from ..record import Record
from . import talk

#: Each copy gives itself a name that begins so, by which `Sightings` finds it.
PREFIX = "talker-"
_PR_SET_NAME = 15


def main() -> None:
    directory, route, side, home, address = json.loads(sys.argv[1])
    record, party = Record(directory), PREFIX + secrets.token_hex(4)
    address = address if isinstance(address, str) else tuple(address)
    listener = talk.listen(address) if side == talk.ANSWERER else None
    record.add("party", t=talk.now(), name=party, route=route, side=side, home=home)
    ctypes.CDLL(None).prctl(_PR_SET_NAME, party.encode())
    if listener:
        # A worker stays until its service is removed.
        talk.keep_answering(record, party, listener, "close" if home else "over")
    else:
        talk.keep_calling(record, party, address)

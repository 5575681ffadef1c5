"""Reads the FIFO "kept" after `fileno()`, through a fault. It takes each step when it is given a byte."""

import errno
import os
import select
import sys

import driftline
from driftline import Cause


def await_turn():
    os.write(1, b"!")
    os.read(0, 1)


def refusal(read):
    try:
        return read(9)
    except OSError as error:
        return getattr(error, "cause", error.errno)


stream = driftline.connect().open("kept")
await_turn()
descriptor = stream.fileno()
if sys.argv[1] == "stalled":
    assert (got := refusal(stream.recv)) == Cause.ARBITER_UNAVAILABLE, got
    await_turn()
    print(os.read(descriptor, 9).decode())
else:
    assert (got := refusal(lambda size: os.read(descriptor, size))) == errno.ECONNRESET, got
    assert (got := refusal(stream.recv)) == Cause.CUT_OFF, got
    await_turn()
    for _ in range(3000):
        if select.select([stream], [], []) and (got := refusal(stream.recv)) != Cause.CUT_OFF:
            break
        select.select([], [], [], 0.01)
    print(got.decode())

"""Writes ahead to the FIFO "kept" once it is given a byte, and prints why each later call fails."""

import os

import driftline

stream = driftline.connect().open("kept", "w")
os.write(1, b"!")
os.read(0, 1)
stream.write_ahead(b", refused")
for call in stream.flush, lambda: stream.send(b", later"), stream.close:
    try:
        call()
    except OSError as error:
        print(error.cause.name)

"""What the actors write: cells of 16 bytes, each of which says exactly where it belongs.

A cell is `(lane, number of the write, index in the write, cells in the write)`. A lane is one writing
descriptor. So any piece of any stream can be traced to its write, whoever reads it.
"""

from array import array

CELL = 16


def payload(lane, number, total, first=0, count=None):
    count = total if count is None else count
    words = array("I", (lane, number, 0, total)) * count
    words[2::4] = array("I", range(first, first + count))
    return words.tobytes()


def parse(data):
    """The runs `[lane, number, first, count]` in `data`, or `None` if it is corrupt; and the odd rest."""
    runs, at = [], 0
    while len(data) - at >= CELL:
        lane, number, first, total = array("I", data[at : at + CELL])
        count = min(total - first, (len(data) - at) // CELL)
        if count <= 0 or data[at : at + count * CELL] != payload(lane, number, total, first, count):
            return None, b""
        runs.append([lane, number, first, count])
        at += count * CELL
    return runs, data[at:]

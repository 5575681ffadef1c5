"""A stage that prints bursts of lines, fast enough for the preloaded library to join its blocks."""

import itertools
import os
import sys
import time
from pathlib import Path

#: Each burst is larger than all that the library may hold, and ends inside a block.
_LINES, _WIDTH = 1500, 499
#: What it says on stderr at its start, and after the first burst that was joined.
BEGUN, JOINED = "bursts begin", "a burst was joined"


def lines_of(burst: int) -> list[str]:
    return [f"{burst} {line}".ljust(_WIDTH) + "\n" for line in range(_LINES)]


def main(name: str) -> None:
    print(BEGUN, file=sys.stderr)
    has_joined = False
    with open(f"{name}.saved", "a", buffering=1) as saved:
        for burst in itertools.count(1):
            if os.path.exists("stop"):
                return
            lines, before = lines_of(burst), _writes()
            sys.stdout.writelines(lines)
            sys.stdout.flush()
            # Python alone makes about 90 writes of a burst. A move starts the count anew.
            if not has_joined and 0 < _writes() - before < 45:
                has_joined = True
                print(JOINED, file=sys.stderr)
            print(burst, file=saved)
            time.sleep(0.1)


def _writes() -> int:
    return int(Path("/proc/self/io").read_text().split("syscw:")[1].split()[0])


if __name__ == "__main__":
    main(sys.argv[1])

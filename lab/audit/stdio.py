"""Plots in which the pipelines' output goes through stdio's joined blocks. A flush counts as the write."""

import itertools
import shlex
import sys
from typing import TextIO

from . import bursts, drains, faults
from .cast import Cast
from .pipeline import Pipeline

_BORROWED = [
    "crash",
    "out",
    "brief",
    "partition",
    "cut",
    "zone",
    "storm",
    "rolling-restart",
]
PLOTS = {f"stdio-{it}": (faults.PLOTS | drains.PLOTS)[it] for it in _BORROWED}


class BurstPipeline(Pipeline):
    def first_stage(self) -> str:
        return shlex.join([sys.executable, "-IS", bursts.__file__, self.name])

    @staticmethod
    def numbers_in(output: TextIO, status: int) -> str:
        """A line for each whole burst. Only a pipeline that has failed may end in a part of the next."""
        numbers = ""
        for burst in itertools.count(1):
            due = "".join(bursts.lines_of(burst))
            if (got := output.read(len(due))) != due:
                break
            numbers += f"{burst}\n"
        return numbers + (
            "" if due.startswith(got) and (status or not got) else "wrong\n"
        )


class BurstCast(Cast):
    pipeline_type = BurstPipeline

"""Copies its input to its output in records, and at the end says how many bytes that was. The file
$TROUBLE says what is to go wrong."""

import os
import pathlib
import time

import driftline


def trouble():
    path = pathlib.Path(os.environ.get("TROUBLE", os.devnull))
    return path.read_text() if path.exists() else ""


class Relay(driftline.Movable):
    def __init__(self, node):
        self.source, self.sink = node.inherited()
        self.copied = 0

    def step(self, node):
        if trouble() == "diverge":
            self.sink.status()
        record = self.source.read(50_000)
        self.copied += len(record)
        self.sink.write_ahead(record[: len(record) // 2])
        self.sink.write(record[len(record) // 2 :])
        if not record:
            self.sink.write_ahead(b"%d" % self.copied)
        return bool(record)

    def save(self):
        if trouble() == "save fails":
            raise ValueError("no ink")
        return super().save()

    @classmethod
    def restore(cls, saved):
        restored = super().restore(saved)
        if trouble() == "restore fails":
            raise ValueError("no glasses")
        if trouble() == "restore dies":
            os._exit(3)
        if trouble() == "restore waits":
            waiting = f"{os.getpid()} waits"
            pathlib.Path(os.environ["TROUBLE"]).write_text(waiting)
            while trouble() == waiting:
                time.sleep(0.005)
        return restored


try:
    driftline.run(Relay)
except Exception:
    if "TROUBLE" in os.environ:
        pathlib.Path(os.environ["TROUBLE"] + ".handled").touch()
    raise
finally:
    if status := os.environ.get("STATUS_IF_UNWOUND"):
        os._exit(int(status))

"""A shell pipeline of unmodified programs under `driftline run`, which moves its stages by itself."""

import os
import subprocess
import threading

from .record import now

#: It notes each number in a file once the write has returned, and so was saved.
_COUNTER = "(i=0; until [ -e stop ]; do echo $((++i)) || exit 9; echo $i >> {}.saved; sleep 0.05; done)"


class Pipeline(threading.Thread):
    def __init__(self, machines, record, number, node):
        super().__init__(name=f"pipeline{number}", daemon=True)
        self._machines, self._record, self._node = machines, record, node
        #: Every second one ends in a stage that writes only at the end of its input.
        self._last_stage = "sort -rn" if number % 2 else "cat"

    def run(self):
        path, began = f"{self._record.directory}/{self.name}", now()
        self._record.add("pipeline", name=self.name, home=self._node, began=began, last_stage=self._last_stage)
        open(f"{path}.saved", "w").close()
        command = [
            self._machines.binary,
            "run",
            "--churn",
            "1",
            "--verbose",
            f"{_COUNTER.format(self.name)} | {self._last_stage}",
        ]
        environment = {"PATH": os.defpath, "DRIFTLINE_SOCKET": self._machines.client_socket(self._node)}
        with open(f"{path}.out", "w") as output:
            streams = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": subprocess.PIPE}
            process = subprocess.Popen(
                command, cwd=self._record.directory, env=environment, text=True, **streams
            )
        for line in process.stderr:
            self._record.add("said", name=self.name, line=line.strip())
            if "stage 1" in line:
                self._record.raise_flag(f"born-{self.name}")
        status = process.wait()
        with open(f"{path}.out") as output, open(f"{path}.saved") as saved:
            self._record.add(
                "pipeline", name=self.name, status=status, output=output.read(), saved=saved.read()
            )
        self._record.raise_flag(f"born-{self.name}")
        self._record.raise_flag(f"done-{self.name}")

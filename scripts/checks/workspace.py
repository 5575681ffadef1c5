"""Asks Cargo which crates and test binaries there are, so that no list can miss one."""

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .steps import ROOT, Step

# These start no nodes and wait for nothing, although no lint keeps them from the clock.
_WITHOUT_DEADLINES = {"fuzzing", "history", "pki", "transcript", "xtask"}


@dataclass(frozen=True)
class Suite:
    """One test binary."""

    crate: Path
    kind: str
    target: str

    @classmethod
    def of(cls, manifest: str, target: dict[str, Any]) -> "Suite":
        return cls(Path(manifest).parent, target["kind"][0], target["name"])

    @property
    def name(self) -> str:
        within = {"test": self.target, "lib": "lib"}.get(self.kind, f"{self.kind}/{self.target}")
        return f"{self.crate.name}/{within}"

    @property
    def has_deadlines(self) -> bool:
        """Whether a busy machine could fail it. An unknown crate is taken to have deadlines."""
        lints = self.crate / "clippy.toml"
        bans_the_clock = lints.exists() and "std::time::Instant::now" in lints.read_text()
        return not bans_the_clock and self.crate.name not in _WITHOUT_DEADLINES

    def step(self, executable: str) -> Step:
        return Step(self.name, [executable], {"CARGO_MANIFEST_DIR": str(self.crate)}, self.crate)


class Workspace:
    def __init__(self) -> None:
        command = ["cargo", "metadata", "--no-deps", "--format-version=1"]
        metadata = json.loads(subprocess.check_output(command, cwd=ROOT))
        targets = [(it["manifest_path"], target) for it in metadata["packages"] for target in it["targets"]]
        self.target = Path(metadata["target_directory"])
        self.suites = [Suite.of(manifest, target) for manifest, target in targets if target["test"]]
        self.sources_without_doctests = [
            Path(it["src_path"]).parent for _, it in targets if "lib" in it["kind"] and not it["doctest"]
        ]


def built_suite(line: bytes) -> tuple[Suite, Step] | None:
    """The test binary that this line of `cargo build --message-format=json` announces, if any."""
    message = json.loads(line)
    if message["reason"] != "compiler-artifact" or not message["profile"]["test"]:
        return None
    suite = Suite.of(message["manifest_path"], message["target"])
    return suite, suite.step(message["executable"])

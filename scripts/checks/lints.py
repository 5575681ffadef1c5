"""The checks of sources other than Cargo's own: Python, shell, and examples that rustdoc would skip."""

import os
import re
import sys
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from .steps import ROOT, Runner, Step

TOOLS = ROOT / ".tools"
_HERE = Path(__file__).parent
_NOT_SOURCES = {".git", ".tools", ".venv", "__pycache__", "target"}


def check_scripts(runner: Runner) -> None:
    exempt = {line for line in (_HERE / "exempt.txt").read_text().splitlines() if not line.startswith("#")}
    languages = {it: language_of(ROOT / it) for it in files_under(ROOT) if it not in exempt}
    shell = [path for path, language in languages.items() if language == "shell"]
    python = [path for path, language in languages.items() if language == "python"]
    typed = [it for it in python if "tests" not in Path(it).parts and not Path(it).name.startswith("test_")]
    runner.run(Step("shellcheck", ["shellcheck", "--external-sources", *shell]))
    environment = TOOLS / "python"
    tool = [str(environment / "bin/python"), "-m"]
    install = [*tool, "pip", "install", "--quiet", "--requirement", str(_HERE / "requirements.txt")]
    create = [sys.executable, "-m", "venv", str(environment)]
    if runner.run(Step("create .tools/python", create)) and runner.run(Step("install linters", install)):
        runner.run(Step("ruff", [*tool, "ruff", "check", "--no-cache", *python]))
        runner.run(Step("mypy", [*tool, "mypy", "--config-file", str(_HERE / "mypy.ini"), *typed]))


def check_no_example_is_skipped(runner: Runner, sources: Sequence[Path]) -> None:
    """`sources` are the directories of the libraries that have `doctest = false`."""
    began = time.monotonic()
    errors = [
        f"error: {path}:{line}: `cargo test` skips this example; remove its crate's `doctest = false`"
        for directory in sources
        for path in sorted(directory.rglob("*.rs"))
        for line in examples_in(path.read_text(encoding="utf-8"))
    ]
    runner.record("skipped examples", not errors, began, "\n".join(errors))


def examples_in(source: str) -> Iterator[int]:
    """The lines at which rustdoc may find an example to test. In doubt, a line counts."""
    fenced, previous = False, ""
    for number, line in enumerate(source.splitlines(), 1):
        comment = re.match(r"\s*//[/!] ?(.*)", line)
        text = comment[1] if comment else ""
        if fence := re.match(r"\s*(?:`{3,}|~{3,})\s*(.*)", text):
            if not fenced and fence[1] not in {"text", "sh", "console", "toml", "json", "c", "python"}:
                yield number
            fenced = not fenced
        elif not fenced:
            is_indented_block = text.startswith("    ") and not previous
            is_not_read_here = re.match(r"\s*(#!?\[doc\s*=|/\*[*!])", line)
            if is_indented_block or is_not_read_here:
                yield number
        previous = text.strip()


def files_under(root: Path) -> Iterator[str]:
    """Walks the tree, because an unpacked archive has no repository to ask."""
    for directory, below, names in os.walk(root):
        below[:] = sorted(set(below) - _NOT_SOURCES)
        paths = (Path(directory, name) for name in sorted(names))
        yield from (str(it.relative_to(root)) for it in paths if it.is_file() and not it.is_symlink())


def language_of(path: Path) -> str | None:
    with path.open("rb") as file:
        first = file.readline(200)
    if path.suffix in {".py", ".pyi"} or re.match(rb"#!.*\bpython", first):
        return "python"
    if path.suffix in {".sh", ".bash"} or re.match(rb"#!.*\b(ba|da)?sh\b", first):
        return "shell"
    return None

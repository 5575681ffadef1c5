"""Every relative link in Markdown, and every page that another file names, must lead somewhere."""

import re
import time
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote

from .lints import files_under
from .steps import ROOT, Runner

_FENCED = re.compile(r"^ *(`{3,}|~{3,}).*?^ *\1", re.MULTILINE | re.DOTALL)
_CODE = re.compile(r"(`+)[^\n]*?\1")
_LINK = re.compile(r"\]\(([^)\s]+)(?: \"[^\"]*\")?\)")
_HEADING = re.compile(r"^#{1,6} +(.*?) *$", re.MULTILINE)
_SCHEME = re.compile(r"[a-z][a-z0-9+.-]*:")
_NAMED_PAGE = re.compile(r"(?<![\w/-])(?:docs|journal)/[\w.-]+\.md(?:#[\w-]+)?")
_SOURCES = {"", ".c", ".py", ".rs", ".service", ".sh", ".toml", ".yml"}


def check_links(runner: Runner) -> None:
    began = time.monotonic()
    errors = [f"error: {it}" for it in dead_links(ROOT)]
    runner.record("links", not errors, began, "\n".join(errors))


def dead_links(root: Path) -> Iterator[str]:
    """Markdown's links start at their own page. A comment or a help text names a page from the root."""
    root = root.resolve()
    for name in files_under(root):
        path = root / name
        if path.suffix == ".md":
            text = _CODE.sub("", _prose(path))
            links = [(it.start(), path.parent, it[1]) for it in _LINK.finditer(text) if not _SCHEME.match(it[1])]
        elif path.suffix in _SOURCES:
            text = path.read_text(encoding="utf-8", errors="replace")
            links = [(it.start(), root, it[0]) for it in _NAMED_PAGE.finditer(text)]
        else:
            continue
        for start, base, link in links:
            file, _, anchor = unquote(link).partition("#")
            target = (base / file).resolve() if file else path
            if not target.is_relative_to(root) or not target.exists():
                problem = "no such file"
            elif anchor and target.suffix == ".md" and anchor not in _anchors(target):
                problem = "no such heading"
            else:
                continue
            line = text.count("\n", 0, start) + 1
            yield f"{name}:{line}: {link}: {problem}"


def _prose(page: Path) -> str:
    """The page with its fenced blocks blanked, so that each line keeps its number."""
    return _FENCED.sub(lambda block: "\n" * block[0].count("\n"), page.read_text(encoding="utf-8"))


def _anchors(page: Path) -> set[str]:
    """As GitHub makes them: a heading that is repeated gets `-1`, `-2` and so on."""
    anchors: set[str] = set()
    for heading in _HEADING.findall(_prose(page)):
        plain = re.sub(r"[^\w -]", "", _LINK.sub("", heading).lower()).replace(" ", "-")
        anchor, repeats = plain, 0
        while anchor in anchors:
            repeats += 1
            anchor = f"{plain}-{repeats}"
        anchors.add(anchor)
    return anchors

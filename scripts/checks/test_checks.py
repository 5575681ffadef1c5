"""The runner must not pass what failed, skip what is new, or give two lanes one core."""

import sys
import tempfile
import threading
import unittest
from pathlib import Path

from .lanes import CORES, Lane, lane_of, run_side_by_side
from .links import dead_links
from .lints import examples_in, files_under, language_of
from .steps import ROOT, Runner, Step
from .workspace import Suite


class Steps(unittest.TestCase):
    def test_a_failure_fails_the_run_and_names_its_tests(self):
        runner = Runner()
        runner.run(Step("bad", ["sh", "-c", "echo 'test a::b  ... FAILED'; exit 101"]))
        runner.run(Step("good", ["true"]))
        self.assertEqual([(it.passed, it.failed_tests) for it in runner.results], [(False, ["a::b"]), (True, [])])
        self.assertFalse(runner.summarize())

    def test_the_summary_has_why_a_test_failed_and_no_panic_that_was_meant(self):
        output = (
            "thread 'a' panicked at a.rs:1:1:\nmeant\n\nfailures:\n\n"
            "---- b stdout ----\nnoise\nthread 'b' panicked at b.rs:2:2:\nit hangs\nstack backtrace:\n 0: b\n\n"
            "failures:\n    b\n"
        )
        runner = Runner()
        runner.record("bad", False, 0, output)
        self.assertEqual(runner.results[0].reasons, ["panicked at b.rs:2:2: it hangs"])

    def test_the_summary_has_the_end_of_any_other_step_that_failed(self):
        runner = Runner()
        runner.run(Step("bad", ["sh", "-c", "seq 1000; echo a move took 9 s; exit 1"]))
        self.assertIn("a move took 9 s", runner.results[0].reasons)
        self.assertNotIn("1", runner.results[0].reasons)

    def test_a_step_that_is_killed_or_cannot_start_fails(self):
        self.assertFalse(Runner().run(Step("killed", ["sh", "-c", "kill -9 $$"])))
        self.assertFalse(Runner().run(Step("missing", ["/no/such/program"])))

    def test_stopping_ends_the_running_step_and_fails_later_ones(self):
        runner = Runner()
        endless = Step("endless", [sys.executable, "-uc", "import signal; print(); signal.pause()"])
        self.assertFalse(runner.run(endless, runner.stop))
        self.assertFalse(runner.run(Step("later", ["true"])))


class Lanes(unittest.TestCase):
    def test_lanes_that_fit_run_together_on_different_cores(self):
        together, given = threading.Barrier(2, timeout=60), {}

        def run(step, cores):
            given[step.name] = cores
            if step.name != "wide":
                together.wait()

        lanes = [Lane(cores, [Step(name, [])]) for name, cores in [("a", 3), ("wide", 5), ("b", 2)]]
        run_side_by_side(lanes, [1, 3, 5, 7, 9], run)
        self.assertEqual(given, {"a": [1, 3, 5], "b": [7, 9], "wide": [1, 3, 5, 7, 9]})
        self.assertEqual(list(given)[-1], "wide")

    def test_a_small_machine_runs_every_lane_in_turn(self):
        ran = []
        lanes = [Lane(cores, [Step(name, [])]) for name, cores in CORES.items()]
        run_side_by_side(lanes, [0, 1], lambda step, cores: ran.append((step.name, cores)))
        self.assertEqual(ran, [(name, [0, 1]) for name in CORES])

    def test_a_new_crate_gets_a_lane_unless_it_bans_the_clock(self):
        self.assertTrue(Suite(ROOT / "crates/unheard-of", "test", "new").has_deadlines)
        self.assertIn(lane_of("new"), CORES)
        self.assertFalse(Suite(ROOT / "lab/sim", "test", "new").has_deadlines)


class Lints(unittest.TestCase):
    def test_scripts_are_found_by_extension_or_first_line(self):
        files = {
            "a.py": ("", "python"),
            "b": ("#!/usr/bin/env python3", "python"),
            ".ci/c": ("#!/usr/bin/env bash", "shell"),
            "tests/d.sh": ("", "shell"),
            "e": ("#!/usr/bin/fish", None),
        }
        with tempfile.TemporaryDirectory() as root:
            for name, (text, _) in (files | {"target/f.py": ("", None)}).items():
                Path(root, name).parent.mkdir(exist_ok=True)
                Path(root, name).write_text(text)
            found = {it: language_of(Path(root, it)) for it in files_under(Path(root))}
        self.assertEqual(found, {name: language for name, (_, language) in files.items()})

    def test_examples_are_told_from_other_blocks(self):
        for source, lines in [
            ("/// ```\n/// f();\n/// ```", [1]),
            ("//! ```text\n//!\n//!     a\n//! ```\n//! ```no_run\n//! ```", [5]),
            ("    /// So:\n    ///\n    ///     f();", [3]),
            ('#![doc = include_str!("a.md")]', [1]),
            ("/// - An item\n///     that goes on.\n// ```", []),
        ]:
            self.assertEqual(list(examples_in(source)), lines, source)

    def test_dead_links_are_found_and_sound_ones_are_not(self):
        pages = "docs"  # Not spelt out below, where the check would take it for a page of this repository.
        files = {
            f"{pages}/a.md": "# It's `one`\n## Two\n## Two\n```sh\n# Three\n[no](link)\n```\n[x](#two-1) [x](#three)",
            "b.md": f"[x]({pages}/a.md#its-one) [x]({pages}) `[no](link)` [x](https://x/y)\n[`x`](a.md)\n[x](..)",
            "c.rs": f"// {pages}/a.md#two\n// {pages}/b.md",
        }
        with tempfile.TemporaryDirectory() as root:
            for name, text in files.items():
                Path(root, name).parent.mkdir(exist_ok=True)
                Path(root, name).write_text(text)
            found = list(dead_links(Path(root)))
        expected = [
            "b.md:2: a.md: no such file",
            "b.md:3: ..: no such file",
            f"c.rs:2: {pages}/b.md: no such file",
            f"{pages}/a.md:8: #three: no such heading",
        ]
        self.assertEqual(found, expected)

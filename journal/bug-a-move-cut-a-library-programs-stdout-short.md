# A move cut a library program's stdout short

Status: partly fixed. Tests: `stdio::a_python_program_that_prints_its_results_stays`, and two `stdio::known_issue_*`, which are expected to fail.

**How it showed.** An independent reading of the defaults. After a move, `program >results` has exited with 0, and the rest of its results go to a node's log. The tests above reproduce it.

**Cause.** Descriptor 1 cannot move, and nothing asked whether the program uses it.

**Fix.** A Python program stays once a step has written to `sys.stdout`, if that is a pipe or a file other than its stderr.

**What remains.** A Rust program, a write by `os.write` or by a child, and a first write that comes after the move. [The design](standard-streams-of-movable-programs.md) says what was weighed for them.

**Cost.** One Python call for each write to stdout. A program that logs its steps to a captured stdout must log to stderr, or be started with `2>&1`, to move.

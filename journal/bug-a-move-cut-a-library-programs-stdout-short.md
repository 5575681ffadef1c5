# A move cut a library program's stdout short

Status: partly fixed. Tests: `stdio::a_python_program_that_prints_its_results_stays`, `so_does_a_rust_program` and `so_does_one_on_tokio`, and `stdio::known_issue_a_result_that_is_printed_only_after_a_move_reaches_the_caller`, which is expected to fail.

**How it showed.** An independent reading of the defaults. After a move, `program >results` has exited with 0, and the rest of its results go to a node's log. The tests above reproduce it.

**Cause.** Descriptor 1 cannot move, and nothing asked whether the program uses it.

**Fix.** A Python program stays once a step has written to `sys.stdout`, if that is a pipe or a file other than its stderr.

**What remains.** A Rust program, a write by `os.write` or by a child, and a first write that comes after the move. [The design](standard-streams-of-movable-programs.md) says what was weighed for them.

**Cost.** One Python call for each write to stdout. A program that logs its steps to a captured stdout must log to stderr, or be started with `2>&1`, to move.

**The second fix.** A Rust program, `os.write` and a child that has been waited for now keep a program from moving too. [The design](standard-streams-of-movable-programs.md#a-second-attempt-at-stdout) says how they are seen, what is still missed, and why a first write after the move cannot be cured.

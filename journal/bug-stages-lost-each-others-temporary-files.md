# Stages lost each other's temporary files

Status: partly fixed

**How it showed.** With `T := $(shell mktemp)`, two lines of a recipe appended to `$(T)`, and the second saw only its own line. The status was 0.

**Cause.** Each stage had a `$TMPDIR` of its own, and all had the same path.

**Options.**

- *Never give a stage its own.* Where `/tmp` is each machine's own, no `sort` or compiler could move any more. And a line that says `rm -r $TMPDIR/*`, as the guide allowed, would meet an unset variable.
- *Copy what is left to the caller at the end.* That does nothing for two lines that run at once, or for a file that the caller has made.
- *Choose for each stage.* Chosen.

**Fix.** The caller's directory is used wherever that costs nothing, which is for every recipe if it is shared. A line that names a temporary file of the caller's, in a directory that is not shared,
is refused by every other node, and so starts and stays on the caller's. That needed no new message: a process whose placement is refused has always started beside its parent.
Each own `$TMPDIR` now has another name. So a path that escapes from one is missing everywhere else, and `run` refuses a line that has such a path, with the reason.

**Open.** The choice goes by the text of the line. A script that keeps a fixed name under `$TMPDIR` from one `run` to the next gets a fresh directory each time, unless the caller has set `TMPDIR` to a shared path.
To close that, no stage could have a directory of its own unless its user asked for one. Expected to fail: `habits::a_script_finds_its_callers_temporary_file_by_a_fixed_name`.

**Test.** In `crates/cli/tests/programs`: `idioms.txt`, `habits::a_line_that_names_the_tmpdir_of_another_stage_is_refused` and `files::a_line_that_names_a_temporary_file_of_its_callers_stays_with_that`.

**Cost.** Such a line does not move.

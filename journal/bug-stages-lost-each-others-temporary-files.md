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

**Fixed names in scripts.** At first the choice went by the line alone, so `sh script` missed the caller's `${TMPDIR:-/tmp}/name` in silence.

- *Give a stage its own directory only if its line asks.* Where `/tmp` is each machine's own, every unknown program would stay on its caller's node. And a script that counts on the documented directory
  would run its `rm -r $TMPDIR/*` on `/` or on `/tmp`. Not built.
- *Serve the directory through FUSE or an overlay,* which would see each lookup. Its files could not keep their inode numbers through a move. Not built.
- *Read the scripts too, and check the choice while the stage runs.* Chosen. The preloaded library logs the names that are tried in the stage's own directory, and the warden lists what is left there.
  The line fails if the caller has such a name, or if a file is left that was not made as `mkstemp` does. A long script that also makes random names, as `libtool` does, is not kept on the caller's node, since that would be every recipe of many builds.

If the caller has set `TMPDIR`, a line or script that says `$TMPDIR` now means that directory. Before, it got its own for a file that did not exist yet, and lost what it wrote.
That made `rm -r $TMPDIR/*`, which the guide had allowed, delete the caller's files. So a text that empties the directory keeps its own, and the caller's files stay even where they were meant.
The check of names also failed `pytest`, for its `pytest-of-USER`. No call tells that from a result, so a short list of such names is exempt.

**Open.** The check misses a failed lookup by a program without the library, since the kernel reports none. It also misses a name that exists only for a while, such as a lock by `mkdir` that two stages each take and remove.
Both need a program whose use of the directory the search of scripts does not find. Such a program makes the same calls as one that counts on a directory of its own, so no choice is right for both.
Links to the caller's files in the own directory, and a watch on the caller's, would each find more such cases. Neither finds a static program's lookup of a name that is made later, and neither was built.
Expected to fail: `habits::so_does_one_that_such_a_script_only_looks_for_without_the_preloaded_library`.

**Test.** In `crates/cli/tests/programs`: `idioms.txt`, `habits::a_fixed_name_that_ends_up_in_a_stages_own_directory_fails_the_line`, `habits::a_line_that_names_the_tmpdir_of_another_stage_is_refused` and `files::a_line_that_names_a_temporary_file_of_its_callers_stays_with_that`.

**Cost.** Such a line does not move. A program that keeps a cache under a fixed name there, in a way that the search does not find, fails until its line asks for the caller's directory.

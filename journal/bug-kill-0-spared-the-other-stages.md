# `kill 0` spared the other stages

Status: partly fixed

**Found by** an independent test of `run`.

**How it showed.** In `{ produce || kill 0; } | { cat >new && mv new table; }` the second stage read a clean end, and replaced the table with a fragment. Under bash it dies too.

**Cause.** Each stage has a process group of its own.

**Fix.** A pipeline in which a `kill` has the argument `0` is one stage, as one with `$$` is.

**Test.** `callers::a_kill_of_the_process_group_ends_every_stage`, which fails without the fix.

**Cost.** Such a pipeline is not spread.

**Open.** A script's or a program's own `kill 0` does not show in the line. Nor does any reach the caller of `run`. To pass the signal on afterwards would race with the end of the stage's output, and was not tried.
Expected to fail: `callers::so_does_one_in_a_script`.

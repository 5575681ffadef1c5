# Another copy of a program kept its files busy

Status: partly fixed.

**Who found it.** An independent test of the moves. With both nodes on one machine, `cp prog; ./prog` failed under moves with "Text file busy".

**Cause.** Nobody can write a file that a process runs, nor run one that is open for writing. An unfinished twin ran and mapped what the original had done a round earlier.

Giving the twin those only in the last stop was not enough, as the test showed. The original also lives on for about 10 ms after the commit, with all that it had.

**Fix.** A twin gets its executable and its writable shared mappings last. If the program runs or may write a shared file, two wardens on one machine also meet, as they do to hand over locks, and the copy that goes on waits for the other to end.

At first every such program waited before it ran again. `scripts/bench-freeze`, whose Python was in a shared path, then saw a heap of 1 GiB stand still for 133 to 171 ms, and 187 at worst, in place of 9 to 11: the kernel frees a program's memory before it lets go of its files.
But nobody in a stage can expect to write the file that its first process runs. If that is all, only the news of the stage's end now waits.

**Test.** `ways::rounds::no_other_copy_of_a_program_keeps_a_file_busy_that_it_has_let_go_of`, which failed in every run without the fix, and with only its first half. `nor_the_file_of_a_first_process_that_has_ended` is beside it.

**Cost.** On one machine, a stage that has a shared file open for writing, or whose later processes run shared files, is held for tens of milliseconds longer, and for over 0.1 s more for each GiB.
No stage that goes to another machine waits.

At first the freeze that `run --verbose` reports ended with the commit, and left that wait out. The stage now reports its arrival once its warden has done waiting.
Test: `ways::rounds::the_wait_for_the_old_copy_is_reported_as_part_of_the_freeze`. `move` reports no freeze, only the time until the commit.

That showed a small shell with one open file frozen for 80 to 195 ms, and `cargo` moved too seldom for `scripts/real-programs`. Samples of the kernel's stacks found the old warden closing the machine's last event on the witness's tracepoint,
which waits for a grace period. The process outside the stage now keeps that event until the old copy has ended (`ways::rounds::the_closing_of_the_witness_is_no_part_of_that_wait`). The shell was then frozen for 17 to 38 ms, in a debug build.
To wait only for the program's own processes would not do, as traced threads outlast their death until the warden has gone.

[docs/performance.md](the-figures-up-to-c7121f03.md#unmodified-programs) has the freezes since: the gap that the heap of 1 GiB sees was 10.0 and 21.9 ms, and 10.2 and 22.3 were reported. A third run failed as it placed its stages, with "already on that node", which was not traced.

## `cargo` still moved too seldom

It moved twice in its 3.5 to 4.8 s, where `scripts/real-programs` wants three times. The wait for the old copy was blamed, but a trace of six moves showed that as 0 to 46 ms of the 190 to 1,170 that a move took.
On the same busy cores `9078b33a` also moved it only twice. Most of a move is its rounds, and `--churn` then rested for as long as the whole move had taken. That rule is from when a program was frozen throughout.

It now rests for as long as the move has stopped the program. In runs in turn, of a debug build on four busy cores, `cargo` moved 2, 2 and 3 times before, and 4, 5 and 5 times after.

## It came again

`nor_the_file_of_a_first_process_that_has_ended` failed with "Text file busy" in one of four runs of the full checks, at `d4dfbd9d`.

**Wrong guesses.** The wait for the old copy ends after a second, but on crowded cores `run` ended at most 0.36 s after the move, in 110 runs. Load alone gave no failure in 73 runs. A twin that is being built has no executable yet, and the test opens the file only in a child.

**Cause.** Whoever reads a process's `environ`, `cmdline` or `status` borrows its memory. If the process ends just then, the reader is left to free that, and only then does the kernel let go of the executable.
`Sandbox::processes` read those files of every process on the machine, in a loop, in many tests at once. With 16 such readers the file was busy after 18 of the 110 runs, for up to 0.6 s, while a reader used 30 to 40 ms of processor time in one `read`.
No node can wait for that, and it is so without one: `ways::rounds::whoever_reads_a_plain_process_in_proc_keeps_its_file_busy_past_its_end`.

**Fix.** A sandbox no longer reads the processes of another. The test also requires that every process which ran the file has ended by the time that `run` returns. Without the wait for the old copy, that failed in 8 of 8 runs.
At first the test then gave the file time to become free. An independent review found that less strict, so it must again be free at once. Rarer readers remain, such as a warden's search for removed files, and no namespace hides a process from them.

**Open.** By reading, an old copy that takes over a second to end, as one of many GiB or on a paused node would, keeps its files busy after the wait for it.
A test that kept the old copy's leash open did not show that.

## The warden was such a reader

`no_other_copy_of_a_program_keeps_a_file_busy_that_it_has_let_go_of` failed once on a busy machine, where its program could not open for writing a file that it had just run.
A faster loop of that kind got "Text file busy" once in 418 moves, for 0.3 ms, which is too short for another copy. With a child of 8 MiB it did twice in 309 moves.

**Cause.** The warden surveys and reads each process's memory in the rounds, while it runs. If a child ends just then, the warden is left to free that memory, and the parent has already heard of the end.

**Fix.** A process after the first is surveyed and read only in stops, if it runs a file that is neither the first's nor in `--same-paths`, or has a file mapped for writing. Each stop reads at most 4 MiB, which are sent while it runs again.
The loop with the larger child then had no error in 303 moves. Side by side on four busy cores, with a child that lived longer, there were 11 errors in 662 moves before, and none in 587 after.

To keep the child traced, so that its parent hears of its end only after the read, was not built: a signal that it ignores would then interrupt its calls.

**Test.** `ways::rounds::a_child_whose_file_may_be_written_is_read_only_while_it_cannot_end`, which failed without the fix.

**Cost.** Such a program has two more brief stops in each round, and one for each 4 MiB of those processes.
A child of 1 GiB was so held for 1.5 to 1.7 s in all, in place of 8 to 12 ms, in three moves each of a debug build. So only 32 MiB of a stage are now read that way.

**Open.** A larger child is still read while it runs. Expected to fail: `ways::rounds::so_is_a_large_one`.
The warden and the node also read the `stat`, `status` and `maps` of running processes, as `ps` does. That takes microseconds, and has not been seen to do this.

## Those short reads did it too

The same test failed once more in the rounds of a move, and with a child that lives for 4 ms a trace of `exit_mmap` caught the warden freeing memory in its reads of `status`, `stat` and `mem`, three times beside three errors in 55 moves.
A program that has such a child is now held for the first look at it and for the searches for rings and removed files, the rest of its inspection waits for the last stop, and a hold asks `exe` and `task`, which borrow nothing, though it still reads a thread that has siblings or is in a timed wait.

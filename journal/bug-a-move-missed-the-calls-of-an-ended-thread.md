# A move missed the calls of a thread that had ended

Status: fixed.

**Who found it.** An independent test of the moves. Threads that each loaded a library and ended left that with a wrong table, in 5 runs of 5. Python that imports in threads crashed.

**Cause.** The witness was asked only about the threads that lived at a stop. What an ended one had done with `mmap`, `mprotect`, `madvise` or `brk` counted as not done,
so the twin lacked read-only pages, flags, or the new break.

**Fix.** If a process's threads are not those of the last stop, anything is possible.

**Test.** `ways::rounds::the_calls_of_a_thread_that_has_ended_are_not_missed`, which failed in 3 runs of 3 without it. Its first version also failed with the fix, as its workers could overlap after a stop.

**Cost.** The last stop reads `smaps` again if a thread has ended since the last round.

With all the fixes of this table, `scripts/bench-freeze` gave these medians in ms, in three runs of each build in turn. That was a release build without LTO, on a quiet AMD EPYC with 32 cores.

| | at `9078b33a` | after |
| --- | --: | --: |
| gzip, frozen | 5.3 to 5.8 | 5.5 to 5.9 |
| 1 GiB, frozen | 8.7 to 11.3 | 9.4 to 10.9 |
| 1 GiB, earlier stops | 6.8 to 7.8 | 7.1 to 8.1 |

## Every shortcut of the last stop

| it skips | now |
| --- | --- |
| Pages that are marked as unwritten | Kept, [with a proof](bug-pages-went-back-to-older-values.md). |
| The scan of files' read-only pages | [Deleted](bug-a-twin-lacked-pages-after-execve.md). |
| The state, the flags of areas and the break, if no call was heard | Kept. A thread that came or went, an `execve`, a lost record and any unknown call make it read them again. |
| The inspection, if no call was heard | Kept for a twin, which reads in the last stop what changes without such a call. An `mprotect` beside a shared mapping that may be written now repeats it too. A move that fell to CRIU in the last stop used the old one, and now makes its own. Both were found by reading. |
| Pieces of `$TMPDIR` with the same digest | Kept, [with a proof](bug-a-move-zeroed-part-of-a-file.md). |
| Large files there that nobody could write | Kept. Any change takes an opening for writing, which is either seen in a stop or reported when it is closed, or a call that is reported. |

## Checks of all these fixes

At `3bc18809`, on four cores of a busy machine, both programs of the seeded comparison made 2,226 moves with the seeds 770100 to 770103 and 770200 to 770203, and no output differed.
A longer run was stopped for lack of time, before it could compare. All 394 cases of `scripts/move-faults` held.

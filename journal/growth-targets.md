# The targets of the growth after c7121f03, beside the results

Unless a row says otherwise, a result is from a debug build on one machine whose cores were overloaded. No speed work has been done.

## No known loss and no known wrong answer

| target | result |
| --- | --- |
| The twelve new reproductions hold | Each held when its fix landed, and eleven were run again together and held. |
| The older reproductions still hold | Only those of the changed areas were run. Two fail by a changed rule: a read-only directory in `$TMPDIR` is kept in `/var/tmp`, and a cordon outlasts a restart. A few could not be set up. |
| Each kind has an oracle that fails at c7121f03 | Files, pids, services, lent connections and Python do. The third copy's fails with that copy turned off. Those of `--tmp` and of the register itself cannot run there. |
| At most two entries of lost data, wrong answers and holes | **Missed.** There were 39. See [the list](../docs/known-issues.md) for those that are left; no hole is. Thirteen rows are now [differences](../docs/differences.md). |
| Ordinary use is not refused | `real-programs` 14 of 14 with 790 moves; `real-sockets` 11 of 11; `real-builds` equal for bzip2 and xz, the others not run. New refusals: a stage of root's with a seccomp sandbox stays, and an undeclared file on another machine can fail a line. |
| An independent test of each kind finds nothing new | **Missed.** They found four silent wrong answers about files, a second PostgreSQL on one directory, a hang in `accept`, a FIFO that spoilt the next run and two losses around the register. Those are fixed, but for the remainders in the list. Nobody has tested those fixes in turn. |
| Stored services open whole | Both formats are imported, with a test. One whose creator had no `TMPDIR` now has that unset. |

Costs that were seen: nginx behind a door served 6,223 requests a second against 6,777, and 667 against 965 with a connection for each request. Both are noisy, and need a quiet machine.

## Overload never passes for a death

| target | result |
| --- | --- |
| The collapse, on one machine | Shown in the simulator only: 255,968 false losses among 480 nodes, and now none. No campaign of real processes shows it yet. |
| No false loss in the design's first two cases | Met: 0 and 0, against 6,620 and 2,200. |
| The third case no worse | **Missed:** 184 against 110. Nodes that all stall for over 4.4 s now lose each other too. |
| Under a `give-up` of 30 s, real work outlasts 12 s | Met by `patience::` for a pipeline, a job, a build and a door. `partitions.toml` failed 1 write of 1,190,401 in one run, which was not traced, and none of 1,135,778 in another, in which 1,537 reports were late. |
| `half-with-faults.toml`: 20 ms and no violation | **Missed, and worse than before.** See the table below. |
| Twice the capacity; one scheduler; reserved CPU; the watchdog's abort | Not begun. |
| At most 5 late or needless errors in 100,000 seeds | **Missed:** 4 of 13,300 by default, and 16 of 8,866 under a long `give-up`. No byte was silently lost, repeated or misrouted. |
| The peak on 32 machines through two faults | Not run. It waits for the campaign on one machine. |
| 10,000 nodes lose a tenth | **Missed:** one node sent 303 probes against a bound of 200, and the run stopped before it counted losses. |
| `crates/mesh` under 4,200 lines; its page under 1,400 words | **Missed:** about 5,330, from 6,383. The page has 1,394. |

Half the peak, with a thirty-second of its nodes killed and another cut off, ran three times in turn with c7121f03 on a quiet machine of 32 cores. The builds were release ones without LTO.
The new code was the rewritten mesh just before its last fix. Nodes were overloaded for 37 to 48% of each run, and all six broke promises. No history was kept, so nothing is traced.

| | c7121f03 | the two verdicts |
| --- | --- | --- |
| Errors without a cause | 2, 0, 0 | **13, 71, 31** |
| Late errors | 25, 37, 59 | 107, 37, 59 |
| The latest error, s | 5.9, 6.4, 6.7 | 6.4, **71.4, 66.3** |
| Failed writes, of about 3 million | 8,126, 7,974, 8,025 | 7,866, 7,304, 7,819 |
| p99 of untouched writes that meet a move, s | 13.0, 9.3, 9.3 | 10.8, 8.2, 10.0 |

So the gain in the simulator does not carry over to nodes that are short of CPU. The simulated collapse is one of queues. A guess is that the deleted excuses for starvation are missed until the heartbeats have a reserved share.

## The number at the peak

No work has begun, and the target is 5 ms. In the same comparison the peak was cut to 10 s, with a limit of 125 s for a run. c7121f03 gave 15.3 and 14.0 s, and once met the limit. The new code met it all three times,
so it has no figure, and whether it is slower or stuck is unknown.

## Real pipelines at bash's speed; operation; copies and sockets

Not begun.

## The house

| target | result |
| --- | --- |
| Services, jobs, the stage's six parts and the faults are moved | Done. |
| No more than 134,000 lines | **Missed so far:** about 137,000. |
| The README under 1,500 words, with the full list elsewhere | Met. |
| `scripts/test` passes five times of five, in 15 minutes | Not tried. At c7121f03 eleven tests failed on a kernel without `CONFIG_AF_UNIX_OOB`, which is mended. |
| The manual, the figures and the last audit | Not begun. |

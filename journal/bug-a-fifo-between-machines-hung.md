# A FIFO between two machines hung

Status: fixed

**Found by** an independent test on nodes that each had their own mount of a shared directory.

**How it showed.** `driftline run 'tee copy <rows | paste - copy'`, where `copy` came from `mkfifo`, waited for ever. `status` was healthy, and no stream was blocked.

**Cause.** NFS shares a FIFO's name, and each kernel has its own pipe behind that. Each stage waited in `open` for a partner on its own machine.

## Options

| | |
| --- | --- |
| Join the two by a stream | `--read-fifo` does that, but must know the path and the direction before the start, and the caller's own processes would not be joined. |
| Fail when two stages wait at opposite ends | It is certain and needs no timer. But it sees only one command, so two recipes, a job, or a stage and its caller would still hang. |
| **Keep together what shows a FIFO, and fail a long wait elsewhere** | It covers those. It needs a time, since nothing shows whether a partner will come. |

A stage that names a FIFO, or whose line makes one, is refused by any node that has [another mount than its caller's](bug-a-stage-got-another-machines-files.md) there, and so starts beside its caller. Under `up` all nodes have the caller's mounts, and nothing changes.
On any other node the warden looks twice a second for a thread that sleeps in the opening of a shared FIFO. After 4 s it kills the program, and `run` kills the other stages and gives the reason.

**Tests.** `machines::stages_that_show_a_fifo_meet_there`, for stages, the caller and recipes, and `machines::those_that_hide_it_fail_with_the_reason`, for a line and a job.

**Limits.** A stage that hides its FIFO, and whose own other process takes over 4 s to open it, fails needlessly. One that hides it and opens it for both reading and writing never waits, and so is not noticed.

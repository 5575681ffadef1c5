# Stdio's ring

## The problem

Text tools write through stdio, 4 KiB at a time, and each `write` waits for a round trip. `scripts/bench-run text` showed 8 to 16 times bash's time on
loopback, and about 20 with 200 µs added. An earlier cure, which joined blocks inside the process, lost output when the process was killed, and was removed.
So the oracle came first this time (`crates/cli/tests/programs/ring.rs`), and passed on strict writes before any of the ring was written.

## The options

A prototype on `c7121f03` compared these. They are ratios of median times to bash's, with six nodes on seven cores of a busy machine.

| | grep | base64 | grep, 180 µs added | exact |
| --- | --: | --: | --: | --- |
| Strict writes | 8.2 | 8.2 | 19.2 | yes |
| An ioctl for each block, answered at once | 4.1 | 4.3 | 3.5 | in 24 walks |
| `setvbuf` with 256 KiB | 1.39 | 1.34 | 1.56 | no: 6 of 6 walks differ |
| `--buffered-writes` | 1.14 | 1.11 | 1.20 | unsaved |
| A ring | 1.32 | 1.17 | 1.96 | yes |
| A ring, and a window of 4 MiB | 1.08 | 1.04 | 1.04 | yes |

Waiting 500 µs for larger batches gained nothing there, so the ring has no timer.

## What the prototype left open

**Raw exits, closes and kills.** No library sees these, so the node now hears of every close, by `FUSE_FLUSH`, and answers once the ring's earlier blocks are saved.
Kernels before 6.16 take the file's lock there, which a write holds while it waits for its reader, so any child's exit could hang. That was read and not run; the node asks
for flushes only from 6.18 on, where the tests ran. On older kernels a pipe between stages still has a ring, since only the crash of a node could show the difference there. The
caller's file has none, since `./crashes; wc -c <out` would. The price is a round trip to the local node for each close of stdout: 10,000 turns of `echo >/dev/null`
in bash went from 0.58 s to 0.89 s (0.13 s without Driftline; four busy cores, in separate runs).
Options that were dropped, by reasoning: an opening of its own for the ring's owner would stop sharing `O_NONBLOCK` and `flock` with its duplicates; a hidden descriptor would keep the stream open
after `close(1)`; the seccomp filter cannot report an exit, since a handler could interrupt that.

**Credit.** The prototype took "under half the window is unread" for room, but an inbox that is full or short of memory declines writes all the same. A close, which no signal ends, would then have waited for the reader.
So `Request::Reserve` is a true reservation. The inbox keeps room for one window of one writer's bytes, and the writer's node counts what it has promised. Both come only out of a quarter
of what the user has free. A standing grant needs a message only when the window changes; a grant for each batch would have cost a further round trip. Shared inboxes grant nothing, so FIFOs and a job's stored output stay strict.

**Sandboxes.** The warden's filter reports each entry into one, and the warden sets a word in the library's data. From then on the library makes no call of its own; a flush
spins until the ring's head shows the blocks saved. The library's first call is a `close` that asks the warden, which any inherited sandbox has let the loader make. That replaced the prototype's reading of `/proc`,
which a strict sandbox would have killed the program for. Two windows remain, by reasoning. A filter installed for all threads can catch one that has just passed its check. And a stage whose filter a container's manager has
displaced hears of no sandbox, so one that forbids `close` kills the program at its fifth block.

**The caller's file.** Any write of the same stage waits until the ring's blocks are in the file. Another stage's stderr does not, so with `>out 2>&1` a pipeline's last stage stays strict. To cure that, `run` would have to
hold such a write until the last stage had emptied its ring. A full disk is told late, so a line that ends with 0 after refused blocks ends with 125.

**Other glibcs.** The sentinel depends on how glibc walks its streams, so only 2.31 to 2.41 are patched. The prototype passed on 2.31, 2.34, 2.36, 2.39 and 2.41; the finished code has run on 2.36 only.

## What the oracle catches

`scripts/stdio-planted` has five bugs. The first run missed one: with the library's look at descriptor 1 taken out, the walks still passed, since a close by the ring's owner ends the ring.
The walks now also replace stdout from another thread, and all five are caught.

## The gain

`scripts/bench-run text --megabytes 40 --delay 0`: six nodes and the pipeline on four cores of a busy machine, three rounds, as median times over bash's. The two builds ran at different times, and the second had debug assertions.
It also has the window that grows, whose own gain was not measured apart.

| | grep | sed | base64 | seq | grep, to a file | awk, to a file |
| --- | --: | --: | --: | --: | --: | --: |
| Strict | 14.9 | 10.7 | 11.5 | 15.2 | 25.3 | 28.7 |
| The ring | 1.93 | 1.45 | 1.25 | 1.23 | 1.52 | 1.81 |

With 100 MB of other text, while the machine's load was about 180, the ratios were 1.8 to 2.8. The nodes then had about 32% of all samples and the tools 12%, and `memmove` was the nodes' largest function by far, with a fifth of theirs.

A release build, on 40 MB of new text at a load of about 100, had geometric means of 1.77 on loopback and 2.16 with 200 µs added. So the target of 1.2 is not shown; no quiet machine has timed it.
`scripts/stdio-walks` was stopped for want of time after 1,250 walks, 1,000 kills, 50 walks with moves by CRIU and 108 with moves by twins. None had differed from bash.

## An independent test

**It found a hang.** Ten pipelines whose readers slept for 15 s, and six plain ones, ran as an ordinary user on three nodes with a `quota-memory` of 16 MiB. In five runs of nine, one to three pipelines had not ended when they were stopped, at 45 or 70 s. `c7121f03` passed its one run.
The writer sat in `write` with its stream empty. A grown window depends on the node's spare memory, so a stream could become `Ample` or `Writable` because *other* streams drained. A waiter is woken only when a change of its own reference
makes a condition true, and by the next receipt it was true already. Now an outbox that empties wakes its writer too, and twelve runs of twelve passed. `windows::a_wait_for_room_ends_though_the_room_came_when_another_stream_drained` fails without that.
Until the outbox is empty such a writer may still wake late. In one run before the fix, two pipelines printed the right sum and still had not ended after 70 s. Their state was not captured, so that this had the same cause is not shown.

**No byte was lost, repeated or reordered** in these, on Linux 6.18 with glibc 2.36 and a debug build:
- 36 lines against bash: text tools, `cout`, `>>`, `2>&1`, `xargs -P`, `head`, `freopen`, `dup2`, `exec`, `_exit`, `abort` and kills. Five differed. An inherited file on descriptor 3 is closed, `ftell` fails as on a pipe, a `ulimit -f` inside the line does not bound the caller's file,
  169 KB fit before a `head` that leaves (0, not 141), and one line races under bash too.
- A full tmpfs gave bash's status in seven lines of eight. The eighth ignores the error, and ended with 125, as documented.
- Signals to `run` left a prefix. Ctrl-Z, two commands on one file, a job, recipes, and drains of every node gave the whole output.
- A kill of the writer's, reader's or caller's node, or a pause of either of the first two, gave a prefix and 125 within 4.4 s. After the loss of the writer's node, all that was flushed had arrived. With the caller's node paused, `run` still waited after 25 s, as in `c7121f03`.
- With `--churn 20` on crowded cores, five lines of six matched with moves by CRIU. The sixth, and all six with twins, were stopped unfinished at 25 s. Four smaller lines with twins matched, in 10 to 25 s against `c7121f03`'s 12 to 35 s. So the ring gains little at that rate of moves.

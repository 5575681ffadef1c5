# Strict writes by the ring

**Problem.** Perl, Python, `zcat` and a shell's loop call `write` themselves, so [stdio's ring](stdios-ring.md) did nothing for them. Each write slept in FUSE for a round trip, 140 to 190 µs.
In everyday pipelines those writes were nearly the whole gap to bash: 12,200 of them in `perl -pe` on 100 MB, against 36 ms for its start and end.

A trace showed what the round trip does not explain: the FUSE request, four reads that find nothing, two reads of `/proc` to learn that the write is whole, and above all the writer's wake-up.
On these virtual machines a wake-up of an idle core costs the waker 24 µs, and the sleeper runs about 60 µs later.

## The options

| option | outcome |
| --- | --- |
| Let Perl's and Python's full buffers go unawaited, as stdio's do | Not built. They call `write`, which must return saved. |
| A larger `st_blksize`, so that Python writes more at a time | Not built. It changes where a program's bytes fall among other writers', and what a kill loses. |
| A ring of its own for writes | Not built. The existing one already has the reservation, the order against real writes, and the moves. |
| **A write is a commit to the ring and then a barrier** | Chosen. It is what `fwrite` and `fflush` already were. |

That alone would only exchange one FUSE request for another. So a daemon that is awake anyway looks at its rings between its polls (`node/host/lookouts.rs`), and says so in their heads. The writer then yields in a loop until the head shows
the receipt. Either side may go to sleep at any time, and the barrier's `ioctl` then does what the write did. Stdio's blocks need no bell either while the daemon is awake.

**Where it is not used.** The caller's file can take part of a write, and only a real write can return that count. A process that works for more than 0.4 ms between its writes gets no ring, since it would gain a few percent and each move would first have to remove the ring.
Go and static programs make their own system calls.

**Credit.** A block is at least 2 KiB, so a sixteenth of the room covered each write's overhead in the stream. Writes of 16 bytes would have overrun the reservation, and waited for their reader where no signal ends the wait. So the credit is now replaced at each renewal, and may fall.

**What differed from a real write** in the first version, by reasoning. A bad address killed the program, where the kernel would say `EFAULT`. If another thread replaced stdout during the wait, the writer watched the head alone; if a move removed the ring just then too, that write returned before it was saved. [Both are fixed](#an-independent-test).

## Measured

`scripts/bench-run --delay 0`, on a quiet EPYC VM with 32 cores, release builds without LTO, the median of three rounds in turn with `f63de307`. The new build also has [the trimmed start](the-cost-of-a-start.md#on-a-quiet-machine), and had the first rule below for staying awake.

| time over bash's | top | gzip | zcat | words | sort> | perl | python | xargs | geometric mean |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| before | 0.75 | 1.27 | 2.60 | 0.91 | 1.01 | 4.30 | 6.12 | 1.96 | 1.82 |
| after | 0.81 | 0.99 | 1.62 | 0.97 | 1.16 | 2.50 | 3.45 | 1.96 | 1.49 |

| | before | after |
| --- | --: | --: |
| a write of 4 KiB, µs, with the line's start | 190 | 116 |
| an `echo`, µs | 172 | 122 |
| a write of 1 MiB, ms | 1.54 | 1.68 |
| processor time of `perl`'s line, s (bash: 0.89) | 8.05 | 5.81 |

Writes of 1 MiB do not fit the ring, and bash's own took 1.31 ms. **The targets of 1.1 and 50 µs are missed.** To come within 1.1, Perl's write of 8 KiB would have to take 6 µs, which is less than one `sendmsg`.

## What is left in a write of 4 KiB

From a trace on that machine, which itself added about 45 µs:

| step | µs |
| --- | --: |
| The writer's node, from the commit to `sendmsg` | 22 |
| To the reader's node, which was busy with the write before: it sends a second receipt once the stage has read, and wakes the pipe's thread | 60 |
| The reader's node, to `sendmsg` | 30 |
| Back, and to the ring's head | 30 |

A program that works between its writes hides most of the second row. The daemons' profile is flat. Feeding stdin in batches would shorten that row for writers that do nothing else, and was not built.

In a write of 1 MiB, 350 µs went on reading it from FUSE, up to 400 on waiting for the reader's node to allow more than the first 148 KB, and 650 on sealing and sending the rest. That node's loop spent 90 to 190 µs on copying each 256 KiB for stdin, and answered late for that.

## An older bug that the oracle found

Writes of under about 22 bytes fill a stream's window by their overhead while less than 64 KiB is unread, and the core then still calls the stream `Unfilled`. So with a stalled reader such a write gets neither `EAGAIN` nor `EINTR`, and an
interrupted one is begun again and again. `f63de307` does the same. The first test of it wrote 16 bytes at a time and passed, since its opening write had grown the window just enough for 64 KiB of those.

`Unfilled` is to say that a write does not wait for its reader, and it judged that by another measure than the one which holds the write back.

| option | outcome |
| --- | --- |
| Count the overhead towards the 64 KiB | Not built. A thousand unread writes of one byte would then bring `EAGAIN` during any move of the reader. |
| A full window is never `Unfilled` | Built, and taken back in `ed334211`. A write then failed after 4,034 bytes, where a pipe has room. `interrupted_writes::a_write_for_which_a_pipe_would_have_room_never_fails` showed that. |
| Every window holds 64 KiB of data | Not built. A service's queue of tiny messages would become 16 times as long. |
| **A window that has been asked about `Unfilled` does** | Chosen. It takes spare memory, as a window that grows does: 4 MiB on each of two nodes, for writes of one byte. |

The wrong guess was that the answer was at fault. It was the stream, which held less than a pipe. **Still open:** a node with nothing to spare, and a FIFO, whose inbox ends at 1 MiB with all its writers' overhead.
The test is `ring::tiny_writes_are_refused_or_interrupted_once_the_stream_is_full`.

An independent test wrote 1, 2, 3, 5 and 20 bytes at a time, with `O_NONBLOCK` and with a timer, also under `--churn 10`. The first refusal came within a page of 64 KiB, or at 76 KiB for 20 bytes, and all bytes were right.
Six writers of one byte on two nodes with a `quota-memory` of 16 MiB were all refused, and twelve moves with full windows took 0.2 to 0.7 s. Killed or paused nodes, and FIFOs, were not tried.

## Staying awake

The first rule gave up only after a yield of 100 µs. With 16 streams on four crowded cores that took 1.4 times as long as FUSE, and 1.2 times beside four busy loops: writers yielded to each other.
Now any yield that lets another task run counts, as does a node that goes to sleep, and the respite doubles with each failure. The credit is renewed once for each sixteenth of the room, where it was after each write.
The one comparison since, on a machine too crowded to prove anything, gave 4.0 to 6.6 s for those 16 streams against FUSE's 4.9 to 8.7. Neither change has been timed on a quiet machine, and no gain has been shown with 200 µs added.

## An independent test

**A bad address** did kill the program, with status 139 where bash's printed `EFAULT`. Ordinary programs can meet that: a mapped file that has shrunk, or a page that a collector protects.
The kernel now makes the copy (`process_vm_readv`), and whatever it cannot read is left to a real write.

**A replaced stdout.** The barrier needs descriptor 1, and the head alone was no substitute. By reading it had two more holes, with no move: a descriptor that is put back during the wait, and a stream that breaks while it is away.

| option | outcome |
| --- | --- |
| A private copy of the descriptor for each write | Not built. The program could see it, and its close is a round trip. |
| A move waits until the ring is saved | Not built. A frozen stage makes no calls, and a paused reader would hold the move up. |
| The writer asks its supervisor once the ring is gone | Not built. It needs a new message, for a rare case. |
| **Nobody can replace it** | Chosen. Only a process that has never had a second thread writes by the ring, and it blocks signals until the write is saved. A real write that has been sent delays handlers in the same way. |

So Node, and Python with threads, make real writes as before. The new cases (`bad_addresses`, `saved signalled`, `has_ring_beside_a_thread`) each fail on the first version.
The test that replaced stdout after a sleep of 1 ms could fail by chance, and `saved signalled` has taken its place.

**What held.** Perl, Python, Node and a shell's loop printed what they do under bash, with and without `--churn 40`: with timers, a non-blocking stdout, and a reader that exits early.
No write returned while the reader's node was paused, and each that had returned was delivered after the writer's node was killed. With a user's quota of memory used up, a write of 96 bytes
to a stalled reader got no `EINTR` in 22 s, with or without this change.

**Speed,** in seconds, on four cores of a machine whose load was over 100, with optimized builds run in turn. Each is the median of five, with the range. The old build is from `d10bd763` or shortly before.

| writes of 4 KiB | old build | new, to descriptor 5 (FUSE) | new, by the ring |
| --- | --: | --: | --: |
| 16 streams of 600 | 8.9 (3.3 to 12.7) | 7.4 (3.1 to 11.3) | 4.8 (2.7 to 7.1) |
| the same, beside four busy loops | 2.2 (1.6 to 3.0) | 2.1 (1.9 to 3.0) | 2.2 (1.9 to 2.5) |
| one stream of 3,000 | 0.78 (0.62 to 0.81) | 0.62 (0.52 to 1.15) | 0.68 (0.46 to 1.06) |

That shows no loss, and is too noisy to show a gain. Before the fixes, the second row's median of eight was 2.9 against 2.4, and one of three earlier runs took 18 s against 4, for no reason that was found.
The fixes add six system calls to each write, and the figure of 1.49 was taken without them.

**The suite.** 777 of the 778 tests of `programs` passed, and the three new plants were caught. `interrupts::a_long_write_that_such_a_pause_has_interrupted_is_saved_once` failed at a load of about 250: its stage was lost.
It uses no ring, and its two paused nodes had probably given each other up, but that was not proved. The suites `clients` and `end_to_end` were not run.

## A second reading

It followed each way from a commit to the write's return: a move, a broken stream, a lost node, a fork, an `exec` and a kill at each step.

- **A write by the ring passed over other libraries.** One that wraps `write`, as a logger or a sanitizer does, saw the first few dozen calls and no more. Now no write goes by the ring unless the next `write` and `writev` are glibc's own.
- **A doubt counted as a receipt.** The barrier returns at once if descriptor 1 does not look like a stream, which is right for stdio's blocks, since the close has waited for them. No way was found for a write to meet that,
  but its wait now ends only on the node's word, which also spares a `statx`.
- **Of the six added system calls, two are gone** for all but `writev`, whose list alone can be at a bad address. The two changes of the signal mask stay. So does `getpid`: a kept pid could be that of a child of `vfork`, and so lead to another program's memory.
- **Left as it is.** If a writer loses its core between its look at the limit and its commit, while another process fills the stream, that one write waits for the reader with its signals blocked. No byte is lost.

**The oracle was weak here.** A walk starts a thread after about nine steps, and then makes real writes. `and_walks_without_threads_whose_writes_all_may_go_by_a_ring` runs them with none, under moves.
Another program made writes of 1 byte to 1.5 MB under a timer of 3 ms, with `fork`, `vfork`, `exec` and kills. With `--churn 10`, its output equalled bash's for 24 seeds of 24, in 167 moves of the writer.

**Three tests depended on speed, by reading.** One read `/proc` between its writes, which a slow machine would have made too far apart for a ring. One had a handler write every 5 ms, which never ends if a write takes longer.
One took for granted that the writer had a node to itself.

## Timed with the fixes

A quiet EPYC VM with 32 cores, release builds without LTO, three runs in turn with `016e3fdf`. Each ran `scripts/bench-run --megabytes 50 --rounds 1`, whose lines are so short that one can vary twofold.
The host was busy in four of the six runs. These are times over bash's, for each run.

| | before | after |
| --- | --- | --- |
| Everyday pipelines, geometric mean | 2.02, 1.92, 2.10 | 1.77, 1.72, 2.00 |
| of those, `python` | 5.33, 6.09, 6.48 | 3.63, 2.49, 4.44 |
| of those, `perl` | 4.46, 3.61, 3.97 | 3.78, 3.18, 5.24 |
| The same mean, with 200 µs added | 3.31, 3.19, 3.22 | 3.23, 3.27, 3.18 |
| Writes of 4 KiB | 85, 89, 60 | 54, 55, 55 |
| The same, with 200 µs added | 228, 229, 253 | 255, 255, 318 |
| Text tools, geometric mean | 0.98, 1.11, 1.06 | 1.18, 1.34, 1.18 |
| The same, with 200 µs added | 1.55, 1.33, 1.35 | 1.75, 1.49, 1.60 |

So the gain is about 12% on loopback, where the first version had shown 18%, and **there is none with a real round trip.** The targets are still missed.

**Text tools were slower in all six pairs.** The suspect is the credit, which stdio's blocks had renewed after each batch and now only for each sixteenth of the room. They renew it after each batch again, and whether that cures it has not been measured.

All nine bugs of `scripts/stdio-planted` are caught. On the final code 50 walks, 5 kills and 19 walks with moves equalled bash's. One earlier batch of five failed at a load of 400, when a line ran past its 120 s; the same seeds passed later.

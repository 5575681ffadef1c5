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

**What differs from a real write,** by reasoning. A bad address kills the program, where the kernel would say `EFAULT`. If another thread replaces stdout during the wait, the writer watches the head alone; if a move removes the ring just then too, that write returns before it is saved.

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
interrupted one is begun again and again. `f63de307` does the same. Expected to fail: `ring::tiny_nonblocking_writes_are_refused_once_the_stream_is_full`.
Its first form wrote 16 bytes at a time and passed, since its opening write had grown the window just enough for 64 KiB of those.

## Staying awake

The first rule gave up only after a yield of 100 µs. With 16 streams on four crowded cores that took 1.4 times as long as FUSE, and 1.2 times beside four busy loops: writers yielded to each other.
Now any yield that lets another task run counts, as does a node that goes to sleep, and the respite doubles with each failure. The credit is renewed once for each sixteenth of the room, where it was after each write.
The one comparison since, on a machine too crowded to prove anything, gave 4.0 to 6.6 s for those 16 streams against FUSE's 4.9 to 8.7. Neither change has been timed on a quiet machine, and no gain has been shown with 200 µs added.

# Fifty more jobs, and the rest of the real machines

Date: 2027-01-05. Commits: `a7f8fa1`; entry in `7cc4deb`. Numbers: `scripts/real-programs --more`.

Every job so far was one that we had chosen and mended for. `scripts/real-programs --more` runs 51 others as an ordinary user, with strict writes and `--churn 3`:
compilers, linkers, build systems, interpreters, archivers and tools for text, images and genomes. At first one gave a wrong answer and four never moved.

## GNU parallel lost bytes, and exited 0

`parallel --pipe` dropped the last 10 to 40 KB of some blocks. We suspected its unlinked temporary files. But plain `SIGSTOP` and `SIGCONT` do the same to it: a stop cuts a long
write to a pipe short, and one of its helpers never looks at the count. We had mended that for a stage's own streams, and not for the pipes inside it.

- **Enlarge the pipe, and write the rest for it.** Bounded by the size of a pipe, and no help for a socket or a read. Not built.
- **Trace the thread when the program goes on, and have it do the rest.** Built (`warden/short_calls.rs`). It has no bound, so it also replaced the earlier way, in which the node
  held up to 192 MiB of the rest of a write.

Tests then showed two more of the kind. CRIU ends a `poll` or a sleep with `EINTR`, which Ctrl-Z does not. And a `connect` that is started again on a restored socket can fail with
`EISCONN`. The same tracing sees to both. `epoll_wait` and `sigtimedwait` still return `EINTR`, as after Ctrl-Z.

## What did not move

| job | cause | now |
| --- | --- | --- |
| Erlang | A mapped `memfd`, which only root can open | The warden lends it to CRIU. |
| Python's `Manager` | A Unix socket with a name | Moves if the name is in `TMPDIR`, and no caller is waiting. |
| git, at times | A read-only file that is open for writing | CRIU changes the mode for a moment, as its owner. |
| valgrind | Descriptors at the very limit, and then no vDSO | The first is mended. It stays, and is told why. |
| `go build` | It would see the device number of `TMPDIR` change ([file-identity.md](file-identity.md)) | It stays, and is told to use a shared `TMPDIR`, with which it moves. |

So 49 of the 51 now match bash and move at least three times. R, Miller and the sanitizers first ended after two moves, and were made longer. The set has nothing that we knew
cannot move, such as `fakeroot` or `tail -f`.

## On real machines

Four virtual machines of four cores with no common file system, whose network carried 65 to 90 MB/s. `xz -9` matched bash after 21 moves. So did plain `sort` of 1 GB, after 43 moves of
up to 14 s, in 611 s against 36: it writes its result 8 KiB at a time, each a round trip of 2 ms, while it or its reader is frozen most of the time.

A program with 2 GiB was moved between two of three others, and two seconds into the move one machine was cut off and lost its power.

| cut | what had crossed | outcome |
| --- | --- | --- |
| The target's | 130 MB | The move was refused. The program went on, printed each of its 450 lines once, and found its memory whole. |
| The source's | 180 MB | `run` said that it was lost and exited with 125. No copy ever appeared on the target. |

On the day's last build both cuts had the same outcomes, the loss being reported 4.4 s after the cut. The other jobs of `scripts/real-programs` matched bash again, a JVM now
without flags. ffmpeg first ended after two moves, and was made longer.

On one such machine, `cksum` was frozen for a median of 17 ms, and for 47 ms beside 478,000 TCP sockets. A refusal for size stopped a program for 8 to 10 ms, once for 20.

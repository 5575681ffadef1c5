# The check of 0.2.0

What clients sent and got back under load and faults, held against each of the 154 promises of [the checklist](../docs/checklist.md), at commit e68bc4daa.

## Method

An independent tester, a model that wrote none of the code, ran development builds as separate processes on one machine, each cluster in namespaces of its own.
The checklist had 85 promises. The tester added the 38 more of [the check before](the-last-check-of-the-record.md), in the words of today's documents, and 31 for what 0.2.0 adds.
There were two passes: 16 minutes before the last changes, and 18 on the final code. No seed had been used before.

- A *plot* is one round of `scripts/audit`, and the *soak* is `scripts/job-soak`. Their checkers are the project's own.
- The *outside recorder* and the *swarm* share no code with the project's checkers. They ran unchanged, at the default `give-up`. They predate the two verdicts, so they take no status in place of an error.
- The *probes* are directed cases for the new promises, on five nodes and three members. Neither they nor the outside recorders are in this repository.

| probe of | what it does |
| --- | --- |
| verdicts | With `give-up` at 15 s, the writer's node is cut off, paused, or cut off one way for 11 s, and then switched off. A busy stream, an idle one and a `run` cross each fault. |
| the ring | A C program prints numbered lines, and notes in a file each `fflush` or `write` that has returned. It is moved twice a second, or kills itself, or its node is switched off, killed or cut off. The reader must have a prefix with all that was noted. |
| allocations | Three stages churn under `--nodes` while one of those is drained, and `ps` is sampled. One program spins under `--cores`, and one passes `--memory`. |
| deadlines | Two stages that cannot move note when SIGTERM comes, and one ignores it. A third can move, and the drained node is switched off. A `drain` is interrupted, and another called off. |
| updates | Three clients ask a service all through a bad update, a good one, and one in which a node with a copy and a worker is switched off. |
| `--kill-on-loss` | The last of three stages would rename its file at the end of its input. The first one's node is switched off, killed or cut off. |
| sockets | Numbered echoes and a half-close, under a move a second, a short pause and a bystander's death: IPv4, IPv6, Unix streams and packets, `$TMPDIR`, and a declared path. |
| datagrams | Under the same moves and faults, a TCP connection to itself with bytes unread, and numbered datagrams to a Unix server and by UDP. |
| restarts | A removed service's node and a member come back on old disks, cordoned nodes restart, and a node starts with another `give-up`. |

*Held* means only that the named runs on the final code check the promise, or a part of it, and found no break. Most promises from 124 on rest on one to four cases.
*Broken by a known issue* means that no run on the final code broke it, but [a listed issue](../docs/known-issues.md) does; that mapping is the tester's reading.
*Not checked* means not by this check, which had no time for the 150 scripts of the one before. The checklist names the project's tests for some of them.

## Totals

| verdict | promises |
| --- | --: |
| held | 69 |
| not checked | 40 |
| **broken** by a known issue | 36 |
| **broken** in a run | 9 |

## The final code

The programs were built at e68bc4daa. Two runs went on at once, each on eight cores, beside other work on the machine's other cores. The load was 15 to 120.
**No byte was repeated, changed or misrouted. In one plot, jobs' saved output could not be read, and sound jobs failed.**

| run | result |
| --- | --- |
| outside recorder, seed 6402 | **Failed,** on times alone: 9 moves took up to 17.7 s, and one read 7.1 s. Daemons waited for a core in 607 half seconds, and the whole machine stalled 11 times. Neither was traced. 9 faults, 12,381 writes saved, 301 moves, 201 streams read to their end, 506 connections, 23 pipelines. The latest of 13 owed errors came after 4.26 s. |
| swarm, seed 6405 | Held: 6 faults, 150 streams, 8,216 writes, 9,112 passes, 1,563 connections. |
| soak, seed 6404 | Held: 8 faults, 147 whole jobs, and 3 that failed under a fault. |
| `bench workloads/storm.toml`, seed 6407 | Held, for bytes: 2.6 million writes and 93,000 moves. It had 8 of the 12 cores that it asks for, and writes waited for up to 49 s. |
| probe of verdicts | 4 of 4 held. The status came after 4.0 to 4.2 s, `run`'s warning after 4.3 to 4.7 s, and the loss after 14.7 s. |
| probe of the ring | 12 of 12 held, with 38 moves. Losses were told within 4.2 s. |
| probes of allocations, deadlines, updates, `--kill-on-loss` and restarts | 4, 5, 3, 4 and 2 cases, which all held. No request failed in an update. |
| probe of sockets | 5 held, with 27 moves. **One failed:** the socket in `$TMPDIR`, as [in the first pass](#what-it-found). |
| probe of datagrams | 3 held, with 22 moves, and no datagram was missing. The Unix client was first refused its moves, as documented, since its server was in another network; it held under `driftline up`. |

**The plot that failed** was the first round of `scripts/audit --seed 6412 --plots jobs-keeper-dies jobs-stage-out jobs-keeper-out-without-arbiter`, with 13 findings at a load of 21.
Two members were killed, and a keeper's node heard nobody for 6.5 s. A second after the healing a new generation served, and the nodes entered its roster anew. Yet three of nine jobs stayed "out of reach" until the round ended, over four minutes later.
`attach` gave 125 for two, with 840,895 of 1,115,087 and 0 of 228,894 saved bytes read. Their processes were still there, so the bytes may have been too. The tester stopped that run in its second round. [The cause](the-long-checks-of-0.2.0.md#jobs-that-stayed-out-of-reach) was found afterwards: both members had lost their disks, so the register was closed until an administrator would open it.

**A third fault of the audit** showed: after the change to limit B, `drain-bystander` ended with a traceback, since a drain's moves named no actor. The tester mended that, and the kept round was judged again. Its two fellow plots were then run with another seed.

**`firewall` failed too,** at a load of 50: a client of `serve` got all its bytes, but waited 5.8 s during a cut with a way round. That was not traced.
Rounds that were still running when the time was up were stopped, and are not counted. The storm's 200 nodes crowded the machine, and the loads of 84 to 120 came beside or just after it.

The table names at most the first 12 findings of a round.

| plot | seed | counts |
| --- | --: | --- |
| upgrade-sockets | 6403 | 779 connections, 0 failed, 572 MB, 212 restores; load 20; 0 findings |
| upgrade-struck-sockets | 6406 | 582 connections, 196 failed, 430 MB, 168 restores; load 52; 0 findings |
| drain-bystander | 6410 | 11759 writes, 6262 by Rust, 557 accepts, 148 moves, 19 stage moves, 63 visits, 1 drained, 4 deaths; load 29; 0 findings |
| sockets-anchor-out | 6411 | 200 connections, 4 failed, 137 MB, 57 restores; load 22; 0 findings |
| sockets-leader-dies | 6411 | 224 connections, 0 failed, 179 MB, 51 restores; load 20; 0 findings |
| sockets-door-dies | 6411 | 190 connections, 235 failed, 142 MB, 56 restores; load 18; 0 findings, 1 within limit A |
| jobs-keeper-out-without-arbiter | 6412 | 7 whole jobs, 2 failed jobs, 0 failed starts, 12 MB, 24 stage moves, 28 keeper moves; load 21; 13 findings: **3 wrong-status, 3 not-repaired, 2 lost, 2 needless-error, 2 left-over** |
| zone | 6413 | 5375 writes, 1927 by Rust, 367 accepts, 64 moves, 20 stage moves, 36 visits, 0 drained, 12 deaths; load 120; 0 findings, 2 within limit F |
| crash | 6413 | 7076 writes, 2921 by Rust, 430 accepts, 91 moves, 30 stage moves, 37 visits, 0 drained, 9 deaths; load 103; 0 findings |
| arbiter | 6413 | 13967 writes, 6940 by Rust, 505 accepts, 189 moves, 57 stage moves, 77 visits, 0 drained, 0 deaths; load 84; 0 findings |
| drain-then-crash | 6414 | 8968 writes, 3802 by Rust, 475 accepts, 108 moves, 35 stage moves, 62 visits, 2 drained, 11 deaths; load 95; 0 findings |
| rolling-restart | 6414 | 14167 writes, 6084 by Rust, 671 accepts, 125 moves, 52 stage moves, 72 visits, 3 drained, 0 deaths; load 61; 0 findings |
| wrong-mtu | 6415 | 8236 writes, 1648 by Rust, 440 accepts, 119 moves, 19 stage moves, 49 visits, 0 drained, 0 deaths; load 43; 0 findings |
| loss | 6415 | 10917 writes, 3450 by Rust, 543 accepts, 161 moves, 48 stage moves, 60 visits, 0 drained, 0 deaths; load 29; 0 findings |
| firewall | 6415 | 3744 writes, 2278 by Rust, 163 accepts, 67 moves, 34 stage moves, 20 visits, 0 drained, 0 deaths; load 50; 1 findings, 2 waits for a starved node: **1 stall** |
| sockets-partition | 6416 | 195 connections, 9 failed, 129 MB, 46 restores; load 49; 0 findings |
| sockets-stage-dies | 6416 | 180 connections, 238 failed, 133 MB, 58 restores; load 38; 0 findings |
| partition | 6490 | 5295 writes, 2308 by Rust, 442 accepts, 65 moves, 10 stage moves, 44 visits, 0 drained, 0 deaths; load 20; 0 findings |
| mid-move-crash | 6490 | 7992 writes, 1646 by Rust, 402 accepts, 102 moves, 29 stage moves, 52 visits, 0 drained, 7 deaths; load 20; 0 findings |

That is 19 of the 99 plots. There was no time for these: arbiter-restart, black-hole, borderline, brief, crowd, crowd-fault, cut, drain-harmless, drain-several, drain-struck, flood, flood-fault, flood-throttle, hog, jobs-arbiter, jobs-arbiter-restart, jobs-borderline, jobs-brief, jobs-caller-dies, jobs-cut, jobs-drain-several, jobs-drain-then-crash, jobs-keeper-dies, jobs-keeper-long-out, jobs-keeper-out, jobs-keepers-in-turn, jobs-off-the-roster, jobs-overlap, jobs-partition, jobs-quick-restart, jobs-rolling-restart, jobs-stage-dies, jobs-stage-out, jobs-storm, jobs-without-arbiter, jobs-wrong-mtu, jobs-zone, lone-reader-out, loss-fault, lossy, mid-move-cut, node-and-member, off-the-roster, one-relay, out, overlap, process-kill, quick-restart, serve-home-dies, serve-home-out, slow, slow-fault, slow-flood, sockets-anchor-dies, sockets-arbiter, sockets-arbiter-restart, sockets-borderline, sockets-brief, sockets-crash, sockets-cut, sockets-door-out, sockets-door-restart, sockets-drain-several, sockets-leader-out, sockets-out, sockets-overlap, sockets-process-kill, sockets-quick-restart, sockets-rolling-restart, sockets-stage-out, sockets-storm, sockets-zone, storm, streamer-dies, throttle, throttle-fault, trickle, upgrade-and-back, walled-in, without-arbiter.

## The first pass

It had eight cores that other work shared, with a load of 26 to 280. The programs were those of d9851ee3e9, and for most probes those of 9d9627aaae. No byte was lost, repeated or misrouted, and no answer was wrong.

| run | result |
| --- | --- |
| outside recorder, seed 6302 | **Failed,** on times alone: 48 calls and 27 moves waited over 5 s, and 3 errors came after 5.3 to 6.1 s. Daemons waited for a core in 1,815 half seconds. 10 faults, 2,920 writes saved, 249 moves, 90 streams read to their end, 14 pipelines. |
| swarm, seed 6305 | Held: 5 faults, 150 streams, 7,924 writes, 8,228 passes, 1,371 connections. |
| soak, seed 6304 | Held: 8 faults, 148 whole jobs, and 2 that failed under a fault. |
| probes | All held but the socket in `$TMPDIR`, whose moves were refused. |

| plot | seed | counts |
| --- | --: | --- |
| partition | 6301 | 855 writes, 445 by Rust, 28 accepts, 58 moves, 33 stage moves, 5 visits, 0 drained, 0 deaths; load 204; 5 findings: **1 late-error, 3 slow-move, 1 hang** |
| drain-bystander | 6303 | 4544 writes, 2193 by Rust, 211 accepts, 142 moves, 43 stage moves, 38 visits, 1 drained, 0 deaths; load 63; 0 findings, 1 within limit A |
| mid-move-crash | 6303 | 6069 writes, 2991 by Rust, 380 accepts, 125 moves, 49 stage moves, 46 visits, 0 drained, 10 deaths; load 57; 0 findings |
| sockets-anchor-dies | 6306 | 172 connections, 239 failed, 111 MB, 58 restores; load 28; 0 findings |
| jobs-stage-dies | 6307 | 18 whole jobs, 2 failed jobs, 1 failed starts, 12 MB, 27 stage moves, 25 keeper moves; load 28; 0 findings |
| out | 6308 | 3167 writes, 1548 by Rust, 140 accepts, 75 moves, 30 stage moves, 22 visits, 0 drained, 0 deaths; load 30; 0 findings, 2 within limit A |
| sockets-door-restart | 6309 | 210 connections, 0 failed, 163 MB, 82 restores; load 30; 0 findings |
| jobs-keeper-out | 6310 | 12 whole jobs, 0 failed jobs, 0 failed starts, 11 MB, 23 stage moves, 29 keeper moves; load 32; 0 findings |
| arbiter-restart | 6311 | 4868 writes, 2222 by Rust, 221 accepts, 107 moves, 29 stage moves, 29 visits, 0 drained, 0 deaths; load 32; 0 findings |
| sockets-stage-out | 6312 | 213 connections, 5 failed, 151 MB, 57 restores; load 26; 0 findings |
| mid-move-cut | 6313 | 6892 writes, 3165 by Rust, 342 accepts, 129 moves, 41 stage moves, 47 visits, 0 drained, 0 deaths; load 26; 0 findings |
| jobs-caller-dies | 6314 | 12 whole jobs, 0 failed jobs, 1 failed starts, 6 MB, 18 stage moves, 30 keeper moves; load 39; 0 findings |

The round of `partition` had a load of 204, and its run ended there with a traceback. Its error came after 5.17 s, and its moves took up to 5.5 s. Its "hang" is a write of 28.6 s, whose reader did not read for most of that time; the rest was not traced.

### What it found

- **Two ways for `scripts/audit` to fail by chance.** A plant raised an exception when its stream had had under three reads. Another, "a refused move that happened", was missed when the process took no step before its next move, so that no rule could see it.
  Both were mended by someone else, and the tester checked the mends on the kept rounds.
- **A stage that listens in its `$TMPDIR` may not move.** If that is a `/tmp/stage-*`, as by default under `driftline up`, the move is refused with the advice to listen in `$TMPDIR`.
  `--tmp=own` cured that under `up`. On the probes' nodes, which share `/` and each have a network namespace, it gave "No such file or directory" instead, which was not traced. The programs' answers stayed right.
- **The audit's reading of limit B was widened** between the passes, to [a refused move whose source alone had no arbiter](tests-in-lanes.md). The tester agreed that such a move is in doubt.
  The rule is less strict than it was. At the tester's remark it was narrowed to a process that stayed frozen, and limit B gained a clause.

### The tester's mistakes

Ten minutes of the pass went to a release build, which `scripts/audit --help` starts unless `DRIFTLINE` is set. It also crowded the cores.
Three mistakes in the probes were mended, and their cases run again: one took `run` itself for its stage, one looked for the wrong word in `run`'s message, and one kept its script in a directory that `--tmp=own` hides.
The client of `SOCK_SEQPACKET` first slept with messages unread, so its moves were refused, as documented.

## The promises

| | promise | verdict | evidence |
| --: | --- | --- | --- |
| 1 | A saved write is delivered whole if its reader lives and keeps reading. | held | Held in: 10 plots with actors; outside recorder; swarm (for a job's output see 23). |
| 2 | No write is saved until two nodes have it, one a reader's. A node that reaches … | held | Held in: 10 plots with actors; outside recorder. |
| 3 | After the writer's node crashes: every saved byte, one error, then the end. A … | held | Held in: 10 plots with actors; outside recorder. |
| 4 | Saved bytes outlive any one crash during a move that their reader outlives. | held | Held in: 10 plots with actors; outside recorder. |
| 5 | What is read is a prefix of what was written, however the ends move. | held | Held in: 10 plots with actors; outside recorder; swarm. |
| 6 | A clean end only after every writer has closed and every saved byte is read. … | held | Held in: 10 plots with actors; outside recorder; swarm. |
| 7 | Each writer's order holds; a write that returned before another began comes … | held | Held in: 10 plots with actors; outside recorder; swarm. |
| 8 | Each saved byte of a shared pipe goes to exactly one sharer, in order. A dead … | held | Held in: 10 plots with actors; outside recorder; swarm. |
| 9 | Each connection is accepted by exactly one sharer, or under a fault refused or … | **broken** by a known issue | Held in: 10 plots with actors; outside recorder; swarm. Known: under extreme overload, connects to a door went unanswered. |
| 10 | A sharer that moves, stalls, closes or dies breaks nothing for the others. | **broken** by a known issue | Held in: 10 plots with actors; outside recorder. Known: a stalled Python listener with a `fileno()` keeps a connection. |
| 11 | Pipes, sockets and network connections, outside TCP clients' too, go on across … | **broken** by a known issue | Held in: 10 plots with actors; outside recorder. Known: descriptors cannot be passed over a carried Unix connection. |
| 12 | After a completed move the old node's death harms none of the process's pipes … | held | Held in: 10 plots with actors; outside recorder. |
| 13 | If the peer's node dies or is cut off, an error within 5 s of the fault, on … | **broken** by a known issue | Held in: 10 plots with actors; outside recorder. Known: errors are late on starved nodes, behind long queues and under overlapping faults. |
| 14 | Nothing hangs silently (but a live reader that does not read holds its writers … | **broken** in a run | Outside recorder: a read waited 7.1 s, on starved cores. `jobs-keeper-out-without-arbiter`: three jobs never came back. `firewall`: a client of `serve` waited 5.8 s. Known: partly read writes can deadlock at `quota-memory`. |
| 15 | No error without a fault on a node that the stream depended on at the time. A … | **broken** by a known issue | Held in: 10 plots with actors; outside recorder. Known: overload has given living nodes up. |
| 16 | Bytes never reach the wrong stream or process, even after a restart or a long … | held | Held in: 10 plots with actors; outside recorder; swarm. |
| 17 | An error is final. No healing resumes a stream past a gap. | held | Held in: 10 plots with actors; outside recorder. |
| 18 | A write of up to 4 MiB is whole or nothing. A refused one delivers nothing; an … | held | Held in: 10 plots with actors; outside recorder; swarm. |
| 19 | A move completes whole or leaves the process as it was. It never runs twice. … | held | Held in: 10 plots with actors; outside recorder. |
| 20 | Calls and moves are delayed or refused only under a fault or overload. Service … | **broken** in a run | Outside recorder: 9 moves took over 5 s, on starved cores. `jobs-keeper-out-without-arbiter`: no service after the healing. Known: new names are refused for 10 to 13 s after the arbiter restarts. |
| 21 | Killing, pausing, cutting off or restarting a node may cost time, but never a … | **broken** in a run | `jobs-keeper-out-without-arbiter`: two sound jobs gave 125. |
| 22 | A node that comes back with an old or empty disk catches up before it votes or … | held | Held in: `zone`, `arbiter` (by its effects). |
| 23 | Never lose data that was confirmed as saved. | **broken** in a run | `jobs-keeper-out-without-arbiter`: saved output could not be read. |
| 24 | Overload, a slow link, 5% loss, a cut with a way round and a fault under 1.5 s … | **broken** by a known issue | Held in: `loss`. Known: extreme overload gives living nodes up. |
| 25 | A node that passes only small packets is routed round; with no way round it is … | **broken** by a known issue | Held in: `wrong-mtu`. Known: a wrong MTU with a further fault makes errors needless or late. |
| 26 | The outcome of `move` is true: `completed` runs on the target, `refused` moved … | held | Held in: 10 plots with actors; outside recorder. |
| 27 | Verdicts are write-once. Two generations never serve at once; old questions are … | held | Held in: 10 plots with actors; outside recorder (by its effects). |
| 28 | With a minority of members gone nothing is affected. With most gone, open … | **broken** by a known issue | Held in: `zone`, `arbiter`. Known: with the arbiter down, an idle door resets new connections. |
| 29 | After any crash, members restarted with the same command need no repair; nodes … | **broken** in a run | `jobs-keeper-out-without-arbiter`: three jobs stayed out of reach after the members' restart. Known: one silent and one restarted member keep the arbiter down. |
| 30 | A name is cluster-wide, leads to one endpoint while anyone holds it, and is … | held | Held in: 10 plots with actors; outside recorder. |
| 31 | A dead node, restarted, comes back empty under its old name, with nothing to … | held | Held in: 10 plots with actors; outside recorder. |
| 32 | No daemon ends by itself. | held | Held in: 10 plots with actors; outside recorder. |
| 33 | A call that fails has had no effect, but for a write that fails as unknown. … | held | Held in: 10 plots with actors; outside recorder. |
| 34 | `close` returns once earlier writes and the close are saved, and fails if that … | held | Held in: 10 plots with actors. |
| 35 | Messages and datagrams are whole, reliable and in order. A passed descriptor … | held | Held in: 10 plots with actors; swarm. |
| 36 | Bytes that a crashed sharer was granted are set aside, reported, and can be … | held | Held in: 10 plots with actors. |
| 37 | A move replays a step with its earlier results; what follows its last call … | held | Held in: 10 plots with actors. |
| 38 | Under tokio every future is safe to drop. With `fileno()`, a loss is … | **broken** by a known issue | Known: a dropped read of `AsyncRead` goes on. |
| 39 | Descriptors are never reused. Each call gets one reply; a malformed frame ends … | not checked |  |
| 40 | A pipeline under `run` gives the bytes and the status that a shell would, … | **broken** by a known issue | Held in: 10 plots with actors; outside recorder. Known: `ulimit -f 0`, `unshare -pf` and some pid locks differ from bash. |
| 41 | A lost stage, or bytes that may be missing, give status 125 within 5 s, never … | **broken** by a known issue | Held in: 10 plots with actors; outside recorder. Known: `attach` has told of a loss after 7.3 s. |
| 42 | Whatever a program does to its FUSE stream gives the bytes that a pipe would, … | not checked |  |
| 43 | A moved program never acts in two places, keeps its pids, clocks, `$TMPDIR` and … | **broken** by a known issue | Known: `CLOCK_MONOTONIC_RAW` can jump. |
| 44 | Exactly the jobserver's tokens that were taken go back. Inherited inputs are … | not checked |  |
| 45 | Under `serve` or at a door each connection is served once and survives moves; a … | held | Held in: 10 plots with actors; outside recorder. |
| 46 | Once `drain` has succeeded, `kill -9` or a power cut causes no error and leaves … | held | Held in: `rolling-restart`, `drain-bystander`, `drain-then-crash`. |
| 47 | `drain` names what cannot move, and fails after its timeout. `--dry-run` moves … | not checked |  |
| 48 | In a rolling restart, pipes and local sockets see no error. A release whose … | held | Held in: `rolling-restart` (not the versions). |
| 49 | A move with `from` happens only if the process is still there. A malformed … | not checked |  |
| 50 | A wrong configuration leaves the old settings; unknown keys are errors. Reloads … | **broken** by a known issue | Known: a rotated certificate can fail a drained `run`. |
| 51 | Everything is bounded: past a budget or a bound, calls wait or are refused … | not checked |  |
| 52 | Nobody on the network can read, change or replay traffic, join, or forge … | not checked |  |
| 53 | A user cannot see, move or kill another's process, open another's name, forge a … | not checked |  |
| 54 | Programs run as their caller, with no more groups; a dump or a restore reaches … | not checked |  |
| 55 | A node's key gives no system user or administrator elsewhere, does not outlast … | not checked |  |
| 56 | An outbound door reaches only what is listed. Only administrators manage nodes. … | not checked |  |
| 57 | `shutdown` affects one descriptor, and the peer sees the end when the last has … | held | Held in: 10 plots with actors. |
| 58 | A FIFO's reads wait for a first writer and its writes for a first reader. Its … | **broken** by a known issue | Held in: 10 plots with actors. Known: a reader that opens over 5 s after an empty writer's close gets no end. |
| 59 | `connect` returns only once accepted. With no listener it is refused, and with … | held | Held in: 10 plots with actors (not the backlog). |
| 60 | Only streams whose last readers lie in each other's messages are closed as a … | **broken** by a known issue | Held in: 10 plots with actors (no cycles). Known: a cycle of over 32 pipes is closed minutes late. |
| 61 | A call that does not block never waits for another process, and readiness is … | held | Held in: 10 plots with actors. |
| 62 | A program that is killed, exits abruptly or ends on an exception is lost to its … | held | Held in: 10 plots with actors. |
| 63 | Both ends of a broken link are told, and no frame crosses a loss. A cut with a … | held | Held in: 10 plots with actors; outside recorder. |
| 64 | The listed signals reach every stage, and Ctrl-Z stops them all. A syntax error … | **broken** by a known issue | Known: `wc -l f` with `>>f` fails. |
| 65 | A stage that shares a FIFO takes bytes only when it reads, and no more than it … | not checked |  |
| 66 | `run` outlives the drain of its node, and a program dies with its node before … | **broken** by a known issue | Held in: `rolling-restart`, `drain-bystander`, `drain-then-crash`. Known: a rotated certificate can fail a drained `run`. |
| 67 | Listings end during any fault, name a node that does not answer, and disturb no … | held | Held in: 10 plots with actors. |
| 68 | `bench` and `check` fail if a promise broke. `down` and Ctrl-C leave no process … | not checked |  |
| 69 | All that a program started is killed when it ends, is killed or moves away. A … | **broken** by a known issue | Known: what a stage leaves running lives on, as environment.md says. |
| 70 | A relay can neither read nor change what it passes, and relays only between … | not checked |  |
| 71 | A stage's TCP and Unix connections, and a worker's under `serve --port`, go on … | held | Held in: 5 plots of sockets. |
| 72 | Only the node that terminates a connection, and the one that has its program, … | held | Held in: 5 plots of sockets. |
| 73 | If a program is killed or its node is lost, its peer gets a reset within 5 s, … | **broken** by a known issue | Held in: 5 plots of sockets. Known: after SIGTERM with no restart the reset takes 15 s. |
| 74 | Each connection goes to exactly one worker, or to one of the stages that listen … | held | Held in: 5 plots of sockets. |
| 75 | From 5 s after a fault, new connections at a living door reach a living worker. … | **broken** by a known issue | Held in: 5 plots of sockets. Known: a door can stay down after its first nodes die. |
| 76 | A restart by SIGTERM keeps a door's connections, and new ones wait. | **broken** by a known issue | Known: by reading, a new daemon that fails before it joins resets connections. |
| 77 | A detached service outlives its caller and any one machine, and lost workers … | held | Held in: 5 plots of sockets. |
| 78 | Addresses, options and credentials stay the same across moves. A socket that … | held | Held in: probe of sockets (only addresses). |
| 79 | A service starts again after a crash of every machine. A node with an old disk … | not checked |  |
| 80 | `attach` gives a job's output once and in order, and it, `wait` and `jobs` give … | **broken** in a run | `jobs-keeper-out-without-arbiter`: `wait` gave 3 and `attach` 125 for one job. |
| 81 | A job outlives its caller's machine, either keeper's node, moves and drains. … | **broken** in a run | `jobs-keeper-out-without-arbiter`: two jobs failed though their stages' nodes were well. Known: a job can fail if a node does as the arbiter restarts. |
| 82 | A job that loses a stage gives 125, and keeps the output that was saved. | held | Held in: soak. |
| 83 | A lost keeper is replaced. `jobs remove` ends all of a job. | **broken** in a run | `jobs-keeper-out-without-arbiter`: three jobs were not repaired, and left processes. Known: `remove` can fail until `declare-dead`. |
| 84 | `balance` evens out the load, harms no pipeline, and goes on without dead and … | not checked |  |
| 85 | What would leave a node more shared streams than it can copy again in 5 s … | not checked |  |
| 86 | All holds at 2,000 nodes, 400,000 streams and 30,000 moves a minute. Hundreds … | **broken** by a known issue | Known: at the peak on 32 machines, living nodes were given up. |
| 87 | Five moves in a second, with 50 stale senders, lose and reorder nothing. | held | Held in: `storm.toml` (on too few cores, with waits of up to 49 s). |
| 88 | Rebalancing 500 sharers of one listener on 200 nodes overloads no single node. | not checked |  |
| 89 | Data that cannot be replaced, such as a user's files, is never lost. | **broken** by a known issue | Known: a lock that names only a pid can fail to exclude. |
| 90 | With no verdict a shared stream keeps its bytes, answers every call within 5 s, … | **broken** by a known issue | Held in: outside recorder; swarm. Known: a sent write can lose its writer while a verdict is awaited. |
| 91 | `CutOff` comes within 5 s and takes no byte. Nobody reads backwards, or gets a … | **broken** by a known issue | Held in: outside recorder; swarm. Known: a second fault makes the error late. |
| 92 | A twin is built while the program runs, and stops it for milliseconds. What it … | **broken** by a known issue | Known: a move can hold a program for seconds. |
| 93 | A move cuts no sleep, read or write short, loses no signal, and shows only in … | **broken** by a known issue | Known: a mapping made during a move does not join its neighbour. |
| 94 | A move is refused, with the reason, if a file, offset or lock would differ, or … | not checked |  |
| 95 | What stdio has written is sent without waiting for more, and a kill loses no … | held | Held in: probe of the ring. |
| 96 | `fflush`, `setvbuf` and `stdbuf` are obeyed. | held | Held in: probe of the ring (only `fflush`). |
| 97 | A stage's write of up to 1 MiB (64 KiB on an inherited pipe) is whole. Its … | not checked |  |
| 98 | A file on stdin seeks, and the caller's offset follows. A clash over it, or … | not checked |  |
| 99 | A stage inherits umask, signals, limits and priorities. Files left in its own … | not checked |  |
| 100 | A `run` whose node is drained outlives the loss of one of its two new nodes, … | held | Held in: `drain-then-crash`. |
| 101 | Under make, a killed or lost recipe leaves no fragment that looks up to date. | not checked |  |
| 102 | A stage reports its exit only once its socket writes are saved. A program whose … | held | Held in: 5 plots of sockets. |
| 103 | A worker's port is private, and it sees the client's true address. | not checked |  |
| 104 | `serve` prints addresses only once two disks have the service and all doors and … | not checked |  |
| 105 | A spare worker has 30 s to finish. With no worker a connection is reset after 4 … | not checked |  |
| 106 | A service is on three disks, in two zones if there are two, also after a drain. … | not checked |  |
| 107 | `run --detach` prints an id only once two nodes keep the job and every stage … | not checked |  |
| 108 | At its quota a job blocks and drops nothing. An interrupted `attach` repeats at … | held | Held in: soak (only `attach`). |
| 109 | An endpoint that may write is lost if it is dropped in Rust, or after … | held | Held in: 10 plots with actors (only interrupted reads). |
| 110 | `run` picks the least loaded of the nodes it asks, and its own last. A burst … | not checked |  |
| 111 | `balance` can stop at any time. It keeps its thresholds and back-offs, and … | not checked |  |
| 112 | A channel is ordered under loss, repeats and reordering. A replayed, forged or … | held | Held in: `loss` (only loss). |
| 113 | With UDP blocked, links use TCP, and return by themselves. A wrong MTU above … | **broken** by a known issue | Held in: `wrong-mtu`. Known: an MTU of about 1,060 ends streams if TCP is filtered too. |
| 114 | A node keeps to one packet budget. A slow or dead peer holds up no healthy one. … | **broken** by a known issue | Held in: 10 plots with actors. Known: under overload a stream can stand still while others flow. |
| 115 | Each handshake checks name, authority, date and revocation. A pass adds no … | not checked |  |
| 116 | An interrupted `drain` goes on. `--close-doors` waits for connections. `leave` … | held | Held in: probe of restarts (only the interrupted drain and the cordon). |
| 117 | `declare-dead` lists the missed nodes. Given one, it frees what was kept for it … | not checked |  |
| 118 | The arbiter's verdicts need no backup or restore. A silent member is waited … | held | Held in: `zone`, `arbiter` (by its effects). |
| 119 | In a new generation no held name can be taken for 10 s. A query gets one … | not checked |  |
| 120 | Renewing a certificate or the authority needs no restart. `status` warns two … | **broken** by a known issue | Known: a rotated certificate can fail a drained `run`. |
| 121 | Releases of one protocol mix. Certificates, configuration and histories outlast … | not checked |  |
| 122 | `scripts/install`, `scripts/demo`, `scripts/test` and the documented steps work … | not checked |  |
| 123 | `status --wait`, `/livez`, `/readyz`, the count of streams with one copy and … | **broken** by a known issue | Known: at a quota of tunnels, `status` calls living nodes down. |
| 124 | A node that does not answer is reported within 5 s, whatever `give-up` is: by … | **broken** by a known issue | Held in: probe of verdicts (only the status and `run`). Known: reports can be late under overload or overlapping faults. |
| 125 | That report is true, destroys nothing, and ends when the node answers. | **broken** by a known issue | Held in: probe of verdicts. Known: a report can lapse, or outlast its fault. |
| 126 | A cut or a pause that is 3 s shorter than `give-up` ends no stream, line, job … | **broken** by a known issue | Held in: probe of verdicts (only streams and lines). Known: an end that moves may have only the rest of `give-up`. |
| 127 | A node that stays unheard is lost within 0.6 s of `give-up`, and one whose … | **broken** by a known issue | Held in: probe of verdicts (only silence). Known: behind long queues, errors come up to a minute late. |
| 128 | A stage that cannot reach `run` is frozen, so it never writes beside its own … | not checked |  |
| 129 | A node whose `give-up` differs from the cluster's refuses to start. | held | Held in: probe of restarts. |
| 130 | No kill, crash, `exec` or move of a program loses or reorders a block in its … | held | Held in: probe of the ring (not `exec`). |
| 131 | `fflush`, `fclose`, `fsync`, an exit and any `write` return only once the … | held | Held in: probe of the ring (only `fflush` and `write`). |
| 132 | If the writer's node dies, the reader gets a prefix and then the loss, and … | held | Held in: probe of the ring. |
| 133 | A program's own `write` that goes by the ring returns only once it is saved. | held | Held in: probe of the ring (the probe cannot see which way a write went). |
| 134 | No flush waits for the reader to read. A full disk fails a later block, the … | not checked |  |
| 135 | Pipelines, jobs, services and connections at doors go on through `upgrade`, and … | held | Held in: `upgrade` (only services and sockets). |
| 136 | An upgrade that stops leaves a working cluster, and goes on when it is run … | held | Held in: `upgrade-struck` (only services and sockets, and not going back). |
| 137 | A release reads its own protocol and the one before, and opens every earlier … | not checked |  |
| 138 | Under `--nodes`, programs start and move only on those nodes: by `move`, … | held | Held in: probe of allocations (not `balance`). |
| 139 | `--cores` and `--memory` bound a line on each node. A kill for memory fails its … | held | Held in: probe of allocations. |
| 140 | `--report` adds up each stage's usage on all its nodes. | held | Held in: probe of allocations. |
| 141 | Under Slurm, lines keep to the job's allocation, and nothing outlives the job. | not checked |  |
| 142 | At a drain's deadline all that can move has. A stage that cannot gets … | held | Held in: probe of deadlines. |
| 143 | A stage that was warned gives 122, even if it exits with 0. | held | Held in: probe of deadlines. |
| 144 | The node keeps the deadline if the command is interrupted. `cordon` or … | held | Held in: probe of deadlines (only `uncordon`). |
| 145 | `service update` loses no request. Once it has returned, only new workers take … | held | Held in: probe of updates. |
| 146 | A command that fails its trial changes nothing, and `update` says why. | **broken** by a known issue | Held in: probe of updates. Known: `update` takes a command whose pipeline fails only in its last part. |
| 147 | An update outlives the death of the leader or of a copy. A node that has missed … | held | Held in: probe of updates (a copy's node was struck, and not the leader). |
| 148 | Under `--kill-on-loss` no stage after a lost one sees the end of its input. … | held | Held in: probe of `--kill-on-loss` (not that every saved byte was read). |
| 149 | Connections in IPv6 and of `SOCK_SEQPACKET`, and Unix sockets in a stage's own … | **broken** in a run | Probe of sockets: the stage with a socket in `$TMPDIR` was refused every move. IPv6 and `SOCK_SEQPACKET` held. |
| 150 | Each way of ending a connection shows the other side what the kernel would, … | held | Held in: probe of sockets (only a half-close). |
| 151 | A connection that a worker has not accepted goes to another if that worker is … | not checked |  |
| 152 | Services, cordons and `kill --from` are in the arbiter's register, so no old … | held | Held in: probe of restarts (not `kill --from`). |
| 153 | A TCP connection with both ends in a stage moves with its addresses and unread … | held | Held in: probe of datagrams. |
| 154 | A Unix datagram client goes on sending to its server across moves, and under … | held | Held in: probe of datagrams. |


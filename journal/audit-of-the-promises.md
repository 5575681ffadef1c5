# An audit of the promises

[docs/checklist.md](../docs/checklist.md) lists what was promised at `ea31892`, and since then of sockets and services. This file says which promises hold, and lists every run that was made to find out. [The latest check](the-last-check-of-the-record.md) has all 123 promises.
Recorders note what clients send and get back while real nodes, each a process of its own on one machine, fail under load. One is the project's, `scripts/audit`.
Another is an independent recorder, which is not in this repository and shares no code with it. Since `21df2413` a tester's own recorder and scripts, which are not here either, have run too. The list was not written by an author of the fixes.

## The promises

The verdicts are those of [an outside recorder's runs](#an-outside-recorder) from `6bbb84aa` on, and of the known issues at the last of those runs: 41 promises held, 19 are broken, 4 are narrowed, and 21 are not checked. *Broken* means that one of those runs or a [known issue](../README.md#known-issues) breaks the promise, however rarely. *Held* means that a recorder checks it, and neither does.
*Narrowed* means that a guide now states an exception, which used to be a known issue or is not in the promise. *Not checked* means that no recorder does; the checklist names the tests of those.
The outside recorder does not check 57 to 61, 67, 71 to 77 or 80 to 83, so their verdicts are those of `scripts/audit`, from `ca98afab` on.

| | promise | verdict | how |
| --: | --- | --- | --- |
| 1 | A saved write is delivered. | **broken** | [A new copy can take over 5 s](bug-a-new-copy-took-too-long.md), and a second crash meanwhile loses the bytes. [Rare orders of faults](bug-some-varied-stories-lose-their-bytes.md) may still lose some: seed 303 met one, [since fixed](bug-a-stale-copy-ended-its-sharers.md). An unmodified program, or one that reads through `fileno()`, cannot read on after `CutOff` (limit G). After a death and a forgotten verdict the bytes are only offered to `recover` (limit C). |
| 2 | No write is saved on one node. | held | |
| 3 | Saved bytes, one error, then the end. | held | For Python programs that outlive their own failure, see 62. |
| 4 | Saved bytes outlive one crash in a move. | held | The [winner that died with the only copy](bug-a-winner-dies-with-the-only-copy.md) is fixed. |
| 5 | What is read is a prefix. | held | The [duplicate that read past kept bytes](bug-a-duplicate-reads-past-kept-bytes.md) is fixed. |
| 6 | A clean end only after every close. | held | The [clean end that hid a refused read's bytes](bug-a-clean-end-hid-a-refused-reads-bytes.md) is fixed. See also 62. |
| 7 | Order among writers. | narrowed | An unmodified program's write of over 1 MiB, or of over 64 KiB to an inherited pipe, is saved in parts. It held for the libraries in every run. |
| 8 | Each byte to exactly one sharer. | held | Within limit H. |
| 9 | Each connection to exactly one sharer. | held | |
| 10 | One sharer breaks nothing for the others. | **broken** | A wrong MTU or a cut on a holder whose standby is starved, and some wrong MTUs with a further fault. A stalled sharer holds up a connection that Python has accepted ahead, and a read for 2 s. |
| 11 | Streams go on across moves. | held | The [loss beside a starved node](bug-a-starved-node-loses-a-moved-end.md) is fixed. |
| 12 | The old node's death harms nothing. | held | A sharer that is cut off from both copies is [now refused a move](bug-a-straggler-that-moves-in-a-cut-is-forgotten.md). |
| 13 | An error within 5 s. | **broken** | After a second fault or one that changes, on a starved node or a full network, and for a wrong MTU or a filter on a congested or slow path, or beside slow hubs. See also 73. |
| 14 | Nothing hangs silently. | **broken** | Pipelines at their quota or at `shared-budget`, or short of processors, can stand still. So can the writers of pipes that carry each other's readers, for minutes. See also 74. The endless `CutOff` of seed 208 is [fixed](trails.md), and that of seed 207 is limit J. |
| 15 | No error without a relevant fault. | **broken** | [A flood of a very narrow network](losses-on-full-and-poor-networks.md); a heartbeat thread that gets no core for 4.4 s; perhaps a brief cut just after a failover; [a few fresh seeds](bug-some-fresh-seeds-fail.md). No run met these, but see 10. |
| 16 | No byte reaches the wrong stream. | held | For names see 30. |
| 17 | An error is final. | held | `CutOff` and `ArbiterUnavailable` are refusals, and are not final. |
| 18 | A write is whole or nothing. | held | An unmodified program's writes are whole only up to the sizes under 7. |
| 19 | A move is whole or nothing, and never runs twice. | held | The [moving process that a starved arbiter lost](bug-a-starved-arbiter-forgot-a-moves-question.md) is fixed. |
| 20 | Delays and refusals only under faults or overload. | **broken** | [New names wait for 10 s](bug-new-names-wait-for-a-lease.md) after most members restart. A writer that was cut off with a copy can still be refused after the healing (seed 408). Drains that wait, and late reads and openings in a few fresh seeds. In a pid namespace, [moves are refused for a lock that the program never took](#the-audit-from-ca98afab-on). |
| 21 | A fault never costs a right answer. | **broken** | As 1. No run had a byte twice or changed. |
| 22 | An old or empty disk does no harm. | held | By its effects only. |
| 23 | Saved data is never lost. | **broken** | As 1. |
| 24 | What is no fault loses no stream. | **broken** | As 15. No run met it. |
| 25 | A wrong MTU is gone round, or noticed in 5 s. | **broken** | As 10 and 13. A channel passes the recorder's MTU of 1,400 bytes in smaller packets, so these runs say nothing about one below 1,024. |
| 26 | The outcome of `move` is true. | held | |
| 27 | Verdicts are write-once. | held | By its effects only. |
| 28 | Streams go on without the arbiter. | held | The [closed name that was in use after a member's death](bug-a-closed-name-was-in-use-after-an-election.md) is fixed. |
| 29 | Members need no repair. | held | A member on a full disk waits for room. |
| 30 | A name leads to one endpoint, and is free after the last. | held | The [name that a second endpoint could take](bug-a-new-arbiter-holds-names-for-less-than-a-lease.md) is fixed. |
| 31 | A dead node comes back. | held | |
| 32 | No daemon ends by itself. | held | The [member that ended on a full disk](bug-a-member-on-a-full-disk-never-rested.md) is fixed. |
| 33 | A call that fails has had no effect. | narrowed | [The guide](../docs/client.md) excepts a Python read that a signal's handler ends just as it returns, and a program's own `io.TextIOWrapper`. No refused write was read in any run. |
| 34 | `close` is saved, and a kill is a loss. | held | |
| 35 | Messages are whole, and passed descriptors work. | held | The [passed end that gave `Lost` in place of its bytes](bug-an-end-in-a-failed-message-lost-its-bytes.md) is fixed, and seed 211 now passes. |
| 36 | A crashed sharer's bytes can be recovered. | held | The [salvage of a stream that lived on](bug-a-standby-that-missed-a-swap-salvages-a-living-stream.md) is no longer a known issue. |
| 37 | A move replays a step. | held | |
| 38 | Futures are safe to drop; `fileno()` shows a loss. | not checked | See [the loss that `fileno()` hid](bug-fileno-hid-a-loss.md). |
| 39 | Descriptors and replies. | not checked | |
| 40 | `run` gives a shell's bytes and status. | **broken** | Unflushed output can [fall elsewhere among another stream's](larger-writes-from-stdio.md), and [`ulimit -f` applies to outputs](bug-a-limit-on-file-size-repeated-output.md). Every pipeline of the audit that gave 0 had a shell's bytes. |
| 41 | A lost stage gives status 125. | held | The [`run` that heeded nothing](bug-a-waiting-run-heeds-nothing.md) while its node was drained is fixed. |
| 42 | A stage's stream acts as a pipe. | not checked | Its one stated exception, `cmp -s`, is left for static programs. |
| 43 | A moved program keeps its state. | narrowed | [The guide](../docs/moves.md#what-a-program-can-notice) excepts the kernel's own records, such as the start time. The [old size and times on NFS](bug-nfs-hid-a-moved-stages-own-changes.md) are fixed. No recorder checks these. |
| 44 | The jobserver's tokens. | not checked | |
| 45 | `serve` serves each connection once. | held | The workers now [outlive any loss of the node of `serve`](bug-serve-dies-with-its-first-node.md). |
| 46 | A drained node can be switched off. | held | |
| 47 | What `drain` and `cordon` do. | not checked | Some drains [wait](bug-drains-that-wait-for-others.md) for the arbiter, a dead node, an exiting process, or a reader that died in a message (seed 506). |
| 48 | A rolling restart causes no error. | held | Other versions are not checked. |
| 49 | Moves with `from`, batches and events. | not checked | |
| 50 | Configuration and reloads. | not checked | |
| 51 | Everything is bounded. | not checked | Only a node's budget of memory is. The [storm of failovers](bug-a-brief-pause-started-an-endless-failover-storm.md) that broke it at `21df2413` is fixed. |
| 52 | The network can read and forge nothing. | not checked | Tried by hand, below. |
| 53 | Users are kept apart. | not checked | Tried by hand, below. |
| 54 | Programs run as their caller. | not checked | The [set-user-ID program that was mounted during a dump](bug-a-move-let-a-user-steer-a-root-process.md) is fixed. |
| 55 | What a node's key gives. | not checked | |
| 56 | Outbound doors, administrators and floors. | not checked | |
| 57 | `shutdown`, and what a child inherits. | held | |
| 58 | A FIFO's start and end. | held | |
| 59 | `connect` returns once accepted. | held | The backlog is not checked. |
| 60 | Only cycles are closed as cycles. | held | Chains and cycles are not checked. A tangle is closed late, as 14 says. |
| 61 | Calls that do not block. | held | The [borrower that was never woken](bug-a-borrower-never-saw-the-end-as-readable.md) is fixed. |
| 62 | A program that fails is lost to its peers. | narrowed | Kills held. [The guide](../docs/client.md) lists how a Python program that outlives its own failure can still end a stream cleanly. |
| 63 | Links, detours and partitions. | held | Two nodes whose only relay stalls are no longer a known issue. |
| 64 | Signals, and a line means what it does to bash. | **broken** | After Ctrl-C of `make`, [a fragment can stay](bug-a-recipe-outlives-the-deletion-of-its-target.md), and a source that the recipe rewrites is dated 1970. No recorder checks it. |
| 65 | A stage takes only what it reads. | not checked | |
| 66 | A program dies before it sees its input end. | held | |
| 67 | Listings end during any fault. | held | |
| 68 | `bench`, `check` and `down`. | not checked | |
| 69 | All that a program started is killed. | not checked | |
| 70 | A relay can read and change nothing. | not checked | |
| 71 | A program's own connections go on across moves. | held | |
| 72 | Only two nodes matter to such a connection. | held | |
| 73 | A loss is a reset within 5 s. | **broken** | If [a daemon gets SIGTERM and stays away](restarting-doors.md), its doors' clients are reset after 15 s. No plot does that, and it held in all. |
| 74 | Each connection to exactly one program. | **broken** | None went to two. But while the arbiter is down, a new one at a declared path can wait for 7 to 9 s, with neither a server nor a reset (seeds 403 and 409). |
| 75 | New connections are served 5 s after a fault. | **broken** | While the arbiter is down, [a door that has been idle for 30 s](services.md) resets them. The recorder's doors are never idle, and it held there. |
| 76 | A door's restart keeps its connections. | held | |
| 77 | A detached service is repaired, and removed. | held | |
| 78 | A socket's addresses and options. | not checked | |
| 79 | Services on disk, and other users. | not checked | |
| 80 | A job gives a shell's output and status. | **broken** | No run had a wrong byte, or a stage that ran twice. But [a keeper that was given up](jobs.md) can report a sound job as failed. |
| 81 | A job outlives its caller and either keeper. | **broken** | It fails if a node with its streams is cut off or paused while no verdict can be had (seeds 501, 508 and 517). With the arbiter in reach it held. |
| 82 | A failed job keeps its saved output. | **broken** | Seeds 501 and 508 lost some with no node's death. Each has had a fix since, and three rounds after the second lost none. |
| 83 | Keepers are replaced, and a removal ends a job. | **broken** | A job comes back with a keeper that was away at its removal. The removals that failed with no fault (seeds 501 and 508) are fixed. |
| 84 | `balance`. | not checked | It outlived the faults of four runs, but moved nothing, as all nodes had the same cores. |
| 85 | The bounds on shared streams. | not checked | No run came near them. |

## Every run

From `16aec8c` on, the independent recorder and the runs of all plots, and at `f220333` every run, used a release build without link-time optimization. All others used a debug build. Until `9760294`, from which on the builds were optimized too, each ran on two to four cores of a busy machine, so daemons were often kept waiting for half a second. Numbers in the results are those of the promises.

### The independent recorder

It has 8 nodes and 3 members of the arbiter. "Mixed" draws from all its faults, and some pairs of them. It knows only the old limit C, so it takes a wait for a verdict for a late error.

| commit | seconds, kinds | writes | moves | faults | result |
| --- | --- | --: | --: | --: | --- |
| `ea31892` | 300, mixed | 111,764 | 3,166 | 26 | **failed:** saved bytes unread 4 times (23); 2 long waits (14) |
| `ea31892` | 90, wrong MTUs | 31,835 | 883 | 5 | **failed:** 8 errors beside a healthy copy (10); 1 long wait; saved bytes unread twice |
| `ea31892` | 90, pauses | 33,309 | 927 | 6 | passed |
| `ea31892` | 90, isolations | 40,661 | 904 | 6 | **failed:** saved bytes unread 11 times |
| `ea31892` | 90, restarts of the arbiter | 33,488 | 1,060 | 10 | passed |
| `ea31892` | 120, pairs | 42,060 | 1,144 | 14 | **failed:** saved bytes unread twice |
| `b9c7024` | 300, mixed | 92,063 | 2,987 | 41 | **failed:** saved bytes unread 7 times, once by a reader in reach (1); 6 errors beside a healthy copy; 3 long waits |
| a draft of `09589c4` | 120, wrong MTUs | 23,649 | 1,104 | 7 | **failed:** 2 long waits; saved bytes unread once |
| `09589c4` | 300, mixed | 54,787 | 2,951 | 23 | **failed:** 2 long waits; 2 late errors (13); a passed end's bytes unread |
| `c6631b3` | 90, wrong MTUs | 26,492 | 860 | 5 | **failed:** 2 errors beside a healthy copy; 1 long wait |
| `c6631b3` | 90, pauses | 17,798 | 902 | 6 | passed |
| `c6631b3` | 90, isolations | 22,180 | 895 | 6 | passed |
| `c6631b3` | 90, restarts of the arbiter | 19,273 | 982 | 10 | passed |
| `c6631b3` | 90, pairs | 15,413 | 755 | 10 | passed |
| `45155d0` | 300, mixed | 61,960 | 3,022 | 25 | **failed:** 1 late error; two passed ends' bytes unread |
| `55c3c08` | 270, mixed | 69,285 | 2,710 | 35 | **failed:** 1 late error; 256 bytes unread, after a copy failed with all of the arbiter out |
| `73c6590` | 150, storms and isolations, some with a wrong MTU | 15,634 | 832 | 44 | **failed,** with three other clusters and the simulator on its cores: 152 long waits, 69 slow moves, 4 late errors, 4 refused openings, 1 error beside a healthy copy. No saved byte was unread |
| `1751dd6` | 170, the same, and crashes with the arbiter out | 58,830 | 1,506 | 47 | **failed:** 1 late error, which was a wait for a verdict; 296,192 bytes unread by two sharers that had been paused |
| `16aec8c` | 300, mixed | 112,919 | 3,118 | 26 | **failed:** 1 long wait (14), for an error that a second fault delayed |
| `16aec8c` | 100, wrong MTUs | 39,254 | 970 | 6 | passed |
| `16aec8c` | 100, pauses | 43,896 | 999 | 7 | passed |
| `16aec8c` | 100, isolations | 39,521 | 999 | 7 | **failed:** 4 reads ended late (13): 3 waits of limit C, and 1 after a refused move |
| `16aec8c` | 100, restarts of the arbiter | 42,608 | 1,159 | 12 | passed |
| `16aec8c` | 100, pairs | 38,754 | 958 | 12 | **failed:** 6,144 saved bytes unread (23), after a forgotten verdict |
| `bf66d97` | 300, mixed | 95,039 | 2,975 | 41 | **failed:** 5 passed pipes' bytes unread (23) and 2 long waits, after a forgotten verdict; 3 other long waits (14) |
| `b5d7ddd` | 90, wrong MTUs | 26,674 | 871 | 5 | **failed:** a lost writer was reported 9.4 s after its fault |
| `b5d7ddd` | 90, isolations | 27,930 | 897 | 6 | **failed:** 4 reads ended late (13), after refused moves |
| `b5d7ddd` | 90, pairs | 27,476 | 890 | 10 | **failed:** 6 long waits, under a wrong MTU with a restart of the arbiter |
| `b5d7ddd` | 90, pauses | 32,172 | 919 | 6 | passed |
| `b5d7ddd` | 90, restarts of the arbiter | 25,877 | 1,002 | 10 | passed |
| a draft of `ac5b185` | 240, mixed | 45,934 | 2,313 | 36 | passed |
| `ac5b185` | 70, isolations | 12,511 | 680 | 4 | **failed:** 3 reads ended late: 2 waits of limit C, and 1 after a refused move |
| `ac5b185` | 70, pairs | 28,038 | 688 | 8 | passed |
| `0e40a4b` | 60, wrong MTUs | 10,495 | 572 | 3 | **failed:** 2 writes waited for a second copy until the healing |
| `0e40a4b` | 170, mixed | 39,169 | 1,620 | 32 | **failed:** 212,992 saved bytes unread (23), in a storm; 2 waits of limit C |
| `f220333` | 270, half of all kinds | 40,220 | 2,691 | 35 | **failed:** 2 calls waited for a second copy until the healing; 1 slow move (20) |
| `f220333` | 270, the other half | 40,042 | 2,686 | 18 | **failed:** 1 client of `serve` queued for 30 s (14) |
| `f220333` | 90, wrong MTUs | 10,904 | 743 | 5 | **failed:** 1 read and 1 move ended over 5 s after a healing (20) |
| `f220333` | 90, pauses | 11,189 | 826 | 6 | **failed:** 1 move was refused as its process's writer crashed |
| `f220333` | 100, isolations | 13,821 | 936 | 7 | **failed:** 3 waits of limit C |
| `f220333` | 100, restarts of the arbiter | 9,258 | 1,047 | 11 | **failed:** 11 clients of `serve` queued for 30 s (14); 1 slow move (20) |
| `f220333` | 130, pairs | 22,147 | 1,152 | 16 | passed |
| `f220333` | 150, pairs | 22,563 | 1,434 | 18 | **failed:** 3 waits of limit C |
| `f220333` | 150, storms, and crashes or isolations with the arbiter out | 44,085 | 1,344 | 48 | **failed:** a passed end waited for a verdict beside its holder (14) |
| `9760294` | 270, half of all kinds | 129,436 | 2,825 | 37 | **failed:** 2 waits of limit C; a passed pipe's bytes unread (23) |
| `9760294` | 230, the other half | 111,064 | 2,474 | 16 | passed |
| `9760294` | 85, wrong MTUs | 39,443 | 813 | 5 | **failed:** a lost writer was reported 5.9 s after its fault (13) |
| `9760294` | 130, pairs | 55,996 | 1,299 | 16 | **failed:** 5 waits of limit C; 409,600 saved bytes unread (23), after a forgotten verdict |
| `9760294` | 75, isolations | 35,564 | 762 | 5 | passed |
| `9760294` | 75, pauses | 40,553 | 784 | 5 | passed |
| `9760294` | 75, restarts of the arbiter | 37,549 | 853 | 8 | passed |
| `6a04298f` | 200, partitions, storms and pairs | 85,919 | 1,844 | 49 | **failed:** 5 waits of limit C |
| `278c27c4` | 170, a fault during a detour, a slow link or loss | 81,769 | 1,778 | 18 | **failed:** 1 wait of limit C |
| `e658e33b` | 230, mostly wrong MTUs, and a storm | 108,965 | 2,140 | 34 | **failed:** an error beside a healthy copy (10); two passed pipes' bytes unread (23); 1 wait of limit C |
| `3fdc0255` | 125, mixed | 59,758 | 1,291 | 9 | **failed:** 4 streams' saved bytes unread (23) and 12 long waits, after a forgotten verdict |
| `8d2ce46d` | 260, half of all kinds | 117,065 | 2,815 | 33 | passed |
| `8d2ce46d` | 235, the other half | 109,161 | 2,534 | 16 | **failed:** 2 waits of limit C; 3 calls waited for a second copy until the healing |
| `8d2ce46d` | 70, wrong MTUs | 34,416 | 678 | 4 | **failed:** 1 call waited for a second copy until the healing |
| `8d2ce46d` | 65, isolations | 31,445 | 669 | 4 | **failed:** 1 wait of limit C |
| `8d2ce46d` | 65, pauses | 31,297 | 668 | 4 | passed |
| `8d2ce46d`, changed recorder | 110, isolations, partitions, a wrong MTU and pairs | 53,712 | 1,085 | 10 | **failed:** 8 waits of limit C |
| `8d2ce46d`, changed recorder | 120, a storm, wrong MTUs, an isolation and pairs | 54,304 | 1,143 | 27 | **failed:** 2 waits of limit C |
| `c85ebf10` | 55, short and long pauses, a short cut and a kill | 26,643 | 581 | 4 | passed |
| `21df2413` | 480, mixed | 110,012 | 4,858 | 39 | **failed:** 4 late errors, to 7.2 s (13); 9 long waits (14); 1 slow move (20) |
| `21df2413` | 400, wrong MTUs, pauses, isolations, restarts of the arbiter, pairs, storms and no UDP | 85,978 | 2,045 | 87 | **failed:** 2 late errors, to 7.0 s, in a partition with an isolation |
| `af89768a` | 270, mixed | 80,135 | 2,760 | 35 | **failed:** 4 waits of limit C (13, 14); 1 write timed out after 12 s on slow links (14) |
| `af89768a` | 70, wrong MTUs | 22,314 | 682 | 4 | **failed:** 1 error beside a healthy copy (10) |
| `af89768a` | 70, isolations | 12,153 | 645 | 4 | **failed:** 2 waits of limit C (13) |
| `af89768a` | 70, pauses | 24,426 | 720 | 4 | passed |
| `af89768a` | 70, restarts of the arbiter | 30,887 | 782 | 8 | passed |
| `af89768a` | 70, pairs | 23,880 | 683 | 8 | passed |

### An outside recorder

It has 8 nodes in 4 zones and 3 members, reads on after a refusal, calls `recover`, and takes a silent wait for a verdict for a broken promise. Whoever ran it had written none of the code.
Its status is 0 if all held, 1 if a promise broke, 2 for no verdict, and 3 for misses only within limit B or C. The seed fixes the faults, and not the timing.
Each node keeps two jobs going, of the kinds under *load*, and asks for 1.5 moves a second. *Starved* counts the half seconds in which a daemon waited over 0.2 s for a processor; the recorder calls a round overloaded from about four for each of its seconds.
All builds are release builds without link-time optimization. No round was repeated on the same code.

| commit | seed | seconds | load | faults | saved writes | moves | starved | status |
| --- | --: | --: | --- | --- | --: | --: | --: | --- |
| `6bbb84aa` | 201 | 300 | passed ends | 21 one-way cuts | 27,395 | 2,815 | 990 | 0 |
| `6bbb84aa` | 202 | 270 | FIFOs with one or two readers | 19 one-way cuts | 35,280 | 2,564 | 2,728 | **1,** overloaded: an opening took 5.12 s (14); 2 errors beside a healthy copy (10) |
| `6bbb84aa` | 203 | 240 | shared pipes, with and without a backlog | 17 one-way cuts | 86,716 | 2,368 | 2,364 | 0, overloaded |
| `6bbb84aa` | 204 | 240 | backlogs, FIFOs with one reader, stalled readers | 16 partitions, wrong MTUs and pauses | 58,681 | 2,182 | 1,223 | 0, overloaded |
| `da323e69` | 205 | 210 | all kinds | 12: wrong MTUs, no TCP, no UDP, loss, slow links, cuts with a way round | 72,351 | 2,380 | 2,646 | 0, overloaded, at idle priority |
| `d735b974` | 206 | 620 | all kinds | 64: every kind, and pairs | 280,607 | 6,712 | 833 | 0 |
| `d735b974` | 207 | 270 | FIFOs, backlogs, passed ends, listeners | 32: racks, and pairs of a node's fault with another's or the arbiter's | 91,000 | 2,555 | 444 | **1:** 2 sharers got `CutOff` without end (14, 20); 2 ends came with an error (10). 1 stream's bytes only `recover` gave (limit C) |
| `d735b974` | 208 | 190 | FIFOs, backlogs, passed ends | 24: a cut or a pause, and then another node's death | 63,573 | 1,646 | 768 | **1:** 1 sharer got `CutOff` without end (14, 20); 1 end came with an error (10); 1 process vanished (19) |
| `e0b585d8` | 209 | 330 | all kinds | 27, drawn from every kind, and pairs | 192,402 | 3,546 | 0 | 0 |
| `e0b585d8` | 210 | 330 | all kinds | 20, of the kinds of seed 205 | 213,408 | 3,885 | 7 | 0 |
| `e0b585d8` | 211 | 330 | passed ends | 24 one-way cuts | 51,889 | 3,240 | 0 | **1:** the receivers of 2 passed pipes never got their saved bytes (23) |
| `e0b585d8` | 212 | 330 | shared pipes, backlogs, FIFOs | 27 one-way cuts, partitions, pauses and restarts of the arbiter | 269,039 | 3,369 | 63 | 0 |
| `ca98afab` | 301 | 450 | all kinds | 56: drawn from every kind, and pairs | 208,854 | 4,778 | 499 | 0 |
| `ca98afab` | 211 | 330 | passed ends | 24: `one-way` | 47,979 | 3,234 | 146 | 0 |
| `1d2b4d4e` | 208 | 170 | FIFOs, backlogs, passed ends | 20: `one-way+power`, `isolate+kill`, `pause+power` | 62,747 | 1,577 | 888 | **1,** overloaded: 1 error beside a healthy copy (10) |
| `1d2b4d4e` | 303 | 230 | backlogs, shared pipes | 16: `one-way` | 86,919 | 2,319 | 2,959 | **1,** overloaded: 1,024 saved bytes were never read (1, 8, 23) |
| `1d2b4d4e` | 302 | 200 | FIFOs, FIFOs with one reader | 14: `one-way` | 63,852 | 2,016 | 1,865 | 0, overloaded |
| `be48dd48` | 304 | 170 | backlogs, FIFOs with one reader, stalled readers | 11: `partition`, `mtu-out`, `pause` | 59,021 | 1,774 | 646 | 0 |
| `be48dd48` | 207 | 270 | FIFOs, backlogs, passed ends, listeners | 31: `zone`, `one-way+power`, `kill+arbiter-restart`, `isolate+arbiter-restart`, `pause+arbiter`, `one-way+arbiter-restart` | 57,664 | 2,531 | 1,335 | 3, overloaded: 237,568 bytes only `recover` gave (limit C) |
| `be48dd48` | 305 | 130 | listeners, socket pairs, many writers | 9: `one-way` | 16,050 | 1,269 | 1,455 | 0, overloaded |
| `be48dd48` | 307 | 170 | backlogs, FIFOs with one reader, passed ends | 16: `borderline` | 22,090 | 1,701 | 2,185 | 0, overloaded |
| `be48dd48` | 306 | 130 | passed ends | 9: `kill`, `power`, `pause` | 9,060 | 1,245 | 888 | 0, overloaded |
| `a58ee158` | 308 | 230 | backlogs, shared pipes | 16: `one-way`, `isolate` | 58,029 | 2,211 | 3,160 | **1,** overloaded: 6 ends came with an error (10, 15); a read took 5.10 s (14) |
| `a58ee158` | 303 | 230 | backlogs, shared pipes | 16: `one-way` | 55,668 | 2,211 | 3,178 | **1,** overloaded: 8 ends came with an error (10, 15) |
| `4021da40` | 301 | 450 | all kinds | 56: drawn from every kind, and pairs | 169,174 | 4,699 | 1,712 | 0 |
| `4021da40` | 303 | 230 | backlogs, shared pipes | 16: `one-way` | 88,561 | 2,308 | 2,694 | **1,** overloaded: 5 ends came with an error (10, 15) |
| `4021da40` | 208 | 170 | FIFOs, backlogs, passed ends | 20: `one-way+power`, `isolate+kill`, `pause+power` | 84,460 | 1,589 | 210 | **1:** 2 ends came with an error, after a sharer's death (15) |
| `a167e6e0` | 502 | 250 | all kinds | 21: drawn from every kind, and pairs | 132,050 | 2,640 | 7 | 0 |
| `a167e6e0` | 503 | 170 | backlogs, shared pipes | 12: `one-way` | 136,370 | 1,716 | 887 | **1,** overloaded: 27 reads got `Skipped` |
| `d50f6ed8` | 505 | 240 | all kinds | 35: drawn from every kind, and pairs | 135,725 | 2,531 | 11 | 0 |
| `d50f6ed8` | 507 | 150 | passed ends, FIFOs, FIFOs with one reader | 10: `one-way`, `kill`, `power` | 79,018 | 1,536 | 14 | **1:** 1 read got `Skipped` |
| `54d37f33` | 510 | 200 | all kinds | 33: drawn from every kind, and pairs | 34,873 | 1,848 | 1,569 | 2, overloaded: a move took 5.1 s (20) |
| `dc7feb76` | 513 | 240 | all kinds | 35: drawn from every kind, and pairs | 92,353 | 2,388 | 1,038 | **1,** overloaded: 3 sharers got `CutOff` without end (14, 20) |
| `dc7feb76` | 516 | 150 | passed ends, backlogs, FIFOs | 10: `one-way`, `power`, `pause` | 61,285 | 1,502 | 952 | **1,** overloaded: 6 reads got `Skipped` |

Seeds 207 and 208 had other lists of faults the second time, of the same kinds. From `ca98afab` on, two rounds at a time shared ten cores.

### The project's recorder

It has 12 nodes and 3 members, and plays one plot a round. "The usual three" are those of `scripts/test`: `mid-move-crash`, `partition` and `drain-bystander`.

| commit | plots | writes | moves | faults | result |
| --- | --- | --: | --: | --: | --- |
| `ea31892` | six, as below | | | 0 | **did not start:** the nodes agreed on no roster |
| `ea31892` | `lone-reader-out`, `streamer-dies`, `process-kill`, `partition`, `wrong-mtu`, `arbiter-restart` | 44,187 | 640 | 6 | **failed:** saved bytes lost 3 times (1); a false end (6) |
| a draft of `09589c4` | `lone-reader-out`, `partition`, `wrong-mtu` | 21,103 | 296 | 3 | **failed:** a write waited 7.4 s in a partition, before the rules knew the wait for a verdict |
| a later draft | the usual three | 24,248 | 313 | 3 | passed |
| that draft | `partition`, four times | 21,816 | 292 | 4 | passed |
| `80f0633` | the usual three | | | 3 | **failed:** reads on the far side of a cut waited for all of its 6.5 s; its counts were not kept |
| `c6631b3` | the six, `mid-move-crash` and `drain-bystander` | 35,502 | 782 | 8 | **failed:** 21 slow calls and moves around a wrong MTU, on two starved cores; a refused move of a process that it had killed; `serve` refused clients after its node died (45) |
| `45155d0` | `serve-home-dies` and `serve-home-out`, twice each | 26,000 | 360 | 4 | **failed:** `serve` ended with its node, twice |
| `55c3c08` | the usual three | 15,381 | 332 | 3 | **failed:** a Python read that a signal interrupted skipped 4,800 bytes (5) |
| `e2f022a` | `serve-home-dies` twice, `drain-bystander` | 14,330 | 263 | 3 | passed |
| `73c6590` | the usual three | 24,121 | 291 | 3 | passed |
| `73c6590` | the usual three | 24,163 | 300 | 3 | passed |
| `73c6590` | the usual three | 25,896 | 305 | 3 | passed |
| `73c6590` | the usual three | 25,296 | 302 | 3 | passed |
| `1751dd6` | the usual three | 24,496 | 300 | 3 | passed |
| `1751dd6` | the usual three | 25,714 | 291 | 3 | passed |
| `bf66d97` | the usual three | 23,875 | 292 | 3 | passed |
| `bf66d97` | all 48 | 306,602 | 5,507 | 48 | **failed:** 2 moves that awaited a verdict. A time limit outside the audit also sent SIGTERM to the clients of one round, which gave 86 findings |
| `b5d7ddd` | the usual three | 18,234 | 291 | 3 | passed |
| `b5d7ddd` | the usual three | 19,956 | 311 | 3 | passed |
| `b5d7ddd` | the usual three | 21,707 | 303 | 3 | passed |
| a draft of `ac5b185` | the usual three | 17,315 | 311 | 3 | passed |
| `ac5b185` | `partition`, four times | 18,034 | 262 | 4 | **failed:** a move that awaited a verdict |
| `0e40a4b` | the usual three | 19,113 | 293 | 3 | passed |
| `0e40a4b` | `partition` twice, `without-arbiter` | 14,059 | 227 | 3 | passed |
| `0e40a4b` | the usual three | 14,565 | 291 | 3 | passed |
| soon after `5338440` | `partition` eleven times, `without-arbiter` three times | | | 14 | **failed:** 2 writes stalled for 5.4 and 6.0 s; 1 false alarm. Its counts were not kept |
| `f220333` | 16 of all 48 | 121,762 | 1,921 | 16 | passed, with 1 late error of a known issue (13) |
| `f220333` | 16 more | 94,092 | 1,785 | 16 | passed |
| `f220333` | the last 16 | 79,665 | 1,608 | 16 | passed |
| `f220333` | the usual three, `partition` twice more, `without-arbiter`, `storm` | 50,128 | 651 | 7 | passed |
| `9760294`, with the rules of `6a04298f` | `partition` eight times, `without-arbiter` four times, `arbiter-restart`, `out` | 96,802 | 1,242 | 14 | passed |
| the same, changed to defer every write | nine plots of crashes, kills, drains and floods | 27,152 | 1,006 | 9 | passed |
| the same, a debug build on three cores | `partition` eight times | 31,879 | 526 | 8 | passed |
| the same, a debug build on three cores | `partition` eight times, `mid-move-crash` | 38,792 | 687 | 9 | passed |
| `6a04298f` | ten, with the usual three | 76,696 | 990 | 10 | passed |
| `278c27c4` | twenty others | 168,737 | 2,260 | 20 | passed, with 1 late error of a known issue (13) |
| `c583f42a` | twelve, with the usual three | 98,706 | 1,244 | 12 | passed |
| `8d2ce46d` | ten, with the usual three | 89,433 | 1,066 | 10 | passed |
| `8d2ce46d` | five others | 43,694 | 572 | 5 | passed |
| `c85ebf10` | `mid-move-crash`, `partition`, `brief` | 22,690 | 331 | 3 | passed |
| `21df2413` | all 48 | 264,439 | 5,389 | 48 | **failed:** 3 late errors, of 5.3 and 5.5 s on throttled nodes and 6.95 s after a crash on a slow link; a write of 6.9 s, frozen in a move across a partition |
| a draft of `25748f63`, on crowded cores | six | | | 6 | **failed:** 9 findings of lateness, and none about delivery |
| `af89768a` | nine, with the usual three | 72,742 | 1,007 | 9 | **failed:** 1 write waited 9.4 s for a second copy, until the healing |
| `af89768a` | `partition` and six others | 42,551 | 687 | 7 | passed |
| `af89768a` | `partition` twice, `serve-home-out` | 16,044 | 218 | 3 | passed, with 2 findings within limit C |
| `1d2b4d4e`, seed 407, on two cores | `arbiter-restart`, `out`, `arbiter`, `off-the-roster`, `serve-home-out`, `lone-reader-out` | 27,937 | 914 | 8 | passed |
| `1d2b4d4e`, seed 405 | `arbiter-restart`, `out`, `partition`, `without-arbiter` | 33,588 | 584 | 6 | passed |
| `be48dd48`, seed 408, on two cores | `mid-move-cut`, `out`, `partition`, `overlap`, `serve-home-dies`, `rolling-restart`, `drain-bystander`, `cut` | 21,098 | 832 | 8 | **failed:** 1 error, 7.6 s after a healing (15) |
| `4021da40`, seed 408, on two cores | `mid-move-cut`, `out`, `partition`, `overlap`, `serve-home-dies`, `rolling-restart`, `drain-bystander`, `cut` | 31,904 | 823 | 8 | **failed:** a writer was still refused 6.7 s after a healing (20); 2 errors, 7.1 s after it (15) |
| `d50f6ed8`, seed 506 | `mid-move-crash` and `mid-move-cut` twice each, `partition`, `drain-bystander`, `process-kill`; and four of sockets, with 1,169 whole connections | 29,262 | 840 | 11 | **failed:** a drain did not end, which gave 9 more findings in the next round; 1 late error (13) |
| `54d37f33`, seed 512, at idle priority | five of sockets | | | 0 | **did not start:** the nodes were still waiting for the arbiter |
| `dc7feb76`, seed 514 | `mid-move-crash`, `mid-move-cut`, `partition`, `serve-home-dies`, `rolling-restart`; four of sockets, with 923 whole connections; and six of jobs | 17,543 | 644 | 15 | **failed:** 5 waits of connections, of 5.5 to 8.4 s (20) |
| `07fc83a4`, among the tests | `mid-move-crash` | 3,824 | 129 | 1 | **failed:** 1 false alarm of a step in two places |
| `51935e2a`, seed 517, beside another cluster | `mid-move-crash`, and three of jobs | 5,001 | 225 | 4 | **failed:** 9 moves took 5.7 to 9.9 s, while daemons waited up to 2.5 s for a core |

### Jobs

These are the plots that are named `jobs-`. Between them the runs played all 24, on three cores of a busy machine. A job rightly fails if it loses a stage.

| commit | seed | rounds | whole jobs | failed | keepers' moves | result |
| --- | --: | --: | --: | --: | --: | --- |
| `a167e6e0` | 500 | 2 | 37 | 1 | 41 | passed |
| `a167e6e0` | 501 | 21 | 285 | 29 | 423 | **failed:** a job lost 267,952 saved bytes (81, 82); 2 more failed needlessly (81); 2 outlived their removal (83); 1 false alarm |
| `fafa29fb` | 508 | 10 | 116 | 21 | 185 | **failed:** 8 failed needlessly, of which one lost 4,096 saved bytes; 1 outlived its removal; 1 got an id though no stage had started |
| `dc7feb76` | 514 | 6 | 95 | 3 | 173 | no finding, and no round without the arbiter |
| `51935e2a` | 517 | 3 | 23 | 5 | 66 | **failed:** 1 failed needlessly |

### Fast pipelines of real programs

A script that is not in this repository runs ten lines under `run --churn`, with `balance` beside them, and compares their output with bash's. They have `sed`, `awk`, `sort`, `xz`, Perl, Python,
and a program whose threads keep rewriting, dropping and mapping pages, and check each. The cluster and the faults are those of `scripts/audit`.

| commit | seed | faults | moves | by a twin | status 0, all with bash's bytes | status 125 | of those, with no prefix of bash's bytes |
| --- | --: | --: | --: | --: | --: | --: | --: |
| `d50f6ed8` | 504 | 5 | 202 | | 19 | 2 | 0 |
| `54d37f33` | 509 | 8 | 333 | 332 | 61 | 4 | 2 |
| `54d37f33` | 511 | 21 | about 560 | 546 | 56 | 16 | 1 |
| `dc7feb76` | 515 | 18 | about 450 | 440 | 36 | 13 | 3 |

The last four of those six differed only in their last line: a stage took the loss of its writer for the end of its input, and passed half a line on. That is limit G. The output of the first two was not kept.

The check itself was wrong. If a stage before `sort` is killed, bash's own output is no prefix of the whole line's either. So `scripts/audit` now ends every second pipeline in `sort -rn`, and holds one
that failed against bash on the input as far as it got. With seed 509 and eight faults it had 280 moves of stages and no finding. That is not the run above again, since that script was not kept.

### Programs' own sockets, and services

These are the plots of `scripts/audit` that are named `sockets-`. Between them the runs played all 24; seed 409 is `sockets-arbiter` three times. Most failed connections were tries at a door whose node was out.

| commit | seed | rounds | cores | whole connections | failed | MB heard | result |
| --- | --: | --: | --- | --: | --: | --: | --- |
| `ca98afab` | 400 | 5 | 2 | 1,097 | 254 | 834 | **invalid:** 995 findings, as the recorder took a moved program's clock for the machine's |
| `ca98afab` | 402 | 10 | 2 | 2,392 | 265 | 1,823 | **failed:** 3 false alarms |
| `ca98afab` | 403 | 12 | 2 | 2,708 | 40 | 2,011 | **failed:** 4 waits of 6.1 to 8.7 s (74); 13 false alarms |
| `ca98afab` | 401 | 5 | 10, shared | 1,404 | 487 | 1,117 | passed |
| `ca98afab` | 404 | 12 | 2 | 2,605 | 472 | 1,932 | passed |
| `ca98afab` | 406 | 10 | 2 | 2,072 | 31 | 1,533 | passed |
| `be48dd48` | 409 | 3 | 2 | 918 | 6 | 718 | **failed:** 7 waits of 6.9 to 8.1 s (74); 6 false alarms |
| `965b11b8` | 409 | 3 | 2 | 907 | 6 | 695 | **failed:** 7 waits of 6.9 to 7.5 s (74) |
| `4021da40` | 403 | 12 | 2 | 2,712 | 49 | 2,069 | **failed:** 4 waits of 6.9 to 7.3 s (74) |

### A tester's own recorder

It speaks the local API itself, with timeouts, cancelled and chained writes, loans, ends passed within passed ends, and `recover`. No bug was planted to test its checker. From its seventh run on it does not poll after a loan.

| commit | seconds, kinds | nodes | writes | moves | faults | result |
| --- | --- | --: | --: | --: | --: | --- |
| `21df2413` | 15, calm | 5 | 3,440 | 192 | 0 | passed |
| `21df2413` | 80, resets, stutters and cuts | 5 | 30,147 | 1,038 | 7 | **invalid:** its cut with a way round had none on five nodes |
| `21df2413` | 120, what is no fault, and a drain | 8 | 100,490 | 2,854 | 10 | **failed:** 3 false alarms, at the close of a socket whose peer had died |
| `21df2413` | 240, single faults, and pauses of up to 35 s | 8 | 193,353 | 4,113 | 20 | **failed:** 1 such false alarm. The checker was mended |
| `21df2413` | 200, quick restarts | 4 | 159,986 | 2,710 | 27 | **failed:** a borrower hung (14) |
| `21df2413` | 100, as a user with quotas, and a budget of 64 MiB | 4 | 26,593 | 1,346 | 7 | **failed:** 2 borrowers hung |
| `21df2413` | 60, listeners, under what is no fault | 5 | 15,715 connections | 1,767 | 5 | passed |
| `21df2413` | 200, single faults and wrong MTUs | 3 | 95,578 | 2,371 | 14 | **failed:** 8 streams had bytes that only `recover` gave (1), 7 at a wrong MTU and 1 at a pause |
| `21df2413` | 280, single faults, with tighter excuses | 6 | 229,263 | 4,741 | 23 | passed |
| `21df2413` | 230, storms, pairs and restarts of the arbiter | 8 | 82,159 | 2,766 | 53 | **failed:** 2 clean ends before bytes that only `recover` gave (6) |
| `21df2413` | one pause of 17 minutes | 4 | 9,453 | 57 | 1 | passed |
| `21df2413` | one cut of 17 minutes | 4 | 10,210 | 111 | 1 | **failed:** a borrower hung |
| `af89768a` | 130, single faults and wrong MTUs | 3 | 126,539 | 2,881 | 10 | **failed:** 4 streams had bytes that only `recover` gave, after an error |
| `af89768a` | 110, resets, stutters, a cut, a drain, a restart and a storm | 8 | 89,477 | 2,963 | 24 | passed |

### Testers' scripts

Each plays one story on real nodes.

| commit | story | runs | result |
| --- | --- | --: | --- |
| `21df2413` | A sharer is cut off in a read. | 7 | **failed** in 4: 19 of 48 streams lost saved bytes (1, 6, 8). One other cut and 2 controls passed |
| `21df2413` | A brief pause, or another fault, of the holder of thousands of FIFOs, in two scripts. | 15 | **failed:** a storm of failovers (14, 20, 51). Three runs were stopped or timed out, and one was over the budget before it began |
| `21df2413` | Names are closed and taken again while members are killed. | 4 | **failed** in 2: 10 false `NameInUse` in 11 kills (28, 30). The 2 controls passed |
| `21df2413` | A borrower waits for the end. | 3 | **failed** in 2: it hung (14). The control passed |
| `21df2413` | 472 TCP conversations at doors, with slow readers, killed workers, 135 moves and 3 killed nodes. | 1 | passed |
| `21df2413` | 46,763 exceptions from a signal's handler in Python's calls. | 2 | passed |
| `21df2413` | The arbiter restarts under 20,000 and 100,000 names. | 2 | passed |
| `21df2413` | A process with many ends moves. | 3 | passed; with 3,000 FIFOs it took 9.2 s |
| `21df2413` | 40,000 sockets lose their peers' machine. | 1 | Every byte came, and the loss after 5.0 s, which is at the limit |
| `af89768a` | Sharers of 30 streams read on after `CutOff`: under two cuts; under three faults, with moves, loans and `recover`; and under a cut with a pause of another node. | 3 | passed |
| `af89768a` | A sharer is cut off in a read. | 1 | passed: none of 6 streams lost a byte |
| `af89768a` | A sharer that was cut off reads a duplicate, with and without the original. | 2 | **failed** in both: a byte out of order, and a byte that no read gave (5, 8) |
| `af89768a` | A pause of 1.2 s of the holder of 20,000 FIFOs. | 1 | **failed:** calls took up to 6.3 s (14). There was no storm: all was calm after 15 s, and no node had over 189 MB |
| `af89768a` | Names are closed and taken again while members are killed. | 1 | passed: 15,518 names, 6 kills |
| `af89768a` | A borrower waits for the end. | 1 | passed |
| `af89768a` | Two nodes are drained after a sharer's machine has lost power. | 1 | passed |
| `af89768a` | 419 TCP conversations at doors, with 143 moves and 2 killed nodes. | 1 | passed |

## What the failures were

**The skipped bytes** were [the signal that comes as a read returns](bug-signal-as-a-read-returns-loses-its-bytes.md). A reader like the audit's, with its timer aimed at the moment of the return,
lost 298 reads to 53,310 interruptions with the library of `da73d69`, and none to 52,716 with that of `73c6590`.

**The errors after 6.5 s or more** came to a reader on an isolated node that had a copy of a shared stream. In the three that were traced the node had logged that it waited for a verdict,
and the read ended once the cut had healed. That is the wait of limit C. The records of the earlier ones were not kept.

**The bytes of a passed end** are a [known issue](bug-last-reader-away-from-both-copies.md). The 256 bytes look like a [forgotten verdict](bug-no-verdict-loses-saved-bytes.md), but were not traced.

**The paused sharers** were on a node that stood still for 4.2 s. The queue went on with a third sharer, gave the two up, and half a second later died with that sharer's node.
The project's checker allows this, since the two were parted from the queue by a fault of their own node. The independent one counts every saved byte that a living reader did not get.
It is a [known issue](bug-given-up-sharer-misses-the-last-bytes.md).

**The run on crowded cores** took up to 20 s for a move, and clients of `serve` queued for over 30 s for its five workers. Its error beside a healthy copy came while the holder
could get no verdict. The rest was not traced. The next run had the same kinds of fault on cores that were not crowded, and none of these.

**The audit of `16aec8c`** had six runs, of which three failed. None was repeated. No byte came twice, out of order or on the wrong stream, and none was lost in silence. Each finding was traced:

- The 6,144 bytes: a holder's node was killed while all of the arbiter was dead. That came back on old disks, and the standby gave up as the node returned. Its reader got `Lost`.
  This is the [forgotten verdict](bug-no-verdict-loses-saved-bytes.md).
- The long wait: a writer's node got a wrong MTU, and the holder's lost TCP 2.8 s later. The readers heard of the lost writer 9.1 s after the first fault.
  This is the [second fault](bug-a-second-fault-delays-an-error.md).
- Three reads on an isolated holder, whose stream had readers elsewhere, ended after about 7 s. The node had logged its wait for a verdict, as limit C allows.
- A FIFO's only reader, on an isolated holder, got its bytes after 6.6 s. That was new: [a refused move had left it waiting](bug-refused-move-leaves-a-reader-waiting.md).

**The audit from `bf66d97` on** found no byte twice, out of order, on the wrong stream or lost in silence. Daemons waited up to half a second for a processor, which explains none of these:

- The unread pipes lay in a stream one of whose copies lost power while all of the arbiter was dead: the [forgotten verdict](bug-no-verdict-loses-saved-bytes.md) again.
- The 212,992 bytes: all of the arbiter restarted, and the newest standby was killed 2.4 s later. The holder, whose node had no fault and had a reader, waited 0.1 s for a verdict and
  failed the stream as the standby's node came back. That fits the forgotten verdict of limit C. This recorder does not call `recover`, so whether the bytes were offered there was not seen.
- Two readers waited 5.7 s for the end of a stream, and one 9.4 s for the loss of a writer, while another end's node had a wrong MTU. That is the [path that passes only heartbeats](bug-idle-path-goes-unnoticed.md).
  In the second case the reader kept moving, and the holder with it. The holder at the time of the fault gave the writer's node up in 4.6 s, but had by then handed the stream on.
- Reads on an isolated holder waited for the healing, three times, after a [refused move](bug-refused-move-leaves-a-reader-waiting.md). Once there were three readers, all on that node.
- Five reads waited while their stream awaited a verdict, as limit C allows. Of the six waits under two faults one job was traced: its holder had the wrong MTU as the arbiter restarted.
- The two writes were on connections with both ends on the node that had the wrong MTU. A node that reaches no other saves nothing, so they had to wait.
- The moves that awaited a verdict [now end within 5 s](bug-a-move-waited-for-a-verdict.md), and the audit's rule is as it was.

**The audit of `f220333`** had thirteen runs, and none was repeated. No saved byte went unread, and none came twice, out of order or on the wrong stream. Eight of the independent recorder's nine runs failed,
all for waits but one, which failed for a refusal. Each cluster had three or four cores, and its daemons waited up to 0.6 s for one.

- A reader on the holder's node waited 6.5 s, until the healing, for the bytes of a pipe that it had just received. That was new: [a passed end needs a verdict](bug-a-passed-end-waits-for-a-verdict-beside-its-holder.md).
- Six reads on a node that was cut off with a copy of a shared stream ended after about 7 s. Each node had logged its wait for a verdict, as limit C allows.
- Two calls were on a connection with both ends on a node without TCP. A node that reaches no other saves nothing, so they had to wait.
- Twelve clients of `serve` gave up after 30 s in the queue for its five workers. These went on taking connections, but fewer than came. That is overload.
- Two moves took 5.1 and 5.5 s with no fault, while those around them took up to 4 s. That looks like overload too.
- After a wrong MTU had healed, a move to that node took another 5.1 s, and a read, which waited for a move of its writer and then for its own, 5.7 s. Whether only the starved cores did that was not shown,
  until [later runs](bug-slow-moves-after-a-wrong-mtu-heals.md) did.
- The refused move was of a reader whose writer had just crashed. A move gives way to a loss that waits to be told, and the reader had its error 40 ms later. This recorder does not count a process's crash as a fault.
- The project's recorder met the [path that passes only heartbeats](bug-idle-path-goes-unnoticed.md) once. It put 23 more findings within limits A, B, C and F.

**The rounds after `5338440`** ran on three crowded cores. One write spanned two slow moves, and the other waited behind unread bytes and then for its reader's move, which took 4 s in the partition.
The false alarm was [a fault of the audit](bug-the-audit-took-a-slow-poll-for-a-late-error.md).

**The audit from `9760294` on** gave each cluster six cores of its own, but for the two runs that say otherwise. The independent recorder keeps about 3.6 busy, so on three it had overloaded its nodes.
The slow moves and the queues at `serve` did not come back. No run was repeated, and no byte came twice, out of order or on the wrong stream. The independent recorder's findings were these:

- Every finding of a late error, and every long wait but one, was on a shared stream whose copy had logged its wait for a verdict, with a reader away from the holder. That is limit C.
- The other long wait was for the loss of a writer behind a wrong MTU, which came 5.9 s after the fault and 4.5 s after the first byte that could not cross. That is the [path that passes only heartbeats](bug-idle-path-goes-unnoticed.md).
- The 409,600 bytes, and the four streams at `3fdc0255`: a machine with one copy lost power as the arbiter restarted. That is the [forgotten verdict](bug-no-verdict-loses-saved-bytes.md) of limit C. This recorder does not call `recover`.
- The three passed pipes before that lay in messages on their holder's node, and [needed a verdict](bug-a-passed-end-waits-for-a-verdict-beside-its-holder.md), which `e6dd6578` has since cured. Two were lost with a forgotten verdict.
  The first kept its bytes, but the recorder took `ArbiterUnavailable` for final. A changed copy of it reads again after that and after `CutOff`, and the wait goes on counting.
- The error beside a healthy copy was new: [an inbox swapped to a node with a wrong MTU](bug-an-inbox-swaps-to-a-node-with-a-wrong-mtu.md).

No promise is broken by this, but it is slow: a node that has been cut off offers its copies to the dead former runs of restarted nodes. While it waits for those, it stays out of step with the living for the full 2.6 s, and logs each as a lost node.

**The audit of `8d2ce46d`** had nine runs, two at a time on six cores each, and none was repeated. The machine was busy, and daemons waited up to half a second for a processor.
The independent recorder ran five times as it was written, and met each of its 28 kinds of fault. It then takes `CutOff` for final. Two runs used the changed copy, which reads on after that error,
but is looser in that it does not record a read's `ArbiterUnavailable`. No rule found a saved byte unread, or one that came twice, out of order or on the wrong stream. Five of the seven runs failed, all for waits:

- Thirteen calls on six shared streams waited for 5.3 to 7.1 s, until a healing or a restart. A copy of each stream had logged its wait for a verdict, with a reader away from the holder. That is limit C.
  In one, a partition left the holder with most nodes but one member, and the standby won on the other side. In another, the holder lost power as the arbiter restarted, and the stream ended with `Lost`.
  Its last saved write, of 1,024 bytes, was never read, though a sharer on a healthy node was waiting. The recorder allows that as the one read of the sharer that died with the holder.
  It fits the [forgotten verdict](bug-no-verdict-loses-saved-bytes.md) as well. The recorder does not call `recover`, so whether the bytes were offered there was not seen.
- Four calls, of up to 9.3 s, were on connections with both ends on a node with a wrong MTU. A node that reaches no other saves nothing, so they had to wait. They then succeeded, and had no error meanwhile.

Every other error that was owed came within 4.5 s. A later change of the mesh, in `c85ebf10`, had only two short runs, one of the unchanged recorder and one of the project's.

**The audit of `21df2413`** ran on six cores, on which most of its runs overlapped, so its late errors are less certain than its lost bytes. As far as they were traced, they were waits of limit C, second faults, or on starved or throttled nodes.
The independent and the project's recorder found no lost byte, and the latter put 22 more findings within limits A, B, C and F. The tester's own recorder and scripts found four new bugs:

- [A clean end hid the bytes of a read that was cut off](bug-a-clean-end-hid-a-refused-reads-bytes.md). Both other recorders had passed that, since they allowed one read to any sharer that got `Lost`. The independent one still does.
- [A brief pause started an endless storm of failovers](bug-a-brief-pause-started-an-endless-failover-storm.md).
- [A closed name was still in use after an election](bug-a-closed-name-was-in-use-after-an-election.md).
- [A borrower was never woken for the end](bug-a-borrower-never-saw-the-end-as-readable.md).

**The audit of `af89768a`** had 22 runs, three at a time on six cores each, and none was repeated. The machine was busy, and daemons waited up to half a second for a processor. Eight runs failed.
No byte came twice, changed or on the wrong stream. The only bytes out of order, or that nobody got, were those of the known issue of the [duplicate](bug-a-duplicate-reads-past-kept-bytes.md). The other findings were these:

- Six calls on four shared streams waited for 6.5 to 6.9 s, until the healing. A copy of each stream had logged its wait for a verdict. That is limit C.
- One write was to a pipe that had been made on an isolated node. A node that reaches no other saves nothing, so it had to wait.
- The write that timed out followed one of 1,024 cells, which its reader was still taking, on slow links and in a move of 6.8 s.
- The error beside a healthy copy: a new FIFO's queue went to its first reader's node just as that got a wrong MTU. Its standby did not take over. A write failed as unknown, and was read once, and two openings that began during the fault got `Lost`.
  No other reader had opened it yet, so the write's error may be right. It was traced no further.
- The bytes that only `recover` gave were on their way to a sharer that was cut off or paused. Another sharer got an error, and recovered them as maybe delivered before the healing. So they were not lost, and no end hid them.
- The holder of 20,000 FIFOs is the [known issue](bug-a-brief-pause-started-an-endless-failover-storm.md) that each stream fails over by itself.

**The audit from `6bbb84aa` on** began with the loads and faults at which `b43c8858` had failed in the same recorder: 5 passed ends had lost their saved bytes, 39 errors were late, and 3 calls had waited in silence.
None of those came back in seeds 201 to 204, but see seed 211. The rounds were shorter, though: the passed ends met 21 cuts here, and 58 there. Two rounds at a time were too many for seven cores. Seed 202 failed, and lost no byte:

- The two errors were those of a FIFO's writers, whose only reader was cut off with the holder. A second reader began to open it 1.3 s into the cut, and got `Lost`. The recorder counts that one as a reader that was left,
  but nobody had the other end open, so the errors were owed (13). That is a false alarm, and the error beside a healthy copy at `af89768a` had the same shape.
- The opening was of a FIFO whose holder and only reader were cut off. Its process was in a move of its own from 3.1 to 4.7 s after the call began, and had `Lost` 0.4 s after that. That fits limit A, which the recorder grants only to a move that meets the fault.

From `da323e69` on, direct links are [datagrams](../docs/transport.md), and the recorder was written for TCP. It takes a node that passes no TCP, or no packet of over 1,400 bytes, for cut off, and so excuses that node's errors, though it demands none.
Its status therefore proves little about those two faults. The record of seed 205 shows that neither cuts a node off: in each such fault of 9.5 s, the node's programs saved 278 to 573 writes, 45 to 90 of them of over 1,400 bytes, and 25 to 27 moves to or from it completed.
The record was then checked again with neither counting as a cut. That left three findings, all openings by name that a node without TCP refused with `ArbiterUnavailable`. Those are right, as the arbiter is reached by TCP.
Seed 210, on quiet cores, passes that stricter check too. Under the wrong MTU its slowest small writes on that node took 2.1 to 3.8 s.

Seed 207 had three findings:

- **Two sharers never got their final error.** An empty FIFO's holder could send nothing for 6.5 s, and its standby lost power a second into that. The holder left the stream after 4.2 s. Both sharers, of which one was on the holder's own node,
  then got `CutOff` at every read. One still did 107 s after the healing, in a healthy cluster; the other had died with a later node. Every saved byte had been read. Limit J does not cover this, as the holder's node never died.
  A guess is that the sharers cannot rule out that the standby won and handed the stream on. `declare-dead` was not tried.
- A sharer died in a read, and took 768 bytes with it, as 8 allows. All writers closed, and the two other sharers got `WriterLost` before their end. The last sentence of limit H now asks for that.
  The recorder is older than that sentence, and takes it for one sharer's death breaking the stream for the others (10).
- 259,840 bytes came only from `recover`, after a copy was killed as two members restarted. That is limit C.

Seed 208 aimed at the first of these, and met it in another form. Between them, the two rounds had it in 2 of their 7 one-way cuts with a loss of power.

- A sharer was cut off with the holder of a pipe that had a backlog. The standby won, handed the stream on, and lost power. The other sharers read every saved byte, and the stream ended cleanly.
  The first sharer still got `CutOff` 119 s after the healing, though it had meanwhile spent 30 s on the node where the stream ended.
- A sharer died in a read, with 256 bytes, and the other got `WriterLost`, as above.
- The process that vanished is a false alarm. Its daemon was killed 0.2 s after starting it, and its first call, 3 s later, failed as it should. The recorder looks back only 1 s for such a death.

The four rounds at `e0b585d8` ran side by side, on eight quiet cores each. Every error that they timed came within 4.6 s. Seed 211 failed twice in the same way, for 6,144 bytes each, and no node died:

- A pipe's reading end was sent in a message to a node that could hear but no longer send. The message arrived, and its sender's write failed as unknown. The receiver read the end, got `CutOff` until the healing, and then `Lost`, from `recover` too.
- The sender had kept its own descriptor, since its write had failed, and never read it. The queue followed the sender's moves, and outlived the receiver's `Lost` by 0.9 s, until the sender ended.
- So the likely cause, which was not traced in the code, is that the holder kept nothing for the passed end because another sharer was left. The sender could then have read the bytes, which was not tried.
  It may therefore be no more than a sharer that is cut off while another stays. But the only process that read got none of the saved bytes, so the round stands as failed.
  Each receiver also had a move refused in the cut, as in the losses at `b43c8858`. Whether that matters is not known.

Since then the simulator has shown [such a loss](bug-an-end-in-a-failed-message-lost-its-bytes.md), and [both kinds of endless `CutOff`](trails.md#a-straggler-at-a-dead-end). All but that of seed 207, which is limit J, are fixed.

## The audit from `ca98afab` on

No byte came twice, out of order, changed or on the wrong stream, and no loss looked like a close. One round lost saved bytes. The machine was busy and daemons waited up to half a second for a processor, which explains none of the first five findings.

- **1,024 saved bytes were lost with no death** (seed 303). A sharer beside a deaf and empty standby got a final `Lost` while the holder kept bytes for it. [That is fixed](bug-a-stale-copy-ended-its-sharers.md), and three such rounds since have lost none.
- **A writer was still refused after the healing** (seed 408 at `4021da40`, `drain-bystander`; open, with no test). Its node had a copy of a FIFO, and was isolated for 6.5 s. At the healing the node logged that the wait for a verdict was over, and the reader there got `Lost`.
  The writer went on getting `ArbiterUnavailable`, also from its close 6.7 s later. The record shows that a write ahead of its own was refused during the cut. Both libraries give such a failure to every later write and to the close, so as to leave no gap.
  So the stream had rightly ended for it, but under a cause that says to try again. The core, whose answer to that close would have been *unknown*, refused no such writer in 432 simulated runs.
- **Sharers got `WriterLost` though every byte was read** (seeds 303 and 308; [fixed](bug-an-unconfirmed-read-looked-like-a-lost-writer.md)). In each case that was traced, another sharer's node could hear but not send, and that sharer's last read returned within 0.2 s after the cut, so it could not be confirmed. The writers then closed.
  The holder cannot tell that from a sharer that never got the bytes, but limit H names only a refused read or a death. Seed 303 had this shape on no stream at `1d2b4d4e`, and on five at both `a58ee158` and `4021da40`, counting those whose error had another excuse. So it may be new too.
- **A new connection to a declared path waits for 7 to 9 s while the arbiter is down** (seeds 403 and 409; open). The relay looks at its deadline only when a call returns. `db502cb3` stopped it from trying again after `ArbiterUnavailable`, and the waits stayed.
  They fit two calls, of which the first fails in another way; that was not traced.
- **Moves were refused for a lock that the program had not taken:** 214, beside 2,797 that completed, in seeds 401 to 403 (fixed). By reading, a warden in a pid namespace tests each mapped file by locking it, and so two that dump at once saw each other. A lock must now show in each of ten looks over half a second; those seeds have not been run again.

The other findings were these, and the rounds stand as failed:

- Seed 208's error at `1d2b4d4e` had the shape of seed 202's: a FIFO's only open reader was cut off with the holder, and a second began to open it 0.2 s into the cut. Nothing had been saved, and the error was owed.
- Its two errors at `4021da40` followed the death of a sharer whose last act was a read. That fits limit H, which the recorder does not know.
- The read of 5.10 s in seed 308 spanned a move of its own process that took 4.8 s, during a cut.
- The three late-looking errors of seed 408 came to idle or stalled ends, on streams that the cut had parted, when they next called. In the first every saved cell was counted among the reads. They look like false alarms, but why the rule did not excuse them was not traced, and it is unchanged.

The new rules for sockets gave false alarms of four kinds. They missed a program's stay of 0.1 s on a node that then died, and its first moments. They did not know that a program is killed if its half-closed Unix socket loses its peer,
nor that a declared path, like any name, may be refused without the arbiter. Each was mended, and the kept records were checked again; only the waits were left.

## The audit from `a167e6e0` on

It met jobs first, then early starts and larger writes at `d50f6ed8`, and twins from `54d37f33`. No byte came twice, out of order, changed or on the wrong stream, and no page was stale. Only jobs lost saved bytes.
The outside recorder last ran at `dc7feb76`, and `scripts/audit` at `51935e2a`. No round was aimed at the steps of a twin's move.

- **A keeper that had been given up replaced the sound one** (seed 501), which ended the job and lost its saved output. [That is fixed](jobs.md#a-keeper-that-had-been-given-up-won).
  With the fix, a job that had failed still lost its last 4,096 bytes (seed 508). `51935e2a` is meant to cure that; three rounds are too few to show it.
- **A job fails when its streams can get no verdict** (open). They are shared streams, so a stage's write ends as unknown under limit C, and the stage is killed. A cut or a pause of one keeper's node is enough.
  So was a partition that left all keepers and stages together, but without the arbiter. Test: `jobs::a_job_waits_while_a_keeper_is_cut_off_and_the_arbiter_is_down`.
- **`jobs remove` succeeded and left the job,** 3 times in about 490. Its keepers replaced each other faster than it found them. Since the fix, none of 126 has been left.
- **A drain ran out its minute on one standby** (seed 506; [open](bug-drains-that-wait-for-others.md)).
- **Moves by CRIU on several nodes stood still together,** for 4.4 and 8.4 s (seed 514). No daemon waited over half a second for a core, but the machine's load was 226. The cause was not traced.
  In those plots 153 of 287 moves fell back to CRIU because the record, to which other processes append, was "not the same on the target". A shared log would do the same.

The other findings were these, and the rounds stand as failed:

- The outside recorder is older than `Skipped`. A changed copy allows it once for each sharer, and only if another sharer has died, or was reading as it was cut off. With that, the records of seeds 503, 507 and 516 pass.
- Seed 513 had the shape of seed 207. In a storm, with most members restarting, a stream's standby died, and the next one 3.3 s later. The holder's node lived, but it left the stream, and its sharers got `CutOff` until the round ended. Every saved write was among the reads.
- The late error of seed 506 came to a sharer that had had `CutOff` in time. Its first read after the healing took 0.77 s to give `Lost`, where the rule allows 0.5.
- In seed 508 a partition struck a caller's node 0.15 s into `run --detach`. That printed an id and gave 0, and the job gave 125.
- The false alarm of seed 501 was a stage that died before any survey had seen it. The rule now takes the job's own word for where a stage was in its first half second.
- The step in two places was the reader whose timer raises an exception. That came on the move's target before the step had repeated its call, so the actor recorded an end there, and the library rightly refused the move.
  With the timer aimed at that moment, 10 of 14 moves did so. The timer now spares a step until it is back at its call, and none of 24 did. The rule is unchanged.

## Other hardships

Each was tried by hand on a few real nodes, at `bf66d97` or soon after.

| what | result |
| --- | --- |
| Steps of one daemon's wall clock, from hours to decades, by a preloaded library. etcd's clock and the kernel's timers were not stepped. | Harmless, but for [one past the certificates' expiry](bug-a-step-of-the-clock-ended-heartbeats.md). |
| A full disk under the nodes' logs, one member, all members, the output of `run` and of the queries, `certs`, `up` and `bench`. | Streams go on, and commands fail loudly. A full member is out, and comes back by itself once it has room. Reading `certs` showed [another bug](bug-certs-overwrote-the-authoritys-key.md). |
| A node in a cgroup with little memory. | [Any user could have the daemon killed](bug-a-program-had-its-node-killed-for-memory.md). |
| A node with 0 to 20 tasks or descriptors to spare. | No daemon ended. Starts fail with status 125, and moves are refused whole. A node with no descriptor keeps a new client waiting, with no message, until it has one. |
| The README's commands and `driftline demo`, as a user who is not root. | [`bench` failed](bug-bench-of-a-listener-needed-root.md). `serve` ends well on SIGTERM, but could say that its output was cut short, since its own exit ended that stream. It no longer reports that; the race has no test. `pip install` had no index, `partitions.toml` did not finish on one core, and the build in `scripts/demo` was not tried. |
| Cuts, wrong MTUs and pauses in the middle of a stage's move; relays that are paused, killed or given a wrong MTU. | No byte was lost, and no stream that had a way round. But [such a cut refused every move of a stage](bug-a-cut-with-a-way-round-refused-moves.md). |
| At `9760294` and `e658e33b`: 1,000 to 6,000 TCP clients at the door of a node that shared one core with busy loops, or ran only 3 ms in every 93, while another node was killed. | No echo was wrong, and nothing was left over. Programs on that node waited 1.7 s at most, and heard of the death within 4.1 s. New connections waited for as long as the flood lasted, and with more clients than the backlog's 4,096 many were reset before any answer. |
| Reading all packets for a secret; replaying and altering a stopped node's heartbeats; the administrators' commands as a user; every query as a user who is not listed; a stage's reach for its warden, its cgroup and the node's key. | All as SECURITY.md says. The replayed node was lost after 4.3 s. |

## The cases that first showed the bugs

Ninety scripts, which are not in this repository, each show a bug of `ea31892` on real nodes. Each was run once against `16aec8c`, seven at a time, and none ran out of time.

| bugs | scripts | no longer show the bug |
| --- | --: | --: |
| Lost data | 21 | 21 |
| Wrong answers | 41 | 40 |
| Security holes and crashes | 19 | 19 |
| Hangs and late errors | 9 | 9 |

The one that still fails calls `splice` from a file into a stage's output. That fails loudly, and [the guide now says so](bug-commands-say-what-is-not-so.md).
Some pass because a move, a drain or a connection is now refused. A script tries one case, so several of these bugs are still only [partly fixed](bugs.md#partly-fixed).

## After the audit of `af89768a`

One small change of the Python library and one of the audit's own rules came after `af89768a`, and only the tests ran on them. The simulator's [sweep](bug-some-fresh-seeds-fail.md#the-sweep-at-af89768a) came too late for that audit:
one of its seeds gave a name two owners.

The end-to-end tests need the whole machine. At `6939d771`, beside a load of over 200, 13 of their 71 failed. On 18 cores, 4 failed at `25748f63` beside other work, 2 at `84a9e1ca`, and 2 at `21df2413`.
Those that were read were late or needless errors and slow recoveries, as on [starved nodes](bug-a-starved-node-reports-a-loss-late.md). On all 32 cores `84a9e1ca` passed them, and `fff912e0` failed 2. They now [take turns](bug-benches-of-the-tests-starved-each-other.md).

## Where the documents promised less than the requirements

These are the limits as they stood at `ea31892`, when the checklist was drawn up. D, E and most of C have since been struck out: what they allowed is a defect.

| limit | the documents allowed | the sentence that it weakens |
| --- | --- | --- |
| A | A paused or frozen process hears of a loss only when it runs again. | "reports an explicit error within 5 seconds" |
| B | A move in doubt leaves the process frozen; its streams, or the process, may be lost, with their saved bytes. | "It never hangs silently"; "those bytes are still delivered"; promise 23 |
| C | A shared stream is lost with its saved bytes if both copies fail within 5 s, **or one fails while no verdict can be had**, though its readers live. | "those bytes are still delivered"; "each byte goes to exactly one sharer"; promise 23 |
| D | Up to 10 s for a loss on a shared stream whose holder fails meanwhile. | "within 5 seconds" |
| E | The 5 s count from the first byte that cannot cross, and not from the fault. | "dies or is cut off ... within 5 seconds" |
| F | A TCP connection dies with its door's machine, though its process has moved away. | "network connections keep working" |
| G | An unmodified program's sockets and buffered writes are not saved on return; it may take a loss for the end of its input. | "A write counts as saved once it returns"; "reports an explicit error"; "network connections keep working" |
| 3 | An error comes between the last saved byte and the end. | "followed by end-of-stream" (it reconciles that with the explicit error) |
| 8 | A dead sharer takes one read with it, which for `fileno()` and kernel pipes is up to 256 KiB. The others are told. | "each byte ... goes to exactly one sharer" |
| 18 | Whole only up to 4 MiB; under `run`, a write of over 1 MiB is saved in parts. | "never applied partially" |
| mesh.md | Under overload a silent node is reported in time, but its streams can end later. A path through two relays counts as none. | "within 5 seconds" |
| known | [The known issues](../docs/known-issues.md), such as late errors and streams lost with no fault. They are defects, and no limits. | 13, 15, 46 |

The checklist's promises 71 to 79 were taken from the documents at `ca98afab`, and 80 to 85 at `a167e6e0`.

# The last check of the record

What clients sent and got back under load and faults, held against each of the 123 promises, at commit 9c7c1241.

## Method

An independent tester, a model that wrote none of the code, ran the unchanged release programs (without LTO) as separate processes.
All runs shared eight cores of one busy Linux machine, up to about a dozen at once, each in namespaces of its own, within a budget of 900 s.
The seeds, loads and checkers are those of an earlier independent tester's check at 29557fd0, in another order, with a script added for each bug found since.

- `audit` and `swarm` record every call under faults, and judge the record with checkers from outside the project. `project` is the project's own `lab/audit`.
- A `probe` is a set of recorded, directed cases. Several aim at known issues. `bench` is `driftline bench` with a reduced workload.
- A script stages one bug that an independent tester once found. The group `later` has those found at or after 29557fd0.

*Held* means only that the named runs check the promise, or a part of it, and found no break of it. From 38 on, many rest on one or two directed cases.
*Broken only by a known issue* means that no run here broke it, but a listed issue does; that mapping is the tester's reading.
Promises are taken at their strongest, so a documented limit can break one. *Unable* means that a run could not set up or finish its case.

## Totals

| verdict | promises |
| --- | --: |
| not checked | 1 |
| held | 69 |
| **broken** only by a known issue | 38 |
| **broken** in a run | 15 |

At 29557fd0, 77 held, 21 broke in a run, 23 only by a known issue, and 2 were not checked. Known issues are counted against more promises here, so the totals do not compare.

## The runs at 9c7c1241

| run | seconds | outcome | result |
| --- | --: | --- | --- |
| audit/4101 | 336 | held | 202159 writes saved, 2991 moves completed, 10 half seconds in which a daemon waited over 0.2 s for a processor |
| audit/4105 | 322 | **failed** | 49261 writes saved, 883 moves completed, 447 half seconds in which a daemon waited over 0.2 s for a processor; 1 x refused without a fault (1 beside a starved daemon) |
| audit/4107 | 296 | **failed** | 30838 writes saved, 738 moves completed, 219 half seconds in which a daemon waited over 0.2 s for a processor; 7 x call waited over 5 s (7 beside a starved daemon) |
| audit/4108 | 178 | **failed** | 17967 writes saved, 588 moves completed, 390 half seconds in which a daemon waited over 0.2 s for a processor; 5 x move waited over 5 s (5 beside a starved daemon) |
| bench/rebalance | 20 | held | Every byte was checked, and no promise was broken. |
| bench/storm | 18 | held | Every byte was checked, and no promise was broken. |
| probe/balance | 22 | held | 2 held |
| probe/calls | 42 | **failed** | 12 held, 3 broken |
| probe/carried_calm | 20 | held | 1 held |
| probe/carried_kill | 20 | held | 1 held |
| probe/carried_later | 34 | held | 1 held |
| probe/carried_power | 20 | held | 1 held |
| probe/cuts | 39 | **failed** | 4 held, 2 broken |
| probe/jobs | 15 | held | 7 held |
| probe/lines | 33 | **failed** | 14 held, 6 broken |
| probe/merge_kill | 16 | held | 2 held |
| probe/merge_pause | 29 | held | 3 held |
| probe/merge_two | 21 | held | 2 held |
| probe/names_arbiter | 35 | **failed** | 1 broken |
| probe/names_drain | 35 | held | 1 held |
| probe/names_kill | 32 | held | 1 held |
| probe/names_pause | 46 | held | 1 held |
| probe/services | 53 | **failed** | 4 held, 1 broken |
| probe/slow_peer | 14 | held | 1 held |
| probe/upgrade | 20 | held | 2 held |
| project/4103 | 174 | held | 72 whole jobs, 9 failed jobs, 1 failed starts, 661 MB, 101 stage moves, 117 keeper moves, 769 connections, 237 failed, 220 restores; latest of 0 owed errors after 0.00 s |
| project/4104 | 71 | held | 12138 writes, 5965 by Rust, 543 accepts, 208 moves, 87 stage moves, 85 visits, 3 drained, 5 deaths; latest of 3 owed errors after 3.92 s |
| swarm/4102 | 108 | **failed** | 420 streams, 12086 saved writes, 6 faults; 38 x [1 saved bytes only recovered]; 10 x [15 read WRITER_LOST without a fault]; 1 x [15 close LOST without a fault]; 9 x [15 WriterLost with no writer harmed] |
| swarm/4106 | 114 | held | 360 streams, 5172 saved writes, 7 faults |
| swarm/4109 | 174 | **failed** | 450 streams, 21295 saved writes, 14 faults; 2 x [15 WriterLost with no writer harmed] |
| later/log-warning-silences-the-whole-log | 0 | unable | could not set the case up: `config check` refuses the level |
| later/a-dup-leaks-the-ends-that-a-timed-out-read-kept | 19 | **failed** | the line was b'half\n'; the pipe's reader got 'TIMED_OUT' |
| later/a-door-stays-down-after-its-other-homes-restart | 58 | **failed** | the door is still down 45 s after all nodes but n0 were restarted |
| later/a-musl-library-with-dlsym-loses-its-names-again | 11 | **failed** | bash prints 42; run prints '' with status 139 |
| security/door-holds-messages-outside-the-quota | 12 | unable | could not set the case up: Bob could not open his door |
| security/tunnel-outlasts-its-certificate | 14 | unable | could not set the case up: the tunnel does not work even while the certificate holds |
| sockets/a-move-resets-a-unix-server-after-both-sides-have-shut-down | 12 | unable | could not set the case up: the move is refused, as documented |

That is 180 runs with the scripts. Of 150 runs of scripts, 143 held, and the table names the others. Held, by group: later 18 of 22, habits 3 of 3, hangs 6 of 6, jobs 5 of 5, lost 14 of 14, moves 10 of 10, new 5 of 5, operator 9 of 9, reports 4 of 4, security 10 of 12, shell 13 of 13, sockets 12 of 13, streams 11 of 11, wrong 23 of 23.

- audit/4101, the full load, ran last, beside only the probes. The other rounds ran beside the scripts, on crowded cores. No run was skipped or timed out.
- audit/4105 had one refusal, 9 s after all of the arbiter restarted and with one member down. That fits the known wait for new names, and counts against 20.
- In audit/4107, seven calls succeeded after 5.87 s, from the moment when UDP was blocked on one node while another passed only small packets. In audit/4108, five moves took 5.4 to 7.7 s.
  The checker found under 0.5 s of starvation beside each, so both count as breaks. Neither was traced or repeated.
- All 58 flags of swarm/4102 are on streams whose duplicate with a `fileno()` was aborted, which its checker does not expect. Every unread byte was recovered. They give no verdict,
  except one failed close, which counts against 15. swarm/4106, without aborts, had none.
- Both flags of swarm/4109 are on streams with a write that failed as unknown in a partition, as limit C allows. They count against 15 and 90.
- The leak after a `dup` was no known issue at this commit. Outside the table it showed twice more, and its control without the `dup` held.
  The musl library and the door that stays down are known issues.
- Two scripts are unable because the product now refuses their case, with the reason: the level `warning`, and the move of a Unix connection that is shut down both ways.
  The two of `security` write protocol frames by hand, and failed in setting up in both checks. The cause was not traced.

## The runs at 29557fd0

These had four cores, shared with other work.

| run | seconds | outcome | result |
| --- | --: | --- | --- |
| audit/4101 | 334 | **failed** | 3774 writes saved, 574 moves completed, 4016 half seconds in which a daemon waited over 0.2 s for a processor; 607 x move waited over 5 s (607 beside a starved daemon); 764 x call waited over 5 s (764 beside a starved daemon); 12 x late error (12 beside a starved daemon); 41 x refused without a fault (41 beside a starved daemon); 32 x process hung or vanished (32 beside a starved daemon); 1 x drain failed (1 beside a starved daemon) |
| audit/4105 | 326 | held | 933 moves completed, 66792 writes saved, 54 half seconds in which a daemon waited over 0.2 s for a processor |
| audit/4107 | 301 | **failed** | 42597 writes saved, 727 moves completed, 43 half seconds in which a daemon waited over 0.2 s for a processor; 1 x late error |
| audit/4108 | 180 | held | 25135 writes saved, 637 moves completed, 13 half seconds in which a daemon waited over 0.2 s for a processor |
| bench/rebalance | 26 | held | Every byte was checked, and no promise was broken. |
| bench/storm | 19 | held | Every byte was checked, and no promise was broken. |
| probe/balance | 42 | held | 1 held |
| probe/balance | 23 | held | 2 held |
| probe/calls | 191 | unable | 5 held; cut short |
| probe/calls | 42 | **failed** | 10 held, 5 broken |
| probe/carried_calm | 20 | held | 1 held |
| probe/carried_kill | 20 | held | 1 held |
| probe/carried_later | 34 | held | 1 held |
| probe/carried_power | 20 | held | 1 held |
| probe/cuts | 42 | **failed** | 4 held, 2 broken |
| probe/jobs | 20 | **failed** | 7 held, 1 broken |
| probe/lines | 37 | **failed** | 14 held, 6 broken |
| probe/merge_kill | 17 | held | 2 held |
| probe/merge_pause | 31 | held | 3 held |
| probe/merge_two | 23 | held | 2 held |
| probe/names_arbiter | 37 | **failed** | 1 broken |
| probe/names_drain | 36 | held | 1 held |
| probe/names_kill | 32 | held | 1 held |
| probe/names_pause | 47 | held | 1 held |
| probe/services | 55 | **failed** | 4 held, 1 broken |
| probe/slow_peer | 12 | unable | cut short: could not set the case up: NameError("name 'text' is not defined") |
| probe/slow_peer | 14 | held | 1 held |
| probe/upgrade | 21 | held | 2 held |
| project/4103 | 174 | **failed** | 72 whole jobs, 8 failed jobs, 0 failed starts, 641 MB, 108 stage moves, 108 keeper moves, 2 findings, 793 connections, 238 failed, 242 restores; latest of 0 owed errors after 0.00 s; jobs-keeper-out-without-arbiter: 2 x needless-error |
| project/4104 | 90 | **failed** | 9617 writes, 5327 by Rust, 434 accepts, 290 moves, 137 stage moves, 85 visits, 3 drained, 3 deaths, 3 findings; latest of 4 owed errors after 3.99 s; mid-move-crash: 3 x slow-move |
| swarm/4102 | 126 | **failed** | 480 streams, 24405 saved writes, 7 faults; 64 x [1 saved bytes only recovered]; 11 x [15 read WRITER_LOST without a fault]; 13 x [15 WriterLost with no writer harmed] |
| swarm/4106 | 120 | held | 420 streams, 11331 saved writes, 7 faults |
| swarm/4109 | 165 | **failed** | 450 streams, 10284 saved writes, 14 faults; 4 x [14 pass waited over 5 s]; 1 x [15 WriterLost with no writer harmed]; 1 x [15 close LOST without a fault] |
| later/a-passed-duplicate-forgets-its-shutdown | 18 | **failed** | the peer read 'TIMED_OUT'; a write of the shut-down end gave 4; the peer then read b'late' |
| later/a-refused-large-write-has-delivered-a-part | 21 | **failed** | the writer got {'ARBITER_UNAVAILABLE'}; of 12 MiB the reader got 20.0 MiB and a clean end; a prefix: False |
| later/fileno-joins-unread-messages | 12 | **failed** | sent one, two; received [(b'onetwo', []), 'TIMED_OUT'] |
| later/writelines-times-out-with-lines-delivered | 15 | **failed** | the first call gave TIMED_OUT; of 3000000 bytes the reader got 3247000 |
| security/door-holds-messages-outside-the-quota | 12 | unable | could not set the case up: Bob could not open his door |
| security/tunnel-outlasts-its-certificate | 15 | unable | could not set the case up: the tunnel does not work even while the certificate holds |

That is 165 runs with the scripts. Of 132 runs of scripts, 126 held, and the table names the others. Held, by group: later 0 of 4, habits 3 of 3, hangs 6 of 6, jobs 5 of 5, lost 14 of 14, moves 10 of 10, new 5 of 5, operator 9 of 9, reports 4 of 4, security 10 of 12, shell 13 of 13, sockets 13 of 13, streams 11 of 11, wrong 23 of 23.

- audit/4101 ran beside the scripts, badly overloaded. audit/4105 was added with the same faults, another seed and a third of the load.
- All 88 flags of swarm/4102 were on streams whose duplicate with a `fileno()` had been aborted. Its checker does not expect the documented result of that.
- In swarm/4109 the four waiting passes were judged real, and the two needless errors were not.
- The first probe/calls and probe/slow_peer were cut short by mistakes in the probes. The first probe/balance moved nothing, for a cause not traced.
  The failure in probe/jobs was a wait of 1.55 s beside a paused node that may have been the relay; probe/slow_peer replaced that case.
- Outside the table were five exploratory scripts (three led to the four failing scripts above), and those four's drafts, repeats, controls and runs on 9078b33a.
  The checker caught all 44 errors that were planted in the record of audit/4105.

## The loads and faults

| run | length, faults and settings |
| --- | --- |
| audit/4101 | 290 s; kill power pause isolate one-way partition zone cut tiny loss short-cut no-udp member arbiter arbiter-restart drain term one-way+power |
| audit/4105 | 290 s; kill power pause isolate one-way partition zone cut tiny loss short-cut no-udp member arbiter arbiter-restart drain term one-way+power; AUDIT_LOAD: --jobs 0.7 --moves 0.5 --connections 1 |
| audit/4107 | 250 s; storm starve slow flap mtu pause+power isolate+kill kill+arbiter-restart one-way+arbiter tiny+no-udp borderline+one-way; AUDIT_LOAD: --jobs 1 --moves 0.5 --kinds fifo,backlog,parcel,lone-fifo,dups,passes, AUDIT_CORE_ONLY: 1 |
| audit/4108 | 150 s; one-way pause power isolate+restart; AUDIT_LOAD: --jobs 1 --moves 0.7 --kinds parcel,passes,listener,hasty-shared,ahead-shared, AUDIT_CORE_ONLY: 1 |
| project/4103 | sockets-door-dies sockets-door-restart sockets-anchor-dies sockets-leader-dies jobs-caller-dies jobs-keeper-dies jobs-stage-dies jobs-keeper-out-without-arbiter |
| project/4104 | mid-move-crash rolling-restart |
| swarm/4102 | 90 s; calm kill isolate pause+restart one-way; SWARM_STORIES: 20, SWARM_OPS: fileno abort, SWARM_KINDS: pipe,pipe,pair,messages,listener |
| swarm/4106 | 90 s; calm kill isolate pause+restart one-way isolate+arbiter; SWARM_STORIES: 20, SWARM_OPS: fileno, SWARM_KINDS: pipe,pipe,pair,messages,listener |
| swarm/4109 | 140 s; power partition borderline tiny flap drain term arbiter-restart; SWARM_STORIES: 15, SWARM_USES: 3, SWARM_OPS: abort, SWARM_KINDS: pipe,pair,messages,listener |

## The promises

| | promise | verdict | evidence |
| --: | --- | --- | --- |
| 1 | A saved write is delivered whole if its reader lives and keeps reading. | **broken** only by a known issue | Held in audit/4105; audit/4107; and 16 more. No verdict from swarm/4102: 38 x saved bytes only recovered (aborted borrowers). Known: a second crash during a slow recopy of a shared stream loses its bytes; a Python stream's descriptor can miss bytes that a failed read kept. |
| 2 | No write is saved until two nodes have it, one a reader's. A node that reaches … | held | Held in audit/4105; audit/4107; and 6 more. |
| 3 | After the writer's node crashes: every saved byte, one error, then the end. A … | **broken** only by a known issue | Held in audit/4105; audit/4107; and 7 more. Known: a Unix server outside reads a clean end when its moved client's anchor is lost. |
| 4 | Saved bytes outlive any one crash during a move that their reader outlives. | held | Held in audit/4105; audit/4107; and 7 more. |
| 5 | What is read is a prefix of what was written, however the ends move. | held | Held in audit/4105; audit/4107; and 7 more. |
| 6 | A clean end only after every writer has closed and every saved byte is read. … | **broken** only by a known issue | Held in audit/4105; audit/4107; and 7 more. Known: a carried Unix connection that is closed with bytes unread can end cleanly. |
| 7 | Each writer's order holds; a write that returned before another began comes … | held | Held in audit/4105; audit/4107; and 9 more. |
| 8 | Each saved byte of a shared pipe goes to exactly one sharer, in order. A dead … | held | Held in audit/4105; audit/4107; and 9 more. |
| 9 | Each connection is accepted by exactly one sharer, or under a fault refused or … | **broken** only by a known issue | Held in audit/4105; audit/4107; and 6 more. Known: under extreme overload, connects to a door went unanswered for minutes. |
| 10 | A sharer that moves, stalls, closes or dies breaks nothing for the others. | **broken** in a run | probe: accept beside a stalled sharer with fileno(): TIMED_OUT. Known: a stalled sharer with a `fileno()` holds up a connection or a read. |
| 11 | Pipes, sockets and network connections, outside TCP clients' too, go on across … | **broken** only by a known issue | Held in audit/4105; audit/4107; and 5 more. Known: a moved client's Unix connection is reset if a server with a small buffer reads none of an upload. |
| 12 | After a completed move the old node's death harms none of the process's pipes … | held | Held in audit/4105; audit/4107; and 9 more. |
| 13 | If the peer's node dies or is cut off, an error within 5 s of the fault, on … | **broken** in a run | probe: a door's client after SIGTERM with no restart: ConnectionResetError after 15.0 s. Known: errors are late on starved nodes, on congested paths, after a second fault and after SIGTERM. |
| 14 | Nothing hangs silently (but a live reader that does not read holds its writers … | **broken** in a run | probe: a FIFO whose only writer closed before a reader opened: got 'TIMED_OUT', due b''; probe: a ring of 300 pipes is broken within 8 s: got (True, False), due (True, True); probe: a local write on an isolated node, after 9 s: PENDING; a-dup-leaks-the-ends-that-a-timed-out-read-kept; audit/4107: 7 x call waited over 5 s (7 beside a starved daemon). Known: partly read writes can deadlock at the memory quota. |
| 15 | No error without a fault on a node that the stream depended on at the time. | **broken** in a run | swarm/4102: 1 x close LOST without a fault; swarm/4109: 2 x WriterLost with no writer harmed. No verdict from swarm/4102: 10 x read WRITER_LOST without a fault (aborted borrowers); swarm/4102: 9 x WriterLost with no writer harmed (aborted borrowers). Known: a simulated run in about 2,000 has a needless or late error or a like flaw; a Unix server can be reset for nothing. |
| 16 | Bytes never reach the wrong stream or process, even after a restart or a long … | **broken** only by a known issue | Held in audit/4105; audit/4107; and 10 more. Known: a move can give a wait on a closed descriptor another pipe, or send datagrams to another machine's server. |
| 17 | An error is final. No healing resumes a stream past a gap. | held | Held in audit/4105; audit/4107; and 5 more. |
| 18 | A write of up to 4 MiB is whole or nothing. A refused one delivers nothing; an … | held | Held in audit/4105; audit/4107; and 7 more. |
| 19 | A move completes whole or leaves the process as it was. It never runs twice. … | held | Held in audit/4105; audit/4107; and 9 more. |
| 20 | Calls and moves are delayed or refused only under a fault or overload. Service … | **broken** in a run | probe: a new name 10.2 s after the restarted arbiter was healthy; probe: 18 names of passed ends after their maker's node died as the arbiter restarted: some stay cut off; audit/4105: 1 x refused without a fault (1 beside a starved daemon); audit/4108: 5 x move waited over 5 s (5 beside a starved daemon). Known: new names are refused for 10 to 13 s after most of the arbiter restarts. |
| 21 | Killing, pausing, cutting off or restarting a node may cost time, but never a … | **broken** only by a known issue | Held in audit/4105; audit/4107; and 2 more. Known: a `serve` on nodes that never knew a service can end it; a job's replaced keeper can serve again. |
| 22 | A node that comes back with an old or empty disk catches up before it votes or … | **broken** only by a known issue | Held in audit/4105; audit/4107; and 3 more. Known: a `state-dir` from a backup runs an ended service while all that know better are silent. The arbiter is checked by its effects only. |
| 23 | Never lose data that was confirmed as saved. | **broken** only by a known issue | Held in audit/4105; audit/4107; and 8 more. Known: a second crash during a slow recopy; `sync` succeeds while the caller's file is only in its cache. |
| 24 | Overload, a slow link, 5% loss, a cut with a way round and a fault under 1.5 s … | **broken** only by a known issue | Held in audit/4105; audit/4107; and 3 more. Known: extreme overload gives living nodes up. |
| 25 | A node that passes only small packets is routed round; with no way round it is … | **broken** only by a known issue | Held in a-move-puts-off-the-error-behind-small-packets; small-packets-on-a-holder-break-the-sharers; and 2 more. Known: congestion or a further fault makes the error late or needless. |
| 26 | The outcome of `move` is true: `completed` runs on the target, `refused` moved … | held | Held in audit/4105; audit/4107; and 5 more. |
| 27 | Verdicts are write-once. Two generations never serve at once; old questions are … | held | Held in audit/4105; audit/4107; and 4 more. Checked by its effects only. |
| 28 | With a minority of members gone nothing is affected. With most gone, open … | **broken** only by a known issue | Held in audit/4105; audit/4107; and 2 more. No verdict from audit/4105: 1 x refused without a fault (1 beside a starved daemon). Known: with the arbiter down, an idle door resets new connections and a job can fail. |
| 29 | After any crash, members restarted with the same command need no repair; nodes … | **broken** in a run | probe: 18 names of passed ends after their maker's node died as the arbiter restarted: some stay cut off. No verdict from audit/4105: 1 x refused without a fault (1 beside a starved daemon). Known: with one member silent and another restarted, the arbiter stays down. |
| 30 | A name is cluster-wide, leads to one endpoint while anyone holds it, and is … | held | Held in audit/4105; audit/4107; and 14 more. No verdict from audit/4105: 1 x refused without a fault (1 beside a starved daemon). |
| 31 | A dead node, restarted, comes back empty under its old name, with nothing to … | held | Held in audit/4105; audit/4107; and 3 more. No verdict from audit/4105: 1 x refused without a fault (1 beside a starved daemon). |
| 32 | No daemon ends by itself. | held | Held in audit/4105; audit/4107; and 4 more. |
| 33 | A call that fails has had no effect, but for a write that fails as unknown. … | **broken** in a run | a-dup-leaks-the-ends-that-a-timed-out-read-kept. Known: a failed Python `read` has skipped empty messages. |
| 34 | `close` returns once earlier writes and the close are saved, and fails if that … | held | Held in audit/4105; audit/4107; and 5 more. |
| 35 | Messages and datagrams are whole, reliable and in order. A passed descriptor … | **broken** only by a known issue | Held in audit/4105; audit/4107; and 18 more. Known: a failed Python `read` can drop empty messages and passed ends. |
| 36 | Bytes that a crashed sharer was granted are set aside, reported, and can be … | held | Held in audit/4105; audit/4107; and 5 more. |
| 37 | A move replays a step with its earlier results; what follows its last call … | **broken** only by a known issue | Held in audit/4105; audit/4107; and 4 more. Known: a refused move reruns a step's tail if a Python signal handler calls the library just then. |
| 38 | Under tokio every future is safe to drop. With `fileno()`, a loss is … | **broken** only by a known issue | Held in probe: the descriptor after readline; python-closing-a-fifo-after-fileno-loses-every-stream; and 2 more. Known: a dropped tokio read goes on taking bytes from other sharers. No run used tokio. |
| 39 | Descriptors are never reused. Each call gets one reply; a malformed frame ends … | held | Held in probe: 100 descriptors distinct; a malformed frame ends only its connection. |
| 40 | A pipeline under `run` gives the bytes and the status that a shell would, … | **broken** in a run | probe: ulimit -f 0: got (153, ''), due (0, 'hi\n'); probe: unshare -pf: got (1, ''), due (0, ''); probe: a lock file's pid is seen to live: got (1, ''), due (0, 'held\n'); a-musl-library-with-dlsym-loses-its-names-again. Known: two stages' later processes can have one pid; two failed pipelines once gave output that was no prefix of bash's. |
| 41 | A lost stage, or bytes that may be missing, give status 125 within 5 s, never … | **broken** only by a known issue | Held in audit/4105; audit/4107; and 4 more. Known: the loss of a background writer after `run` has returned leaves status 0. |
| 42 | Whatever a program does to its FUSE stream gives the bytes that a pipe would, … | **broken** in a run | probe: lockf on stdout excludes another: got (0, 'got\ngot\n'), due (0, 'got\n'). Known: `fcntl` locks on an output exclude nobody. |
| 43 | A moved program never acts in two places, keeps its pids, clocks, `$TMPDIR` and … | **broken** only by a known issue | Held in a-move-ends-a-removed-fifo-that-never-had-a-writer; a-musl-wrapper-bypasses-the-preloaded-library; and 5 more. Known: `CLOCK_MONOTONIC_RAW` can jump for a static program, and `timer_getoverrun` can forget. |
| 44 | Exactly the jobserver's tokens that were taken go back. Inherited inputs are … | held | Held in make-4.4s-jobserver-loses-its-name; recipe-sees-a-false-end-of-input. |
| 45 | Under `serve` or at a door each connection is served once and survives moves; a … | **broken** only by a known issue | Held in audit/4105; audit/4107; and 6 more. Known: on a node that is not root, half an answer can end cleanly. |
| 46 | Once `drain` has succeeded, `kill -9` or a power cut causes no error and leaves … | held | Held in audit/4105; audit/4107; and 7 more. |
| 47 | `drain` names what cannot move, and fails after its timeout. `--dry-run` moves … | held | Held in probe: no move to a cordoned node, or in a dry run; a-drain-offers-each-process-to-the-same-node-for-ever; and 1 more. |
| 48 | In a rolling restart, pipes and local sockets see no error. Other protocol … | held | Held in project/4104; probe: another protocol is refused by name; and 1 more. |
| 49 | A move with `from` happens only if the process is still there. A malformed … | held | Held in probe: a stale from, a malformed batch, and the event of a move. |
| 50 | A wrong configuration leaves the old settings; unknown keys are errors. Reloads … | **broken** only by a known issue | Held in renewed-certificates-silence-heartbeats; a-reload-takes-an-authority-that-config-check-refuses; and 2 more. No verdict from log-warning-silences-the-whole-log (unable). Known: `config check` passes a `state-dir` that is a file. |
| 51 | Everything is bounded: past a budget or a bound, calls wait or are refused … | held | Held in probe: 4 MiB whole, one byte more refused; stage-buffers-pass-the-quota. No verdict from door-holds-messages-outside-the-quota (unable). |
| 52 | Nobody on the network can read, change or replay traffic, join, or forge … | held | Held in probe: bytes arrive direct, and no packet shows them (forgery not tried). Only eavesdropping; forgery and joining were not tried. |
| 53 | A user cannot see, move or kill another's process, open another's name, forge a … | held | Held in probe: another's name, and an unlisted user; administrator-elsewhere-has-no-quota; and 1 more. No verdict from door-holds-messages-outside-the-quota (unable). |
| 54 | Programs run as their caller, with no more groups; a dump or a restore reaches … | held | Held in move-hands-over-a-setuid-programs-descriptor; move-lifts-a-landlock-sandbox. Only these cases. |
| 55 | A node's key gives no system user or administrator elsewhere, does not outlast … | held | Held in administrator-elsewhere-has-no-quota; arbiter-key-starts-programs; and 1 more. No verdict from tunnel-outlasts-its-certificate (unable). |
| 56 | An outbound door reaches only what is listed. Only administrators manage nodes. … | held | Held in door-reaches-own-address-when-udp-ports-run-out; one-users-slow-clients-and-a-bystanders-death-reset-every-door. |
| 57 | `shutdown` affects one descriptor, and the peer sees the end when the last has … | held | Held in project/4104; probe: shutdown of one of two descriptors; and 1 more. |
| 58 | A FIFO's reads wait for a first writer and its writes for a first reader. Its … | held | Held in project/4104; probe: a FIFO's start, final end and new FIFO. An early writer's close is under 14. |
| 59 | `connect` returns only once accepted. With no listener it is refused, and with … | held | Held in project/4104; probe: no listener, full backlog, no return before accept. |
| 60 | Only streams whose last readers lie in each other's messages are closed as a … | held | Held in probe: a ring of 5 lives while held, and is closed after; deep-chain-of-passed-pipes-loses-saved-writes. |
| 61 | A call that does not block never waits for another process, and readiness is … | held | Held in project/4104; probe: 200 polls and reads that do not block; and 1 more. |
| 62 | A program that is killed, exits abruptly or ends on an exception is lost to its … | held | Held in python-abort-of-one-stream-loses-all-the-others; python-crash-looks-like-a-clean-close; and 1 more. |
| 63 | Both ends of a broken link are told, and no frame crosses a loss. A cut with a … | held | Held in audit/4105; audit/4107; and 4 more. |
| 64 | The listed signals reach every stage, and Ctrl-Z stops them all. A syntax error … | **broken** in a run | probe: wc -l f >>f: got (0, '125\n1\n2\n3\n3 f\n'), due (0, '0\n1\n2\n3\n3 f\n'). Known: `kill 0` in a script ends only its own stage. |
| 65 | A stage that shares a FIFO takes bytes only when it reads, and no more than it … | held | Held in interrupted-read-loses-bytes-of-a-shared-fifo. |
| 66 | `run` outlives the drain of its node, and a program dies with its node before … | **broken** only by a known issue | Held in project/4104; a-crash-without-the-arbiter-kills-a-drained-run; and 1 more. Known: a drained `run` fails if its node's certificate is rotated while that node is off. |
| 67 | Listings end during any fault, name a node that does not answer, and disturb no … | held | Held in project/4104. |
| 68 | `bench` and `check` fail if a promise broke. `down` and Ctrl-C leave no process … | held | Held in check-passes-a-history-that-is-empty-or-cut; down-leaves-spawned-programs-running. |
| 69 | All that a program started is killed when it ends, is killed or moves away. A … | **broken** in a run | probe: what a stage left running is killed when it ends (the checklist's stronger promise). |
| 70 | A relay can neither read nor change what it passes, and relays only between … | held | Held in probe: bytes arrive through a relay, and no packet shows them (forgery not tried). Only eavesdropping. |
| 71 | A stage's TCP and Unix connections, and a worker's under `serve --port`, go on … | **broken** only by a known issue | Held in project/4103; a-move-gives-a-clients-bytes-to-an-earlier-connection; and 2 more. No verdict from a-move-resets-a-unix-server-after-both-sides-have-shut-down (unable). Known: descriptors cannot be passed over a carried Unix connection, and resets after a shutdown can be misjudged. |
| 72 | Only the node that terminates a connection, and the one that has its program, … | held | Held in project/4103; a-client-that-hangs-up-kills-a-declared-server. |
| 73 | If a program is killed or its node is lost, its peer gets a reset within 5 s, … | **broken** in a run | probe: a door's client after SIGTERM with no restart: ConnectionResetError after 15.0 s. Known: after SIGTERM with no restart, the reset takes 15 s. |
| 74 | Each connection goes to exactly one worker, or to one of the stages that listen … | held | Held in project/4103; a-door-leads-to-a-workers-loopback-listener; and 2 more. |
| 75 | From 5 s after a fault, new connections at a living door reach a living worker. … | **broken** in a run | a-door-stays-down-after-its-other-homes-restart. Known: a door can stay down after its first nodes crash; a worker that dies with its leader is replaced late. |
| 76 | A restart by SIGTERM keeps a door's connections, and new ones wait. | **broken** only by a known issue | Held in project/4103; a-cordon-after-a-restart-resets-connections; and 2 more. Known: by reading, connections are reset if the new daemon stops before it has joined. |
| 77 | A detached service outlives its caller and any one machine, and lost workers … | **broken** only by a known issue | Held in project/4103; probe: removal; and 2 more. Known: a `serve` of the same name can end a service whose nodes are all out of reach; an owner whom no node admits cannot remove it. |
| 78 | Addresses, options and credentials stay the same across moves. A socket that … | held | Held in a-move-resets-connections-that-wait-at-a-second-listener; a-move-sends-localhost-to-another-machines-server. |
| 79 | A service starts again after a crash of every machine. A node with an old disk … | **broken** only by a known issue | Held in probe: after a crash of all, one service is back and the removed one is not. Known: a restored disk runs an ended service until it hears otherwise. Old disks and other users were not tried. |
| 80 | `attach` gives a job's output once and in order, and it, `wait` and `jobs` give … | **broken** only by a known issue | Held in project/4103; probe: cancel keeps output and status. Known: `attach` can repeat output if the arbiter forgets while both new keepers are cut off. |
| 81 | A job outlives its caller's machine, either keeper's node, moves and drains. … | **broken** only by a known issue | Held in project/4103; a-job-at-the-process-quota-is-out-of-reach-after-one-crash; and 2 more. Known: a job can fail with 125 if a node fails around an outage of the arbiter. |
| 82 | A job that loses a stage gives 125, and keeps the output that was saved. | held | Held in project/4103; a-job-that-loses-a-background-writer-succeeds. |
| 83 | A lost keeper is replaced. `jobs remove` ends all of a job. | **broken** only by a known issue | Held in project/4103; probe: remove; and 2 more. Known: a removed job can be listed again; `remove` can fail until `declare-dead`. |
| 84 | `balance` evens out the load, harms no pipeline, and goes on without dead and … | held | Held in probe: 6 busy stages on n0 became n0 n0 n1 n1 n2 n2 (dead nodes not checked). |
| 85 | What would leave a node more shared streams than it can copy again in 5 s … | **broken** only by a known issue | Held in probe: past shared-budget (1 with three copies), the first reader's node dies: 84 of 84 MiB read; probe: past shared-budget (1 with three copies), a node dies, and another 6 s later: 84 of 84 MiB read; and 2 more. Known: a new copy can take over 5 s on a slow link. |
| 86 | All holds at 2,000 nodes, 400,000 streams and 30,000 moves a minute. Hundreds … | **broken** only by a known issue | Known: at the peak on 40 machines, living nodes were given up and errors were late. No run here had this scale. |
| 87 | Five moves in a second, with 50 stale senders, lose and reorder nothing. | held | Held in bench/storm (a smaller load). |
| 88 | Rebalancing 500 sharers of one listener on 200 nodes overloads no single node. | held | Held in bench/rebalance (a smaller load). Only that no byte or promise was broken; the load on single nodes was not judged. |
| 89 | Data that cannot be replaced, such as a user's files, is never lost. | **broken** in a run | probe: a lock file's pid is seen to live: got (1, ''), due (0, 'held\n'). Known: a lock that names only a pid lets two PostgreSQL servers share a directory and lose commits. |
| 90 | With no verdict a shared stream keeps its bytes, answers every call within 5 s, … | **broken** in a run | swarm/4109: 2 writers lost after an unknown write in a partition. Known: a sent write can lose its writer while a verdict is awaited; a second fault delays the answer. |
| 91 | `CutOff` comes within 5 s and takes no byte. Nobody reads backwards, or gets a … | **broken** only by a known issue | Held in a-fifo-reader-that-is-cut-off-loses-saved-bytes; fifo-loses-saved-bytes-when-its-readers-node-pauses. Known: a second fault can make the error up to 5 s late. |
| 92 | A twin is built while the program runs, and stops it for milliseconds. What it … | **broken** only by a known issue | Held in probe: moved from n2 to n0 in 32.6 ms, by a twin. Known: a move can hold a program for seconds. |
| 93 | A move cuts no sleep, read or write short, loses no signal, and shows only in … | **broken** only by a known issue | Held in a-musl-wrapper-bypasses-the-preloaded-library; move-swallows-a-signal-handlers-write; and 6 more. Known: a mapping made during a move does not join its neighbour; a wait can get another file. |
| 94 | A move is refused, with the reason, if a file, offset or lock would differ, or … | held | Held in a-move-splits-a-removed-file-that-another-process-still-writes; move-changes-what-a-program-holds; and 1 more. |
| 95 | Joined stdio is written before a wait, fork, exec, other write, exit or crash, … | held | Held in probe: stdio, then killed; joined-stdio-deadlocks-a-dialogue; and 1 more. |
| 96 | Joining obeys `fflush`, `setvbuf`, `stdbuf` and `DRIFTLINE_COALESCE=0`. … | held | Held in probe: ./p flush, then killed; probe: stdbuf -oL ./p, then killed; and 1 more. |
| 97 | A stage's write of up to 1 MiB (64 KiB on an inherited pipe) is whole. Its … | held | Held in probe: a write of 1 MiB counts whole; parallel-recipes-tear-each-others-lines. |
| 98 | A file on stdin seeks, and the caller's offset follows. A clash over it, an … | held | Held in header-of-a-file-eats-rows. |
| 99 | A stage inherits umask, signals, limits and priorities. Up to 1 MiB left in its … | **broken** only by a known issue | Held in probe: umask, nice and limits; a-file-written-to-a-stored-temporary-path-is-not-there; and 4 more. Known: where `/tmp` is not shared, paths in another stage's `$TMPDIR` can lead nowhere. |
| 100 | A `run` whose node is drained outlives the loss of one of its two new nodes, … | held | Held in a-crash-without-the-arbiter-kills-a-drained-run. |
| 101 | Under make, a killed or lost recipe leaves no fragment that looks up to date. … | **broken** only by a known issue | Held in a-paused-node-leaves-make-a-fragment. Known: make can keep a fragment if both processes of `driftline sh` are killed. |
| 102 | A stage reports its exit only once its socket writes are saved. A program whose … | held | Held in a-moved-programs-sends-succeed-after-its-server-stopped-reading. |
| 103 | A worker's port is private. It sees the client's true address, and takes at … | held | Held in probe: true address, private port. |
| 104 | `serve` prints addresses only once two disks have the service and all doors and … | held | Held in probe: served as soon as the address is printed; a-failed-serve-on-a-cut-off-machine-ends-a-running-service. The two disks are checked only by their effect. |
| 105 | A spare worker has 30 s to finish. With no worker a connection is reset after 4 … | **broken** only by a known issue | Held in scaling-down-kills-a-server-that-still-reads-an-upload. Known: an attached `serve` can lose a worker's last lines. |
| 106 | A service is on three disks, in two zones if there are two, also after a drain. … | **broken** only by a known issue | Held in probe: after a crash of all, one service is back and the removed one is not; a-service-removed-in-a-partition-runs-on-unseen. Known: by reading, the earlier of two scalings can win if the arbiter forgets between them. |
| 107 | `run --detach` prints an id only once two nodes keep the job and every stage … | held | Held in probe: two keepers when the id is printed. |
| 108 | At its quota a job blocks and drops nothing. An interrupted `attach` repeats at … | held | Held in probe: cancel keeps output and status; moved-keepers-take-a-user-past-the-memory-quota. |
| 109 | After `require_close` a dropped endpoint is a loss. An interrupted Python read … | held | Held in probe: dropped after require_close; python-interrupted-read-loses-bytes-or-hangs. |
| 110 | `run` picks the least loaded of the nodes it asks, and its own last. A burst … | held | Held in probe: a burst of 9 spreads over 4 nodes (load not checked). |
| 111 | `balance` can stop at any time. It keeps its thresholds and back-offs, and … | held | Held in probe: a killed balance harms no pipeline, and a cordoned node got nothing. |
| 112 | A channel is ordered under loss, repeats and reordering. A replayed, forged or … | held | Held in probe: 1 MiB in order under 5% loss (replays not tried). |
| 113 | With UDP blocked, links use TCP, and return by themselves. A wrong MTU above … | **broken** only by a known issue | Held in a-large-state-never-crosses-a-wrong-mtu; an-mtu-of-1060-loses-a-stream. Known: an MTU of about 1,060 ends streams if TCP is filtered too. |
| 114 | A node keeps to one packet budget. A slow or dead peer holds up no healthy one. … | held | Held in probe: beside 4 MiB for a paused peer a write took 0.01 s at most (budget not checked). |
| 115 | Each handshake checks name, authority, date and revocation. A pass adds no … | held | Held in arbiter-key-starts-programs. No verdict from tunnel-outlasts-its-certificate (unable). |
| 116 | An interrupted `drain` goes on. `--close-doors` waits for connections. `leave` … | held | Held in drain-leaves-saved-bytes-in-the-doors-kernel. |
| 117 | `declare-dead` lists the missed nodes. Given one, it frees what was kept for it … | held | Held in a-dead-sharer-keeps-its-users-quota-for-ever; declare-dead-frees-the-bytes-of-a-reader-that-is-only-cut-off. |
| 118 | The arbiter needs no backup or restore. A silent member is waited for; a pause … | held | Held in an-arbiter-on-empty-disks-gives-a-kept-name-away. |
| 119 | In a new generation no held name can be taken for 10 s. A query gets one … | held | Held in probe: with no arbiter ARBITER_UNAVAILABLE after 3.4 s; probe: a held name was never given away in a new generation; and 2 more. |
| 120 | Renewing a certificate or the authority needs no restart. `status` warns two … | **broken** only by a known issue | Held in renewed-certificates-silence-heartbeats; a-rotated-certificate-kills-a-run-whose-node-is-drained. Known: a rotation can fail a drained `run`; revoking member by member once ended streams with a detour. |
| 121 | Releases of one protocol mix in a rolling upgrade. Certificates, configuration … | held | Held in probe: certificates and the arbiter's disk of 9078b33a outlast an upgrade (mixing not checked). |
| 122 | `scripts/install`, `scripts/demo`, `scripts/test` and the documented steps work … | not checked | Needs a fresh Debian and a build. |
| 123 | `status --wait`, `/livez`, `/readyz`, the count of streams with one copy and … | held | Held in probe: livez and readyz are ok, and metrics show no name; a-node-behind-a-detour-is-called-down; and 2 more. |

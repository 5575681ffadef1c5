# Tests that failed by chance

**The problem.** One failure among some 3,000 tests refuses a whole change, and CI had just refused one [for a real reset](bug-a-shutdown-of-a-carried-unix-connection-was-a-reset.md) that five whole runs had missed.

**Method.** Each lane ran as in CI, but on eight cores that other lanes and builds shared, with up to twice CI's threads. A test that failed then ran alone, 12 to 50 copies at a time.
That is far better at finding a race than a lane is: the reset showed in 42 of 100 such runs.

## What was found

| test | how often | cause | change |
| --- | --- | --- | --- |
| The three tests of `asynchronous::` that outlive a sharer | 1 of 4 lanes; 14 of 1,120 stagings alone | The test killed a node once that had answered a later call, and took that as proof that a claim had gone out. It had not reached the holder, which rightly set nothing aside, so the wait for a loss never ended. Why the claim lagged was not traced. | If no loss comes and every byte is still there, it stages the fault again, three times at most. 0 of 400 failed, and 8 staged twice. |
| `jobs::saved_output_outlives_the_death_of_a_standby_as_the_arbiter_forgets` | 1 of 4 lanes; 0 of 20 alone | By the nodes' logs, only the output waited for a verdict, so the dead node was not the standby of the stage's reports. Those went on, and gave the true reason in other words. No byte was lost. | It starts anew until one node is the standby of all the job's streams, three times at most. |
| `carried::such_a_stage_stays_on_any_node` | 1 of 3 runs of its module; 2 of 80 alone | It found its stage on the caller's node. It had not waited for the stage to be placed. | It waits for that. 0 of 400 failed. |
| `signals::a_restore_that_waits_for_ever_costs_only_that_move` | 1 of 16 runs of the tests that move a stage as soon as they have started it | The same: the placement was under way, so the move was refused as a second one. | Eight such tests wait for the stage's pid. To wait for that in every lookup failed two tests, since an idle worker has none. Only calls right after a start were searched for. |
| `sockets::servers::nor_does_that_crash_on_a_node_that_is_not_root`, which is expected to fail | By reading only | It would pass if the node's look for closed connections, twice a second, fell between a close and a crash. | It needs five clean ends in a row. |

No assertion was changed in any of them. A second reader found that both repetitions had no bound at first, which would have hidden a holder that only sometimes sets bytes aside.

## The runs

Each row counts runs of the code of its hour, so they are of several commits.

| lane | threads on 8 cores | runs | failed |
| --- | --: | --: | --: |
| `programs sockets::` | 8 to 16 | 4 | 0 |
| `programs`, once with the sockets | 12 | 2 | 0 |
| Its 62 tests that are new since 5f87f94b | 10 | 8 | 0 |
| Its 245 that take under 5 s | 28 | 11 | 0 |
| Its tests of moves and twins | 10 | 3 | 1 |
| `clients` | 10 to 12 | 4 | 1, in two tests |
| Its 42 new ones | 16 | 9 | 0 |
| `daemons`, `end_to_end`, and 13 binaries of `rest` | 4 to 6 | 3 each | 0 |
| `arbiter`, the rehearsal and the upgrade | 4 to 6 | 1 each | 0 |

`timed`, `benches`, `narrow` and the audit did not run: their deadlines mean nothing on shared cores. So few runs cannot rule out a test that fails once in twenty.

`start_times::a_stage_fails_if_the_server_of_those_files_dies` failed in 1 of 64 crowded runs, as its stage said "Connection reset by peer" and not that its warden had gone. By reading, a send meets a reset if the dead warden had left orders unread, and only a broken pipe was recognised. Both are now.

## A second hunt

CI had then failed twice more, [for a twin's stack](bug-a-twins-stack-began-elsewhere.md) and [for a stranger's file](bug-a-stage-was-blamed-for-a-strangers-file.md). Both were bugs of the product that one test provoked in another, through `/proc`.
No number of copies of the failing test would have shown either. So this time each test ran in a process and a network of its own, in random company, 18 to 22 at a time on seven cores.
In the second row below, a loop also read their processes' command lines, environments and descriptors, as other tests and wardens do.

| tests | runs | failed |
| --- | --: | --: |
| `programs`, `clients` and `end_to_end`, but for those of deadlines and two long ones | 1,386 | 0 |
| Those of them that take under 12 s, `twin/memory` and four libraries | 2,972 | 2 |
| 41 that were new or had just changed | 820 | 0 |
| Five that had failed earlier, with that loop | 150 | 0 |
| 27 of names and upgrades, whose code had just changed | 324 | 1 |
| `programs sockets::` in one process, as in CI | 157 | 0 |

| test | cause | change |
| --- | --- | --- |
| `state::what_criu_would_drop_keeps_a_program_where_it_is` | [A move dropped a lock](bug-a-lock-was-passed-over-in-the-machines-list.md) while other tests released theirs. | The product is fixed. |
| `callers::run_dies_of_the_signal_that_has_ended_its_stages`, which hung | Its `SIGQUIT` came between the line's `echo` and its `exec`, and bash ignores that signal. | It waits until the program runs. |
| `given_up::a_silent_standby_does_not_keep_the_name_of_a_fifo_that_has_ended`, which hung | [A late claim takes a FIFO's ending back](bug-a-silent-standby-locked-an-ended-fifos-name.md). | See there. |
| `serve::a_stage_that_is_killed_while_its_program_cannot_start_leaves_nothing_behind`, by reading only | Another test's child could keep the file open on which it takes a lease. | `cp` makes the file. |

The waits for a stage's placement, in the first table, have gone again: [`ps` was wrong](bug-a-stage-on-its-way-was-listed-as-running.md).

**A mistake.** Two new unit tests opened 600 files. Each passed 20 times alone. In their whole binary, under a limit of 1,024, they failed a third test in 2 of 18 runs, most likely as it needs a descriptor in the lower half of the limit.
Its child then spun for ever, and held the output open. They now open 240, that child dies with its test, and 60 of 60 runs passed.

The tests of deadlines, the benches, the audit and the rehearsal were not hunted.

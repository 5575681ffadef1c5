# Undoing the excuses

**The problem.** An independent reading of the history up to 5f87f94b found thirteen places where a miss had gone into the manual or a checker, or where a test had been eased, and thirteen where the documents contradicted each other.
The rule is that a miss is fixed, or listed with a test that is expected to fail. Each place was checked against the code of protocol 51. No defect of the product was cured here: they are now listed, and no longer excused.

## Limits, excuses and eased tests

| | what had been done | now |
| --- | --- | --- |
| 1 | mesh.md gave it as design that a starved heartbeat thread is a pause, and a jump in delay a cut. A holder's stall went from 8 s to 4 s. | Those lines are gone. In `starved_nodes::`, the stall of 8 s, a jump in delay by 6 s and nodes that wake apart are expected failures. The standstills at the default `give-up` had been restored before, and pass. |
| 2 | The guarantees let a silent node lose its names. | The last clause of that is gone. A node that lacks only the arbiter still loses them, which `name_lives::` expects to fail. |
| 3 | The guarantees let a sent write and a granted read outlast their timeouts. | The sentence is gone. The true bound is `give-up`, and `give_up::a_write_to_a_silent_node_ends_within_five_seconds_of_its_timeout` is expected to fail. |
| 4 | Under a longer `give-up` the checker counted a node that was left for all of that time, let a connection wait for any troubled sharer, and stopped checking the report 2.9 s early. | See [the checker](#the-checker). |
| 5 | The checker excused a report for as long as a stream waited for a verdict. | The same. |
| 6 | The audit takes a process that ends no call for sealed. Limit B gained a clause. | The clause is in design.md. The rule is unchanged: the audit has no record of the seal of a move that it did not stage, so to require one would fail real runs by chance. `test_a_move_whose_seal_is_not_on_record_loses_a_writer` is expected to fail. |
| 7 | Pinned seeds could have any violation but a lost byte. | Undone before. |
| 8 | Fourteen pinned seeds were dropped untraced. | Not undone: their runs are gone with the code. Some entries that had no test have one now; see [below](#tests-for-entries-that-had-none). |
| 9 | Four scenarios were eased. | The outage of 1 s is back in `rival_standbys::`, and passes. For the others see [below](#the-other-eased-scenarios). |
| 10 | A FIFO's early end can go to the next run's reader. posix.md gave that as design, and the checker excused the taken name. | The wait of 1 s is back in `name_lives::`, as an expected failure, and posix.md calls it a bug. To tie the end to its run was not tried: a reader's opening does not say which writer it means. |
| 11 | The manual let a job repeat output, and a removed service return. | Both are known issues, with tests in `jobs::` and `services::register::`. |
| 12 | A job's grace grew from 10 s to 1 min, a story of six faults became three of two, the sockets' sequences lost `-u`, and two benches repeat for longer. | Not undone. All four run on real nodes, and at least three were changed for the machine's speed, so the old values would fail by chance. A stall can still hide in them, which is listed. |
| 13 | The checklist lost its table of where the documents promise less. | It is back, with today's rows. |

## The checker

Each excuse was put behind a switch, and the seeds were run with all of them off.

| seeds | fail only without the excuses |
| --- | --: |
| The first 10,000 | 0 |
| 200 with long faults | 0 |
| 5,000 under a longer `give-up` | 1 |

So the excuses were taken out, and none became an entry of the known failures.

- A node counts for 5 s after it gave its part up, whatever `give-up` is. Seed 30,000,001,436 then fails: a connect waits for 6 s more than it may. It is not traced, and not pinned, since the checks do not run it.
- A connection may not wait beside an idle sharer because another is in trouble.
- A report is owed until a second before the error is due.
- A report may stand through a wait for a verdict only after a crash, since that node is still silent. Real runs in the tests lose the arbiter together with nothing but crashes, so this cannot fail them.
- A FIFO's name may be taken for 5 s after its last end, as any other's, and not for 10.

The first, third and fourth have a planted history each in the checker's `give_up::`. Four more of the 5,000 seeds fail with the excuses too: 30,000,002,940, 31,000,000,495, 31,000,000,748 and 31,000,001,760.

**Wrong guess.** Each excuse had been made for a failing seed, so many seeds were expected to fail without them. Nor did a delay that jumps by 3 s lose a node, as the manual had said.

## The other eased scenarios

- A move across a full queue had 6 s, and has 3 s. At 6 s its target is unreachable, and the guarantees allow a whole refusal, which a second test requires to be whole. So it stays.
- The bound on probes went from 2,600 to 7,700, when 1,099 peers came to be asked each 1.8 s in place of 200 a second. It bounds a cost and no promise, and the test now also forbids a report, so it stays.
- The four cases that a race of bids lost are the expected failure `patient::a_sent_write_outlasts_a_cut_of_a_standby_that_has_the_arbiter_back_first`.

## Contradictions

| | about | settled by |
| --- | --- | --- |
| 1 | Overload | mesh.md no longer allows a loss. The known issues have those that happen. |
| 2 | The arbiter's disks | arbiter.md, deploy.md and the runbook now say that one lost disk needs nothing, that most close the register, and that a job's output can wait for it. |
| 3 | Limits C, H and J | The guarantees name the three parts as defects. The product is unchanged, and each has its expected failure. |
| 4 | Whole writes | stdio.md is true, so the checklist's table shows that it promises less. |
| 5 | A dead sharer's loan | fifos.md and client.md say that it counts as read, and the table has it. |
| 6 | Five seconds | The runbook, services.md and monitoring.md name `give-up`. The 10, 15 and 30 s are in the table, and the last two are a known issue. |
| 7 | A loss that looks like a close | The table has the outside Unix server, a terminated child without root, and limit G for a buffered worker. The product is unchanged. |
| 8 | Jobs | jobs.md calls the repeats and the failure bugs. |
| 9 | Limit F and Unix connections | The table has it. Limit F was not widened. |
| 10 | The checker | history.md and the code agree again. |
| 11 | Services | services.md calls the late replacement and the unused door bugs. |
| 12 | Design or bug | The early end and the name's lease are bugs in posix.md, as `EFAULT` already was in moves.md. So is `SIGXFSZ` in stdio.md. |
| 13 | Small ones | A report is true from 4 s and comes at 4.4 s, and the default's margin is 2.9 s. The guarantees now say both. |

## Tests for entries that had none

- A death behind a round trip of 700 ms, and of 2 s, in `starved_nodes::`. A third test holds both to 5 s and five round trips.
- A standby behind a wrong MTU that wins a stream away from its ends, in `rival_standbys::`.
- Half a MiB of arguments, and a stage that starts on its caller's cordoned node, in `machines::masks::`.

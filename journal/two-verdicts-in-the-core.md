# Two verdicts in the core and in the checkers

The mesh now says two things of a silent node: that it is *unreachable*, within 5 s and with no excuse, and that it is *lost*, once nobody has heard it for the cluster's `give-up`.
This is about what the core does between the two, and how the checkers know that it is right.

## The problem

One event had to come within 5 s, and it ended streams. So a switch that restarts for 12 s ended every pipe across it, and overload could pass for a death.
To put that event off is not enough. The core used it for four different things:

| what the loss did | what it has to act on now |
| --- | --- |
| Ends references, evicts seats, tells the peers of a move in doubt not to wait, has a stream with no verdict refuse calls | the loss |
| Ends the waits of moves, and passes over a mirror or a matchmaker whose frames are stuck | the report |
| Gives the unread bytes of a lost writer a new second copy | the report |
| Tells the program | both |

## What was chosen

**An unreachable node counts as suspected.** Elections, offers of copies, matchmakers and the doubts of moves already steered by suspicion, and waited for the loss only where a node
answers the mesh while its frames are stuck. One condition in `Peers::is_suspected` has all of them act on the report. The plan had been to go through each; none of the failovers needed a change of its own.

**Nothing that refuses or abandons a call had to be moved.** The wait for a verdict is announced, a sent write is given up, an empty shared stream ends and limit B tells its peers only after a loss, so those
became patient with the mesh's setting. Four timers did end streams without one: a timed write on a node that reaches no other (2 s), a holder whose last reader has gone (4 s), a provisional holder with no arbiter (3 s),
and an opening by name (4.4 s), whose abandoned seat can count as a lost writer. Each is lengthened by what `give-up` has over its default, so at the default nothing has changed.

**A reference does not turn to its standby on the report.** That looked like the natural way to fail over. But a standby that still hears the holder answers "gone", which is final.
The standby's own election, which takes 1.2 s, needs no help.

**The holder's report goes out at once, past the answers that wait for the standby,** since the standby may be the silent node. So it is in no ledger, and a new holder works it out anew.

**A move after its commit answers `Unconfirmed`, and keeps its cargo.** To settle, as at a loss, would drop the second copy of the moved bytes for a node that may be only slow.

**A mirror stands in for an unreachable writer's outbox.** Under overload thousands of streams may want one at once. They begin only while the node has under 3% of `shared-budget` on its way to new mirrors, so the
receivers' answers set the pace. One that is made stays for 30 s after the node is back. In the simulator, a writer's node that falls silent three times in 45 s costs one snapshot.

**Reminders are not sent into a silence.** A link keeps its queue until the loss, which may now be ten minutes away. In 300 random runs, these frames went to nodes that had been unreachable for over 3 s:

| frame | in all | most in one run |
| --- | --: | --: |
| addresses for the directory | 8,334 | 1,066 |
| lookups | 5,651 | 725 |
| "the holder is overdue" | 3,353 | 637 |
| a mirror's "am I still wanted" | 2,339 | 237 |
| questions about tombstones | 1,427 | 153 |

A timer repeats each of them, so `Context::remind` drops them, and so the reminders of moves and of duties. The first idea was to drop by the kind of message in `send`. But a mirror asks only every 30 s unless it has a reason, and
a dropped question would have held a parked reference up for that long. So the mirror now keeps its reason until the node answers.

## What the random runs found

Seeds from 30,000,000,000 have a `give-up` of 8, 15 or 30 s, faults up to and past it, and a watch on every stream. Their brief weather has faults of up to 3 s less than `give-up`, and any loss fails it.

| cause | how it showed | cure |
| --- | --- | --- |
| The report ended at the loss, and the news of the loss then waited for the standby or for the next holder | "Answers again", and a loss 10 ms later. It was the commonest failure, in about 30 of 8,900 seeds | A report stands until a holder takes it back, and the holder does so only behind the news |
| A move forgot the report | The same, for 350 ms | It travels with the reference, and is questioned half a second later |
| A reference waited at a node whose move was in doubt, or at a standby | Nothing was reported, and a move did not settle until the `give-up` | A node tells those whose attach it has parked |
| An opening had used up its time on a keeper that then answered "gone" | `Lost` for a cut of 4.7 s under a `give-up` of 8 s | It starts afresh |
| A standby had won and was then paused, with the arbiter down. The old holder heard "won" and "gone", and gave up for want of a verdict | A write failed as unknown with no node lost | The winner's word does for the verdict, as it did already for a forgotten one |
| A standby's win was provisional, with the arbiter down. The old holder counts as "gone" from the start, and 3 s of that ended the stream | A lost writer 4 s into a cut, under a `give-up` of 30 s | That timer is lengthened too |
| A move waited for a connection that waited for a paused matchmaker | Refused after 6 s | After 2 s, while any peer is unreachable |

The bench on real nodes found one more, which the seeds had not: a writer was sealed for a move whose target never answered, with the arbiter out of reach. Its reader's node had no dealings with the target, and reported nothing.
Now the source tells the holder.

A wrong guess: openings were first tried again for the whole `give-up` after their keeper was *lost*, so that they would outlast its name's lease. But a killed daemon is lost within 5 s whatever the setting, and
its callers then waited for no fault that was still in force. That was taken out.

## What is left

The aim was at most 5 runs in 100,000 with a late or needless error. It is not met. These are from the mesh that gives a node up only when nobody hears it, with the harsh kinds of seed in equal parts:

| `give-up` | seeds | failed | bytes repeated or misrouted, or lost without an error |
| --- | --: | --: | --: |
| the default | 13,300 fresh ones | 4 | 0 |
| 8, 15 or 30 s | 8,866, which had been used to find bugs | 22 | 0 |

At the default: a reader that had moved into a wrong MTU was cut off, and nobody got 8 saved bytes (2000701021); a read waited for minutes after several pauses (4000700138); and two refusals had no cause (3000702268, 3000702546).

Of the 22:

| cause | seeds | state |
| --- | --: | --- |
| The provisional holder above, and a poll that was shut down while it waited for a recall | 2 | cured |
| The mesh's report outlasted a healed cut by up to 16 s, because a trial of large packets lingered | 4 | It goes if the report needs a round of that trial to have failed |
| A fault that stops only large packets or only links, mostly one way. The report came late, or on the sender's side alone | 5 | open: 33000000787 is the plainest |
| An end moved to a node that had already missed its peer for a while. `give-up` counts for a pair of nodes, so the stream had less than all of it | 2 | open |
| A call or a move waited 5 to 9 s after a death or an outage of the arbiter | 6 | open; not traced to the end |
| A refusal or a report with no cause that the checker knows | 3 | not traced |

On real nodes, `workloads/partitions.toml` with `give_up_s = 30` failed none of 1,323,714 writes on the earlier mesh, and 1 of 1,190,401 on this one, where its history broke no promise.
That write was not traced. Both were debug builds of 100 nodes on 4 busy cores, with waits of minutes.

## The checker

A history may name its `give-up`, and a status may carry the report. Both are new variants at the ends of their enums, so stored histories open as before and are judged as before.

- A loss needs a fault that is longer by the extra time, and is due as much later. Three things had to be allowed for, each found by a seed: a crash can be proved at once, so a move in doubt or a lone node may lose a stream early;
  a stream can be made across a wrong MTU when the nodes' clock is already running; and a node counts as depended on for a whole `give-up` after it has handed its part on.
- A report is owed from 5 s into a silence. It must have a cause on a node of the stream, and end within 5 s of that.
- To lengthen every excuse for a wait would have let a failover wait for the `give-up` unnoticed. So a lone fault of one copy's node excuses no more than by default, and no fault does for a move.
- Overload now excuses a move that ends as unconfirmed, but only after 4 s.

## What is not lengthened

The arbiter's lease stays at 10 s. If it grew with `give-up`, a dead node would keep its names for as long, and with them a service's leadership. So a partition of more than 10 s lets another process take the name of a FIFO or a listener
on its far side, as an outage of the arbiter for that node always has.

## The failing seeds, traced and pinned

The seeds above were replayed on the mesh as it was merged. 3000702546, 7868, 30000000409, 32000000945 and 34000000070 pass there. That shows no cure, since a change of the mesh gives a seed another run.

**In 2000701021 the 8 bytes were kept.** One process had both readers of a stream. At 5.84 s it moved to a node whose large packets had been stopped, one way, since 5.16 s. The move's small frames passed, but the readers' attaches
stuck on their way to the holder, so the queue could not follow them. At 9.55 s the read got `CutOff`. The holder and the standby let both seats lapse, and kept the queue. The process closed its last reader at 10.38 s, the fault healed
at 10.67 s, and the holder dropped the stream only at 10.76 s, when it heard of that close.

The checker allows `CutOff` in place of saved bytes only if another process shares the stream, since the queue should otherwise be with its reader. That rule was left as it is, and so was the core: a cure would have the queue travel with the move.
`found::traced::the_only_reading_process_takes_its_saved_bytes_behind_a_wrong_mtu` plays the story and is expected to fail. The test after it reads again after the healing, and gets the 8 bytes. Without a large write ahead of the attach, the first read gets them.
The defect is older than the two verdicts: at `c7121f03` that story gives the same `CutOff`, the same complaint of the checker, and the same 8 bytes afterwards.

These are in `lab/sim/src/pinned.rs`. Their faults and reports were read, but their causes in the code were not traced.

| seed | `give-up` | what the trace shows |
| --- | --: | --- |
| 3000702268 | 4.4 s | A move is refused with `NotQuiet`, 5.6 s after the other of two machines has come back. |
| 4000700138 | 4.4 s | The read that "waited for minutes" was on a node that stood paused for 748 s. It failed 0.55 s after that node woke. |
| 32000000540 | 8 s | A process runs at its target after 0.16 s, but its move ends only after 6.6 s. A third node lost power meanwhile. |
| 32000000610 | 15 s | Among overlapping pauses and filters, a report comes after 6 s. |
| 33000000000 | 30 s | A one-way filter heals after 30 s, and the mesh goes on reporting for 8 s more. |
| 33000000490 | 15 s | A pause ends while a wrong MTU goes on. The report is taken back, and comes again 1.7 s later. |
| 33000000787 | 8 s | Large packets are stopped one way. Their sender reports it after 3.5 s, and its peers after 11.5 s. |
| 35000000241 | 30 s | An opening by name waits for 9 s after a dead machine and the arbiter have come back. |

The mesh's own seed 3162 has two one-way cuts that overlap, and is `mesh::a_loss_is_in_time_though_two_cuts_overlap`, which is expected to fail.

An end that moves to a node which already misses its peer has a story too: `give_up::an_end_that_moves_to_a_node_which_misses_its_peer_has_the_whole_give_up`. Under a `give-up` of 30 s, a reader that moved 1.6 s into a one-way wrong MTU was lost 28.4 s later.
Moves that began 2, 3, 10 or 20 s into that fault were refused, and lost nothing.

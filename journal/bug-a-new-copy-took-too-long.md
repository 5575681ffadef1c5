# A new copy took far longer than five seconds

Status: the loss is fixed, by [a third copy for a backlog](#a-third-copy-for-a-backlog). Two bounds on moves and places remain.

**How it showed.** The holder of 200 FIFOs with 100 MiB unread died, on links of 100 Mbit/s. When their standby died 7 s later, about a quarter of them lost their bytes.

**Causes.** A standby that had won knew of no attached reader yet, so it sent each queue to a buddy, and then again to a reader's node. And nothing bounded the bytes: 100 MiB take 8.4 s at that rate even once.

**Fix.** The winner offers its first copy to a reader that has answered its canvass. A node takes no more than `shared-budget` of shared streams' bytes, counting those that it stands by for. That bounds what any
one node must send, and what any must receive, after one death. The default is 32 MiB. One user gets three quarters of it at most. `status` counts the streams with one copy.

**Options that were not built.**

- *A bound from the link's measured rate.* A link shows its rate only under load, and may slow down after the bytes were taken.
- *Spreading a node's standbys over its buddies.* That would hold more bytes in a large cluster, but all the queues may still go to one reader's node.
- *Fetching the new copy from the writers' outboxes too.* It does not help once a writer is dead, or shares the holder's node.

**Measured.** Five real nodes on three cores, each sending at 100 Mbit/s through `tc`. Of 200 writes of 512 KiB, 63 were saved. After `kill -9` of the holder the last stream had its second copy within 3.3, 3.4 and 3.5 s
in three runs, polled every 0.4 s, and a second crash at 5 or 7 s lost nothing. What each of the two changes gains by itself was not measured on real nodes.

## What escaped the bound

That bound was soft, so that nothing could deadlock. A second reader did not accept it, as four kinds of bytes went past it without limit. Each now has a ceiling, in percent of the budget:

| bytes | ceiling | past it |
| --- | --- | --- |
| A write to a long queue | 97 | It waits. |
| To a queue of up to 64 KiB, or 4 KiB | 103, or 105 | It waits. |
| A write that a reader waits for | Any one up to 107, then half of what is left of 122 | It waits. One of at most 1 KiB may take all that is left. |
| A queue that becomes shared | The same | The duplicate, or the write that passes the end, is refused as `Overloaded`. |
| A queue that follows its reader | The same | The node declines the copy. The reader reads from afar, and the queue follows once it is short. |

Long queues cannot take the room of short ones, so stalled FIFOs that fill the budget no longer stop a write of 64 KiB to another, nor the fork of a reader with a full pipe.
A node that itself holds under 3% may always take one awaited write or one queue. Otherwise the copies that it keeps for others could stop all its streams.
A stream that has no standby is taken by a full node only once the others have refused it too, and not if over 122% are already on their way there. It then asks another, so that several holders do not queue at one link.

**Options that were not built.**

- *The duplicate waits.* A program that forks before it reads would wait for itself.
- *A third copy for whatever is over the budget.* Nothing would wait or be refused, and two deaths would lose nothing. But the copying after the first would take as long as ever, and the stream waits for it.

**What went wrong.** The first ceiling was 131%. In the simulator, at a hundredth of the default and of 100 Mbit/s, 122% had their second copy 4.75 s after a loss of power, so it was lowered to that.
In one such run every stream then failed over a second time, and was whole only after 8.25 s. The holder's pongs had waited behind its seeds, and its new standby took it for silent. A seed now counts as an answer.

**Tests.** `recopying::` in the simulator, and `recopying::a_second_crash_loses_no_queue_that_was_full_when_it_was_shared` on real nodes.

## Only exposed streams need the bound

Two faults remained. Nothing bounded the number of streams, each of which needs a verdict. And the reserve [deadlocked a reader that merges FIFOs](shared-streams-on-real-nodes.md).

A late copy costs bytes only if a reader outlives the holder's node. A pinned stream has no such reader: when its holder dies it is over, as a plain pipe is. So the hard bounds now count only the others, which are *exposed*.

- A node has at most `shared-streams` of them, 4,000 by default, or a quarter more if it stands by for others' streams. All wake at once when their partner is missed, the empty ones too. Only pinned ones wait for a turn.
  Streams that move with all their readers at first took no place, so one move could expose any number. They now count against that further quarter, and a process that reads over 5,000 FIFOs does not move.
- A pinned stream always takes the write that its reader waits for.
- Whatever would expose a stream needs a place for it and room for its bytes, or is refused whole: an opening from another node, a reader's move, the passing of a reading end, a new FIFO without a reader.
  A stream that moves with all its readers needs no place.
- On a node that has exposed streams, and more bytes in all than it can copy in time, other queues are offered for a new copy only while under 3% of the budget is being copied. That holds for plain pipes too, whose seeds nothing had bounded.

**Options that were not built.**

- *A bound on all shared streams.* It would refuse 16,000 FIFOs that are read at home, for no gain.
- *A charge of some KiB for each stream, in `shared-budget`.* A faster link raises that budget, but makes no verdict faster.
- *Sending a large write in the parts that are read.* Once a byte of it is read the rest must outlive its writer, so it needs two copies, and a new one, all the same.

**Measured.** Four real nodes and three etcd members, in a dev build on a few cores of a very busy machine. One node held 4,000 FIFOs with a second reader elsewhere, and refused one more. After 18 s of rest it was killed,
and its standby 5.0 s later. None was lost, in one run with 500 bytes in each and one with empty FIFOs. Merges of 10 and 40 FIFOs with writes of 4 MiB, and of 48 with 1 MiB, ended with the right bytes, in 1.2, 5.4 and 1.5 s.
The simulator's first run failed `small_writes_for_waiting_readers_stay_within_the_reserve`, whose streams were all pinned. It now gives each a reader elsewhere.

## A third copy for every exposed stream

No budget can keep 5 s on a link that slows down after the bytes were saved. Only a copy that is there beforehand helps, so `plan_third_copy` was tried with one more condition: the stream is exposed, and has bytes.

With every link at half the speed and two deaths 5 s apart, the simulator then delivered every saved byte, where it had not. But 32 of 832 scenarios failed, many at a step that expects one standby.
They were not traced, and the cost of a second standby for each shared write and read was not measured, so it was taken back. It remains the fix to finish. Three deaths would still lose such bytes.

## A third copy for a backlog

**Problem.** Two deaths 5 s apart lost saved bytes on any link slower than the budget assumes, and no bound can know a link's future speed.

**Fix.** A node whose exposed inboxes hold over 3% of `shared-budget` has a *backlog*. Each of them that has bytes then takes a second standby.
Every call that can leave a saved byte to a reader elsewhere waits for it: a write's receipt, an opening, the passing of an end, and a move. The first three already waited in one queue for a second copy, so that queue got one more condition.
The write is appended at once, and only its receipt waits. A reader that takes it ends the wait, so a stream that is being read never stands still for a copy.

- The threshold counts what a node *holds*. That bounds what its own death or its standby's leaves to be copied. Counting its standbys too would have let third copies push other nodes over theirs.
- Every copy but the second of an exposed stream now starts only while under 3% is on its way. That rule had applied only past 122%, so on a slow link a pinned queue could hold an exposed one up.
- With no further node in reach there is no wait, as there could be no new copy either. That was read from the whole roster, and is now read from the nodes that would be asked: in a large cluster most of the others are never suspected.

| option | result |
| --- | --- |
| A third copy for every exposed byte | It closes the window wholly, and costs every work queue 22 frames a write in place of 15 (below). `backlog_percent: 0` is that, and the random runs use it. |
| Decline the write until the copy is there, as for one beyond the budget | Not built. It sends the write twice, and does nothing for openings and moves. |
| Let the write wait while every other node is full | Not built. A merge has read a part of such a write, and would wait for itself. A full node takes the copy at the second asking. |
| **Three copies past 3%** | Chosen. |

**Measured,** in the simulator with six machines and a hundredth of the budget and of 100 Mbit/s. Twenty streams had 8 KiB each, half the budget. All links slowed down, and the holder and its standby died. Streams delivered, of 20, for the two orders of the deaths:

| link | deaths apart | third copy turned off | with it |
| --- | --- | --- | --- |
| full speed, or half | 5 s | 20, 20 | 20, 20 |
| a tenth | 5 s | 6, 4 | 20, 20 |
| a fiftieth | 5 s | 0, 0 | 20, 20 |
| any of those | 0 or 1 s | 0, 0 | 20, 20 |

It was the same whether writes or moves had exposed the bytes, and for the holder's death with that of any other machine.

On five real nodes in debug builds, each sending at 20 Mbit/s, 56 FIFOs had 512 KiB each. Their holder was killed, and their first standby 5 s later. `c7121f03` lost 37 of them, and this design none, in one run each.

**Cost,** in the simulator, for work queues of the peak's shape: 16 sinks, ten writes of 512 bytes a second each, 32 machines, 1 ms each way. Frames are all that the cores handled, divided by the writes.

| | frames a write | copies of each byte sent by the holder | median wait | longest wait |
| --- | --- | --- | --- | --- |
| No third copy | 15 | 1 | 4 ms | 4 ms |
| The default, with no backlog, as at the peak | 15 | 1 | 4 ms | 4 ms |
| The default, beside 2 MiB of stalled FIFOs on each holder | 23 | 2 | 4 ms | 6 ms |
| A third copy for every exposed byte | 22 | 2 | 4 ms | 6 ms |

The bytes follow from the number of standbys, and were not counted. Of the peak's other groups, the logs have one reader and the stalled pipelines are not shared, so neither is exposed.
A busy, empty queue beside a backlog gives its third copy up once a second and takes a new one (54 times in 60 s of queues), which is the longer wait. Third copies count in the budgets of their nodes, so a cluster holds about a third less backlog before writers wait.
A stream with three copies does not rest, and is ticked four times a second.

**What went wrong.** At first any full node had to take the third copy at the second asking. The readers' node then did, the inboxes moved there, and `queues_that_follow_their_readers_to_one_node_stay_within_its_budget` failed. A reader's node is now pressed only if there is no other.
That test then showed that a move's full target was asked for ever, and no other node, until the move was refused as not quiet.
The first random runs found an older fault (seed 9000000363): if a standby on a draining node had to stay, its replacement was recruited and demoted without end. The two that are kept are now chosen in one place.
Seed 9000000281 had a plain pipe wait for its turn to copy a loan that had come back. That wait is old and intended, but no random run had reached it, and the holder did not report it as the making of a copy. It does now.
Three scenarios test the budget by counting streams with one or two copies. They now run with no third copy for a backlog, and assert what they did.

**Tests.** `third_copies::`, and `recopying::so_it_does_on_a_link_of_half_the_speed`, which was expected to fail. The random runs from seed 9000000000 on, and a kind of the stories, give every exposed byte a third copy. Those with a small budget also overdraw it.

## What is left

- Up to 3% of the budget, 1 MiB by default, rests on two copies at each holder. After a death that needs a link of a thirtieth of the assumed speed, about 3 Mbit/s. A smaller `shared-budget` lowers it.
- After a death, a full node takes the copies for which no other has room, since they would otherwise stay single. It is then over its ceiling until they are read, so a further death can take longer.
- A process whose FIFOs hold more than the reserve does not move until it has read them.
- If every node with a reader of a stream is out of places, the queue cannot follow there, and writes wait.

A merge of exposed streams used to stand still at the reserve. It now gets [a third copy](bug-a-merge-of-shared-fifos-deadlocked.md).

## An independent test

On real nodes of a busy machine, one run each, with 1.5 or 3 MiB unread in FIFOs that a second node reads. Every saved byte was delivered, and no write that had room took over 1 s.

- Clusters of two and of three, and of three whose spare node was killed, paused or cut off from the holder just before the backlog.
- The holder and a standby killed at once, and 4.5 s apart.
- Drains of the spare nodes, down to two nodes.
- A backlog that began with the arbiter down.
- Nodes whose `shared-budget` was spent: writes stopped at the same byte as at `c7121f03`.
- Sixteen readers of eight FIFOs under `--churn`: the counts and sums of their bytes were right. Only one stream had a third copy when it looked.

One test of jobs killed "the" standby of a job's output, and so now failed if that was the third copy, which the job's other streams do not share.

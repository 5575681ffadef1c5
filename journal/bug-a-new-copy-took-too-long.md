# A new copy took far longer than five seconds

Status: partly fixed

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

## What is left

- The defaults suit 100 Mbit/s. No bound keeps 5 s on a link or a processor that slows down after the bytes were saved.
- After a death, a full node takes the copies for which no other has room, since they would otherwise stay single. It is then over its ceiling until they are read, so a further death can take longer.
- A process whose FIFOs hold more than the reserve does not move until it has read them.
- If every node with a reader of a stream is out of places, the queue cannot follow there, and writes wait.

A merge of exposed streams used to stand still at the reserve. It now gets [a third copy](bug-a-merge-of-shared-fifos-deadlocked.md).

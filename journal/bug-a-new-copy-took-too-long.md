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

**Tests.** `recopying::`. `queues_that_were_full_before_they_were_shared_are_copied_in_time` is expected to fail.

**Cost, and what is left.** A node's shared streams hold 32 MiB between them, where they could fill its budget of 256 MiB. The bound is soft, so that nothing deadlocks: each stream may hold 4 KiB, or one write for a reader that waits.
Nor does it refuse a queue that becomes shared when it is full, or that follows its readers here.

# The cost of the core, and of its crowds

**Problem.** At the peak the machine is a third short of CPU. In a profile of 100 nodes at the peak's load for each, the core with its tables and iterators had about a sixth of the nodes' samples.
A server with 2,000 sockets took 77 ms to move, and a reader with 650 writers could not move 37 times a second.

**How it was measured.** A small driver ran 200 to 400 cores in one process with no network, delivered their frames trip by trip, and counted frames, packets and allocations. It was not kept.
The machine was shared, at a load of 100 to 700, and two runs of one binary differed by up to half. So the times here show only large effects. Instructions were counted by `callgrind`.

## Where the time was

A write to a cold pipe took 18 µs in the two cores, and made 8 of the 40 allocations. Nearly all of that is waiting for memory: `IndexMap`'s lookups had 24% of the samples, and the sweep 10%.

| thousands of instructions in all the cores | at f63de307 | with all the changes |
| --- | --: | --: |
| A write to a reader with 650 writers | 128 | 43 |
| That reader's move | 28,200 | 11,100 |
| The move of a server with 2,000 sockets | 211,000 | 169,000 |
| The move of one of its clients | 132 | 110 |
| A request to that server | 281 | 273 |
| A write to a pipe with 300 writers and 300 readers | the count did not end in 200 s | 165 |

## Each change

| change | its own gain |
| --- | --- |
| **A table that probes among its entries.** `IndexMap` reads three places in turn, and this one reads one. What only a troubled peer needs is boxed, so that a peer's entry takes 88 bytes for 184. | Not resolved singly. With the next, a cold write took 21 µs for 30, side by side, in one run. |
| **A sweep skips what is still:** a plain, empty stream whose ends are attached. A debug build asserts at every sweep that it has skipped nothing else. | An idle stream's second fell from 1.37 to 0.43 µs in that run, which would be 0.4 cores at the peak. The rest is each node's tick. |
| **Readers' seats come before writers',** stragglers are looked for only in a ledger that has had one, and a shared inbox that is in place makes no plan. | Most of the first two rows above. |
| **A waiting move looks at less after each input.** It looked over all its streams while an earlier move of its process settled, and a target pinged all its peers. | Not measured singly. Both grew with the square of the peers. |
| **No receipt for a writer that attaches with an empty outbox.** | Up to 2 of a move's 9 frames for each socket, and no packet. |
| **A process with over 8 calls indexes its waits by reference.** Each close, and each sweep that found an unread write, looked over all of them. | On 40 real nodes, side by side with f63de307, a run with such a server drained in 0.7 and 1.8 s, for 3.7 and 3.7. That build has all the changes, and others to the node. |

## Missed

- **A server with 2,000 sockets** does not move in 20 ms. In those two runs, on overloaded cores, the p99 of writes that met a move was 0.7 and 1.5 s, for 0.8 and 4.2, and the median freeze of four moves 324 and 669 ms, for 189 and 280. So no gain in its move is shown. Its profile is flat: each socket is sealed, decoded, installed and attached twice, in turn, on one thread. A target that installed a stream only at its first use would cure that, but the move may not settle before all are attached.
- **A write to a pipe with 16 readers** still takes 11 packets and 3 round trips. The options are below.
- **An idle stream** takes 4.3 KB in the core for 4.5. Its holder alone has 1,152 bytes, 512 of them for replication that it seldom has.
- **`rebalance.toml` and `storm.toml`** were run only as slices on overloaded cores, which show nothing.
- Many moves that wait on one node, as when 600 sharers leave it at once, are still all looked at after each input.

| idea for a shared write | gain | why not |
| --- | --- | --- |
| Earmark the write for the woken reader in its first feed, and grant it on the claim | 3 packets and a round trip | A standby that takes over could not tell whether that reader had it. Bytes written after a reader's death would be set aside if the holder died too, against promise 8. |
| Put the first feed off until the claim comes | 3 packets | The writer would wait 3 round trips for 2, and 30 ms for a frozen reader. |
| Send the receipt that says "read" with the next one | 1 packet | About 1% of the peak's packets, and a writer whose node is tight would wait for a tick. |

## Round trips

A fifth of `tessel-tenth.toml` on 60 nodes with `--delay 2ms`, one run at f63de307. A write's one way took 2.5 ms, so a round trip is counted as 5.

| median | ms | round trips | target |
| --- | --: | --: | --: |
| A freeze | 11.8 | 2.4 | 2.2 |
| A whole move | 17.3 | 3.5 | 3.5 |
| A write to `queues` | 14.6 | 2.9 | 2.5 |

The protocol's freeze is 1.5 round trips. With `--delay 20ms` on 40 nodes it took 72 ms with no state, 74 ms with 60,000 bytes, and 123 ms with the standard 65,536, though 68 ms in another run.
A trace showed the state's second packet, of 1.2 KB, waiting for the first one's acknowledgement in five moves of eight. The likely cause is the window of 14 KiB with which a channel starts after its node has seen a queue, which a starved tap device looks like. That is not proved.

## A needless loss

[A sent write failed](faults-on-overloaded-cores.md#the-three-errors) because its holder said that it waited for an heir, in the very step in which it asked the writer's node to be one.
To make every sent write patient would have left such calls waiting in silence, against limit C. Instead, a holder whose first offer has gone unanswered asks the node of an end that is in touch, and says that it waits only when there is none.
So a writer that can hear of such a wait never causes one, unless its node has refused the copy. Test: `needless::a_sent_write_outlasts_the_loss_of_the_standby_and_of_the_first_candidates`.

A first try at that test found another, which stays. If large packets are cut both ways between two parts of the cluster, a standby with a neighbour on its side can win the inbox away from all its ends. The writer's write then fails as unknown.

## A drain that did not end

In seed 7700085 a FIFO's only reader lay in one of its own messages. It now swaps with its standby, as an inbox that has ended does. Test: `draining::a_fifo_that_carries_its_only_reader_leaves_with_its_bytes`.

## Sweeps

Of 6,000 fresh seeds, half under a longer `give-up`, 7 failed before these changes and 7 after the first of them. Of another 6,000, 8 failed with the receipts' change, and 3 of 4,800 with the index of waits, all under a longer `give-up`. None of those is a lost, repeated or misrouted byte.
One that was traced, 5008810185, is a read that waits 2 s for each of several idle borrowers in turn. In 32008830015 a connect never ends, though the desks say that they know of no sharer; its process has too few calls for the index. Two of the checks' own seeds now fail, and are pinned.

## What failed

- `callgrind` never finished the driver's load of many pipes, and attributed the rest to `main`. Only its totals were of use.

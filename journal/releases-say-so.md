# A release says so, and nobody probes

**Problem.** Two minutes after the opening, the peak [releases 2,000 idle links a second](where-the-time-goes.md). In a profile of the whole peak, a late half-minute took 0.33 cores more in heartbeat threads than an earlier one, and 0.35 more in the core. The machine was full in both, so those understate it.

- The end of a link raises the pair's epoch, and a node probes until the other has named that. So both heartbeat threads woke, and each first derived the pair's key by an X25519 product.
- The other core is told of a reset, and asks three tables which of their entries name that node. The first such question after a sweep built an index, for the case of hundreds of losses in a row. With one reset a second, most indexes served one question.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| A longer life for links | It only moves the cost. |
| Every goodbye stands for the next epoch | A node that has given its peer up says goodbye too, and the peer's probe is its quickest way to learn that. |
| The releaser tells nobody if its goodbye is lost | The peer's last frames may have been dropped, and it must hear of that. |
| No reset for the core if both streams were whole | It needs both sides' counts of bytes, and a third outcome in the contract of every part of the core. |
| **A goodbye of its own kind, which the peer answers** | Chosen. |

A *release* is a sealed packet of one byte. It need not carry the epoch: a channel belongs to one, and whoever has closed it is at the next or beyond. The peer answers with its ordinary goodbye, which shows the same of it.
The releaser holds its probe back for 50 ms, and then tells the peer as before. A scenario allows 100 ms for that.

The releaser has erased the keys when the answer comes. So a goodbye now has a nonce of its own, which makes it the same whenever it is sealed, and the releaser keeps the one that it expects. To keep the key until then would have revealed a closed channel to a later thief.

A cluster that speaks protocol 50 sends no releases, and its peers probe as before.

## Each change

200 nodes on two cores, with 34,000 streams, of whose links about 4,000 are released within a few seconds. Each figure is for the 18 s that hold those, less 18 s of calm. Old and new ran side by side on three seeds.

| | before | after |
| --- | --- | --- |
| Packets | 11,305; 12,443; 12,380 | 7,853; 8,626; 9,043 |
| Wake-ups of heartbeat threads | 9,401; 10,995; 9,546 | 2,339; 3,189; 2,612 |
| Wake-ups of loops | 8,578; 9,453; 9,079 | 8,041; 9,547; 9,094 |
| CPU of both, ms | 840; 1,704; 166 | 464; 1,586; 145 |

The counts are the goodbyes' own gain. The CPU **is not resolved**, since the calm's own varies by more.

The first three questions after a sweep now walk the table, and only a fourth builds the index. By two profiles of different clusters, that is about 60 µs for each reset, where the peak had about 110. It was not measured alone.

## What is left

The walks. An index that was always kept would cost every write. And a peer whose link has ended stays among those that the mesh sweeps for 4.4 s.

# Crowds: the holder stays, and the standby follows

Date: 2027-01-05. Commits: `a489583`, `0cb4829`; entry in `d2859d5`. Numbers: `driftline bench crowds.toml --seed 7301 --json`.

Follows [finding-the-peer.md](finding-the-peer.md).

**Problem.** A shared inbox took writes only beside a reader, so it swapped whenever the last reader left its node. Every reference then attached again, mostly over a new link.
With 600 references on 200 nodes, writes that met a move waited up to 324 ms at the 99th percentile.

| option | why not, or why |
| --- | --- |
| Tell the references in turn, a few at a time | It spreads the handshakes out, but 300 writers at ten writes a second all come within 100 ms anyway. |
| The standby links to every seat's node beforehand | It helps one swap. When all readers move, the inbox hops several times. |
| Wake the nearest reader, or the latest | It would hide the readers' moves, but give all the work to a few. |
| **The holder stays. A write is saved once it is on the holder and on a standby beside a reader** | Built. Nothing attaches again, and only the standby is replaced. |

Only the last was built and measured. It applies from 32 references and two readers on; a third of the seeds run with a limit of two.

Three things keep the promises. A reader's node says that the reader is sealed before it acknowledges any later write, so no write is saved behind a reader that has left.
A holder that hears no reader bids after its standby, so that across a cut the inbox goes on beside one. And the checker now knows that a holder can join a writer and a reader that have no path of their own.

**Wrong guess.** That a holder without a reader should always give way. A standby whose links alone were cut then won, and every reader lost the pipe.

## Measured

The commit "An inbox with a crowd stays where it is" against its parent, in turn, on 32 cores that ran nothing else, without link-time optimisation, on seeds 7301 to 7303. The workloads were
**cut short**: `crowds.toml` to 16 s with its mass move at 8, and `rebalance.toml` to 20 s with its events at 1, 9 and 13. No run had a violation, and every move completed.

```sh
driftline bench crowds.toml --seed 7301 --json | scripts/figures --groups
```

| p99 of writes that meet a move, ms | target | before | after |
| --- | --: | --- | --- |
| `crowds`: `one-pipe`, 300 writers and 300 readers | 20 | 194, 2.6, 324 | **34**, 2.6, 2.4 |
| `crowds`: `collector`, 500 writers | 20 | 6.2, 5.9, 5.6 | 6.5, 5.3, 6.0 |
| `crowds`: `server`, 3,000 sockets | 20 | 75, 77, 69 | **77, 68, 71** |
| `rebalance`: `queue` | 5 | 86, 57, 73 | **75, 66, 70** |
| `rebalance`: `front-door` | 5 | 34, 23, 32 | **31, 25, 38** |
| `rebalance`: `pipes` | 5 | 1.7, 1.6, 1.6 | 1.9, 1.6, 1.7 |

## Still missed

- **The server** is frozen for about 70 ms, the longest freezes of these runs, so pacing its attaches afterwards could not reach 20 ms. Its 6,000 references and 3,000 inboxes would have to move a few at a time.
- **`rebalance`** moves 700 processes in one instant, and they take about 55 ms to be running again at the 99th percentile. The queue's wait did not change, so swaps were not its cause.
  One suspect was that a write woke the frozen readers one after another: 40 of 40 in a scenario. They now give their turn up as they freeze. That was not measured on real nodes.

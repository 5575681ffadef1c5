# Resting streams, the shared budget and names, on real nodes

The loss and the misleading error are fixed, with tests. So is [the deadlock](bug-a-new-copy-took-too-long.md#only-exposed-streams-need-the-bound), for FIFOs that are read on one node.

[Resting streams](resting-streams.md) and the [tighter budget](bug-a-new-copy-took-too-long.md) had been tested mostly in the simulator. These runs used four to six real nodes on loopback,
on two cores of a very busy machine, with a dev build of be48dd48 and the Python library. Each case ran once. "Before" is a build from before those changes, with the released Python library.

## Two crashes 5.5 s apart lost resting FIFOs

Six nodes and three etcd members had 5,000 FIFOs with 500 saved bytes each, all with one holder and one standby. Each FIFO had a reader on the holder, and a writer and a second reader on two nodes that stayed healthy.
After 18 s of rest the holder was killed, and then the standby. Both were restarted a second later.

| build | gap | streams left |
| --- | --: | --: |
| be48dd48 | 5.5 s | 3,072 |
| be48dd48 | 7 s | 5,000 |
| before | 5.5 s | 5,000 |
| a second, dev build from before | 5.5 s | 5,000 |

The other 1,928 were gone from `streams`. Of those, 1,056 were read once, 8 to 35 s after the restarts, and all gave `CutOff`. Limit C excuses such a loss only within 5 s.
The survivors are exactly six times the pace of 512, which points at the paced failovers. That was not traced, and the machine's load differed between the runs.

With 1,500 FIFOs, 108 still had one copy 5.0 to 5.6 s after the holder's death in one run, in which up to three clusters shared the two cores. The other runs with 1,500 showed no late copy.

The pace was the cause. Streams with saved bytes now wait for no turn. The same script with a gap of 5.0 s, on two cores for each build and side by side, kept 2,048 streams before that change and all 5,000 after it, in each of two runs.
Test: `resting::streams_with_a_reader_elsewhere_wait_for_no_turn`.

## A reader that merges FIFOs deadlocks

One thread reads a piece from each FIFO in turn, as a merge does. Each FIFO has its own writer thread, on another node. There is no fault.

| FIFOs | a write | a read | be48dd48 | before |
| --: | --: | --: | --- | --- |
| 10 | 4 MiB | 64 KiB | stands still | not run |
| 12 | 4 MiB | 64 KiB | stands still | 6.1 s |
| 48 | 1 MiB | 64 KiB | stands still | 5.8 s |
| 8 | 4 MiB | 256 KiB | ends | not run |
| 16 | 2 MiB | 256 KiB | ends | not run |
| 160 | 256 KiB | 64 KiB | ends | ends |
| 48, 64, 100 | 256, 128, 64 KiB | 4 KiB | ends | ends |

A run was given up after 12 s without a byte. With 12 FIFOs, nine partly read writes filled the reserve. The tenth was `over-budget` while the reader waited for it, so nothing could free any room.
The cause is that of `recopying::readers_that_stall_in_a_write_stop_no_other_reader`, but here no reader stalls.
To let awaited writes past the bound again would bring back a loss, so the bound stays. Not tried: to send a large write on in the parts that are read, or to refuse the write that cannot fit.

## `run` reports 17 FIFOs as a loss

With 17 or more `--read-fifo`, `run` exits with 125 and says that the stage "was lost on node its node". With 16 it works. The reason, "it inherits too many pipes", is only in the node's log.

## What held

- **1,500 resting FIFOs, with faults 10 s apart.** One run killed two holders and a standby. Another paused a holder for 1 and 3 s and a standby for 7 s, and drained two nodes whose readers had closed.
  Every byte was right, no call failed, and the slowest of 20 calls after each fault took 2.4 s.
- **Idle ends hear of a loss.** The node of all the writers, or of all the readers, was stopped. All 200 ends that were asked at 5 s showed the loss.
- **Resting FIFOs keep their names.** A further node opened all 1,500 and read their bytes after the holder had died: 12 s after a restart of all members, during a pause of all members, and with an immediate restart of the holder.
- **Openings under ten patterns of pauses and restarts of members.** There was no wrong byte, lost writer or hang, and the slowest call took 3.5 s. The only late refusals were the [known ones](bug-new-names-wait-for-a-lease.md):
  new names for up to 10.4 s after the restarts, and names that were closed and opened again for up to 12.8 s.
- **Independent pipelines.** From 12 to 48 pipelines of two or three stages, with writes of 1 or 4 MiB and reads of 64 KiB, ended with the right bytes in about the same time as before.
  `run` with `sort -m` of 12 FIFOs gave the right number of lines.
- **Duplicates.** Of 48 pipes with 1 MiB unread each, two were refused a duplicate as `Overloaded`, as documented. Before, none was.

Partitions, slow links, moves and ordinary users' quotas were not tried.

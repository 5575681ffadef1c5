# The probes of a crowd buried a slow machine

Status: partly fixed

**How it showed.** `tessel-peak.toml` on 40 machines of 4 cores, with 2,000 nodes and no fault, took 276 s to open at `5a50766a` and had 117,332 errors without a cause. Four openings of four collapsed.
So did `1a89d4f1`, which had [opened in 27 s with no violation](the-peak-on-forty-machines.md) on other machines. It was therefore no regression. The two that were buried first took 3.1 s for a loop that took the median 2.1 s.

**The cause.** The opening fills every core, and the slowest machine falls behind. Links to its nodes stall. Each stalled link sends a probe and a knock a second, and rounds once an answer takes 100 ms.
Heartbeat threads answer those ahead of the main loops, which fall further behind. That machine's input grew from 10,000 to 40,000 datagrams a second in 20 s, before any TCP dial.
Then its packets stood in a queue, its evidence grew stale, and its nodes were given up. Dials, knocks and lifelines followed, and kept it so for four minutes:
half of what reached it was the mesh's datagrams, 42% was TCP, and 5% was channels and hellos.

Every ration was for one sender, and every sign of a full network was about the sender's own. Each of the other 1,950 nodes had about 13 peers there, and quick answers from its witnesses.

**Wrong guesses.** That TCP began it. That main loops which raise their priority starved the machine's tunnel: `1a89d4f1` has no such rise.

## What changed

The first three hold from 500 members on. That number is a guess, since smaller clusters were not tried with one slow machine.

1. A stuck link asks a lagging peer again only after eight times its lag, up to 8 s, and its clock stands meanwhile.
2. Slow direct answers make the *asker* behave as a crowded node: one probe of each kind a second, no new lifelines, and a last call of 10 s.
3. A machine that answers no TCP dial in time gets one every 4 s from each of a node's two threads. A relay's onward connections are not limited, since a refusal would hasten the loss. The simulator does not model this.
4. A round of sends that has lasted 20 ms no longer stops after a few packets to read. A starved loop's acknowledgements could wait behind that for many turns. This was reasoned from the code, and has no test of its own.

In the simulator 200 writers each have links to the same 13 readers (`mesh_crowds.rs`). "Before" is the same code with 499 members. The counts are for 15 s.

| the readers | a writer's probes, before and after | reports of a living node's loss, before and after |
| --- | --: | --: |
| have starved main loops | 316, 115 | 0, 0 |
| are behind 400 ms each way | 245, 18 | 0, 0 |
| 700 ms, and 10% loss | 1,188, 303 | 252, 0 |
| 1,200 ms, and 20% loss | 1,004, 328 | 198, 43 |

**What failed.** Waiting for a second round trip before believing in the queue left 6 losses in the third row, though only 25 in the fourth. Charging the asker's probes to the budget of a full network for 10 s changed no count.

The first version let the link's clock follow the peer's loop through the 8 s, with no knock to set it back. On the same 40 machines it opened in 57 s with no flood and no silent node,
but had 2,572 violations where there had been 134,822. Every loss was of frames that had been stuck, mostly for 12 s or more.

The final code ran on 40 other machines, whose slowest took 2.5 s for the loop. It opened twice, in 43 and 38 s, and lost no node meanwhile. On those same machines `5a50766a` was not open after 90 s, and had logged 44,828 losses.
The first 40, which were slower, were not tried again.

## What is left

- The last row: a crowded node's three probes can all be dropped. `mesh_crowds::nor_are_they_lost_if_it_is_deeper_and_drops_a_fifth_of_all_packets` is expected to fail.
- While a large cluster's answers take 0.3 s, a real death is reported late: after 11 to 12 s in the simulator, where it had been 4 to 5. A path that is merely that long counts too, and so do two peers that wake from a pause together.
- With a power cut and a partition at the peak, no error lacked a cause, but 2,874 of 124,708 were late: 6.1 s at p99, and 13.6 s at worst. `1a89d4f1` had 22, on other machines.
  The second change is the likely reason. There is no control, since the earlier code did not open.
- In a large cluster, a link that a filter has stopped is not given up while its peer's main loop lags.

# Faults that last

**The problem.** Independent tests found four rations that could hold work up for ever: the room for huge frames, the budget for copies, the wait for a third copy, and the crowd's throttle. No random run had.
Those runs heal every fault, so a wait for a dead bystander ends by itself. A small budget excuses every wait there. They have eight nodes at most, and had neither the daemon's room nor its admission.

**The choice.** The seeds from 40,000,000,000 on are a family of their own, in `lab/sim/src/lasting`, so that the older seeds keep their runs.

- A minority of the machines stays dead, paused, cut off one way or both, behind a wrong MTU, starved or slow. The rest have only faults that are too brief for any error.
- The budgets, windows, the room and the crowd's share are shrunk at random. A hoarder fills shared streams that nobody reads, slow machines send the largest writes, and a crowd shares a FIFO.
- A modest user makes and uses pipes, shared pipes, FIFOs and connections among the healthy machines, and moves their ends. Each of its calls must succeed within 5 s, counted from 5 s after the last fault at the earliest.
  Only a copy of its own stream on a slow machine excuses a wait. The crowd is owed a write each time that its own share could have served all its writers.
- A saved write must have two copies again within 5 s of a death, and within 10 s of a cut.
- Of every ten seeds one has 48 nodes, of which one has 40 peers. One has a round trip that climbs to as much as 3 s, with the arbiter behind it, and 20 round trips more for each deadline.
  One has frames that take 4 ms each and a node that is always behind, so that the daemon's admission acts.

The simulator's channels drive the transport's `Room`, and its hosts the core's `admission`, which moved there from the daemon. Links over TCP have no room, since their bytes are not simulated. No tick is put off.

To judge the existing random programs was not tried. Most of their calls may rightly wait or fail, so the demand would have needed most of the history's excuses again. The programs here are written so that every call is owed success.

**What it finds.** Before the fixes for copies and third copies, 43 of 500 seeds failed, and with them 18. Each fix was then taken out by itself; these are in `lab/xtask/planted.toml`.

| taken out | seeds of 200 that fail only then |
| --- | --: |
| The room's urgent and express parts | 11 |
| Turns for copies on each link, and none for a copy that a write waits for | 1 |
| The memory of a lost candidate for a third copy | 3 |
| Taking an invited write that comes late | 1 |

The first three were counted before the crowd's draws changed every seed.

**Wrong guesses.** With four machines or more it found neither bug of the copies, since another node could always take one; now three in eight seeds have three. It missed the throttle until the crowd's inbox was small and none of its writers was on the holder's node.
A shared budget as small as one write let the modest user use up its own share. And a copy on a node behind a wrong MTU is a copy until that node is given up.

**What it found that was new.** Behind a queue, [a wrong MTU stopped streams, and moves were refused for good](bug-late-passed-for-silent.md); their cures went with a fix that had to be taken out. These are open:

- A holder that recruits a slow reader's node tries no other, so its bytes had one copy for over 10 s beside idle nodes.
- After a failover one user's copies passed a node's shared budget, and another user's small write, for which no reader waited, was declined for good.
- Behind a round trip of 2 s, a FIFO's standby hears no reader in time and gives the name up. The readers are told of a lost writer. Seed 40,000,000,058 is pinned for it.
- Behind a round trip near 3 s, a sealed move can go to the arbiter and be refused each time.

Without the cure for late nodes, six of the first 200 seeds fail, all among the 20 with a long queue. They are pinned.

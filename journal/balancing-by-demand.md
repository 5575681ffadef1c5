# Placing and balancing by demand

**Problem.** A node with three spinning stages showed 0% CPU, since it reported only its daemon's, and got 18 of 100 new jobs among six nodes. Nothing in the product moved processes by load.

All figures are from development builds on a 32-core VM that was busy with other work, and from one run unless it says otherwise.

## What to measure

- *CPU time* stops at the number of cores, so twelve programs on a core look like one.
- *The load average* is the whole machine's, takes a minute to follow, and says nothing of which program to move.
- **CPU time plus the wait for a core,** from each thread's `schedstat`. A busy thread then counts as one core wherever it is, so the effect of a move can be foretold.
  Twelve stages on one core read 12.5 and 12.6, and three read 3.0.

Only the last was built. It misses the wait of a child that starts and ends between two readings, though not its CPU time. It overrates a light program on a crowded node.

## Who decides

- *Gossip among the nodes* needs no command, but adds to every heartbeat, and its moves cannot be stopped with Ctrl-C. Not built.
- *A listing of all nodes for each round* takes about 5 s at 2,000 nodes, and waits for the dead. The example balancer does that.
- **One command that asks 64 nodes in each step,** and decides among those that have answered in the last second. It does keep a connection to every node, through its own.

## Coming to rest

The first policy had one threshold: 10% of the load, with a margin of half a program. The guess was that the margin would outweigh noise. On the model, where each reading of
a program is off by up to 10%, it did not: a pair of nodes that ends just inside a threshold is sooner or later measured just outside it.

| moves after it should have rested | one threshold | start at 15%, stop at 8%, and judge by the mean as well as the last report |
| --- | --- | --- |
| 13 programs on three nodes, in an hour | 19 | 0 |
| 1,500 unequal programs on 60 unequal nodes, in five minutes | 60 | 0 |
| 16,000 programs on 2,000 nodes, in a minute | 3 | 0 |

The two remedies were added together, so what each gives alone is not known. Programs whose demand flips at random every 5 s can never be balanced. The stay that doubles with each
move bounds the chase: 16 of them made 115, 27, 17 and then 16 or 17 moves in each ten minutes.

## Results

| | |
| --- | --- |
| Model: 16,000 programs on 500 of 2,000 nodes | All within 12.5% of the mean after 30 s and 12,302 moves, where 12,000 are needed. Then 11 more, and then none. |
| Model: 120,000 programs, likewise | 43,809 moves in the first minute, each taking 0.1 to 1.5 s. |
| 24 real stages on two of eight pinned nodes | Three each after 8.5 s and 18 moves. The jobs took 27.7 s, and 135.2 s without `balance`. Four times would be ideal; the rest is the machine's noise. |
| 43 stages, likewise | Five or six each after 12.2 s and 31 moves, and no move in the next 48 s. |
| 200 stages on 25 of 100 nodes, on ten cores | **No result.** As the stages began to work, 32 nodes took over 5 s to answer a listing, which stopped the script. |
| 72 stages on nine of 36 nodes, on three cores | One to three each after 27 s. After 39 s and 66 moves 34 nodes had two; the other two still had one and three at 52 s, **which misses 20%.** 54 moves would do. |

The 36 nodes at first stalled as the hundred had, and so did a build from before this work, with no balancer. The kernel shares cores out by session; each stage has its own, and all nodes of
a local cluster have one between them. The script then raised that session's weight, which ended the stall. The other trials were made before that, and were not repeated.
`up` now gives each node a session of its own. Test: `operating::each_node_weighs_as_much_as_a_stage_with_the_scheduler`.

One of the 36 got eight stages and had to pass six on. Probably it was the only idle node that had answered when that step was planned.

## The start of `run`

`run` asks a few random nodes, and not all: commands that start together then choose differently, and the cost does not grow with the cluster. It rounds loads to whole cores for the same reason.
Four bursts of 32 commands at one instant put between one and eight on each of seven or eight nodes, which is about what chance gives: no herd, and no gain either until the stages have arrived.

The median of 60 alternating starts of `true | true | true`, on twelve nodes that share three cores:

| | before | after |
| --- | --- | --- |
| All nodes' sockets at hand | 124.0 ms | 119.5 ms |
| Eleven of them through tunnels | 120.4 ms | 135.7 ms |

So **a start through tunnels is slower,** probably by its eight TLS handshakes, both ends of which ran on those three cores. The wait is bounded at 25 ms. A node that kept other nodes' recent
loads for its commands would avoid it; that was not built.

# What a fault costs the streams that it does not touch

**Problem.** In half the peak with faults, writes that no fault touched and that met a move [waited 1,540 ms](where-the-time-goes.md) at the 99th percentile, for a target of 20. The guess was the restart of the lost pipelines.
The guess is about half right, and the target is still **missed**.

Unless a line says otherwise, figures are from four cores of a machine that others were using, without LTO. The workload kills a thirty-second of the nodes, and later cuts as many off for 12 s.

## Where the time went

With 260 nodes and a tenth of the load, the calm took 2.4 of the four cores. The machine was then full for 7 s after the kill, and for 3 s after the verdicts of the cut.

| seconds after the kill | 0 | 1 | 2 | 3 | 4 | 5 | 6 | the calm |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Loops and the harness, cores | 2.7 | 2.7 | 0.9 | 2.3 | 3.1 | 3.2 | 3.1 | 1.8 |
| Heartbeat threads | 1.0 | 0.8 | **2.9** | 1.2 | 0.6 | 0.5 | 0.4 | 0.3 |

1. **Asking the dead** was nearly half of the excess, at a priority that stopped the loops. Every peer swept twenty times a second, and probed directly and through relays, each of which first needs a key.
   The loops dialled the dead too. On one machine a packet to a closed port is dear, since the kernel then searches every socket that has that port's number.
2. **The restart** was the rest, in two waves: at once for pipelines that lost their first or last stage, and after the verdict for the others. Its profile is that of the opening, and is flat.
3. **Changes of the roster,** when the dead came back: 5 core-seconds among 500 nodes. That grows with the square of the nodes.
4. **A node that had been cut off** took half a second of CPU to rank its buddies, comparing the zones of all that it had shunned in the last minute.

## The changes

**A daemon whose will has come is asked nothing more,** among over 64 members. The will is sealed with the link's keys, and a run never comes back. So the peer is suspected at once, gets no probe, knock or dial, and is lost at the same deadline.
A hub is asked until it is replaced, since its failures count against the node's own paths.

| 16 of 260 real nodes are killed: for each node, in the next 6 s; one run each | before | after |
| --- | --: | --: |
| Probes | 69 | 12 |
| Wake-ups of the heartbeat thread; the calm has 53 | 157 | 81 |
| Sweeps; the calm has 22 | 102 | 47 |

What remains is probably for peers that were watched with no link, and so got no will. In the scenario, a node with twelve dead peers sends no packet for them, where it sent 76.
It does nothing for a loss of power or a cut, where nobody can know that asking is in vain.

With the rule on at every size, 3,000 seeds of the mesh passed, as did all but one of 14,000 with cores. In that one a move between two living nodes waits for a detour and then for the two to be in step, which the rule has no part in.
The limit of 64 stays because few nodes gain nothing, and their failovers would all begin at other times.

**A change of the roster** ranks only the nodes that it chooses, and hashes each member once. **The ranking of buddies** looks only at those that are shunned now. Neither changes a choice, and neither was timed alone.

### The waits

The rule about wills by itself, switched off and on in one tree, in turn. Eight of 260 nodes are killed, and 30 s are measured. The machine was very busy, and a run with a violation is no clean figure. All of those were late errors.

| seed: untouched p99 in ms, meeting a move; all; violations | off | on |
| --- | --- | --- |
| 11 | 5,328; 2,153; 15 | 705; 496; 0 |
| 12 | 517; 393; 0 | 273; 180; 3 |
| 13 | 607; 360; 0 | 235; 126; 0 |

At full size, on 32 cores, 5f87f94b and 6e6ecc01 took turns on three seeds. The later one has much other work too, so this is not the gain of these changes. **Every run broke a promise,** and the host withheld 5 to 7 cores from the earlier one and almost none from the later.

| `half-with-faults.toml` | 5f87f94b | 6e6ecc01 |
| --- | --- | --- |
| Untouched, meeting a move, p99 in ms | 5,797; 7,644; 11,354 | 1,346; 732; 1,692 |
| All untouched writes | 1,197; 1,930; 2,576 | 146; 112; 167 |
| Cores | 21.9; 21.9; 22.2 | 17.1; 16.3; 17.9 |

One later run with [the small side's cure](bug-a-small-side-gave-itself-up.md), on a machine that was not quiet, had 5,618 and 982 ms, and 57 late errors.

## Dropped: letting the restart yield

The commit "Try spacing moves by how long datagrams wait for the loop" has a node that carries writes space its moves by a multiple of that wait, and hold none for over 3 or 4 s. The next commit takes it out.

| 160 nodes; p99 in ms, one run each | seed | untouched, meeting a move | untouched | touched |
| --- | --: | --: | --: | --: |
| Not spaced | 3 | 84 | 60 | 221 |
| 200 times the wait beyond 0.5 ms | 3 | 48 | 32 | 209 |
| Not spaced | 4 | 130 | 108 | 345 |
| 1,000 times the same | 4 | 66 | 60 | 625 |
| 300 times the whole wait | 4 | 25 | 30 | 652 |

No setting reached 20 ms. The first second of each wave stays full, since the ends of the old pipelines and the making of the new pipes are no moves. The stronger settings doubled the restarted streams' waits, and the best would slow a drain on a calm machine.
It also needs three new constants, and must stop short of 5 s, after which a move on a node that is not overloaded has hung.

All these runs broke promises on the small side of the cut, as did the code before them. That led to [a bug of the mesh](bug-a-small-side-gave-itself-up.md).

## What stands in the way

A thirty-second of the nodes holds a stage of 15% of the pipelines, so each fault repeats 15% of the opening at once. The 99th percentile of a minute allows 0.6 s of a full machine for both.

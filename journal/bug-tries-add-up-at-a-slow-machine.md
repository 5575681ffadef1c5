# The tries of many nodes added up at a slow machine

Status: partly fixed

**Found by** a study of overload in the simulator, after a campaign had shown a slow machine being held down.

**How it showed.** Twenty of 320 nodes share a machine, which takes a quarter of its calm load for 10 s. 4,006 watches of living nodes ended in a loss.

**Cause.** Each sender has a budget, but the harm adds up at the receiver. A node may send 50 tries at once and over 50 more before a loss, and a round is three packets for one peer.
The transport added 40 to 160 repeats a second, since a silent peer's place was freed after 25 to 100 ms whether or not it answered. Each node has few peers on one machine, so it spent all that on them.

**Fix.** Above 32 members each has its part of 32 budgets, with a floor of five at once and one a second. An unanswered repeat keeps its place for 3 ms a member, up to 1 s. Answers refund both.

| simulated, with [the other](bug-late-passed-for-silent.md) [changes](bug-pauses-followed-a-queue-that-had-gone.md) in | before | after |
| --- | --: | --: |
| `run_slow_zone(1, 320, 8, 60)`: losses; packets in the worst second; seconds with a queue | 4,006; 13,618; 44 | 0; 7,476; 21 |
| The same among 160 | 523; 5,245; 56 | 77; 3,703; 27 |
| 120 loaded nodes lose a zone: the last loss | 7.1 s | 4.4 s |

The study found that both halves are needed: with the mesh's alone, the first row had 946 losses. It tried these in vain: a fixed place of 1 s, which broke two scenarios of five nodes; timeouts of up to 30 s;
and sparing by measured lateness in place of the 64 members, which is known too late.

**The long place is only for packets.** The first version gave it to hellos and goodbyes too, and failed the test of `shallow-twice`, where 300 nodes dial 200 peers each through a queue of 200 packets.

| the long place is for | dropped there | losses in the slow zone, seeds 1 and 2 |
| --- | --: | --: |
| Nothing | 4.4% | |
| Everything | 5.0 to 5.2% | 0 |
| Everything, unless a share has lately overflowed | 5.1% | 0 |
| Everything, unless a repeat has lately had a prompt answer | 5.0% | 0, 0 |
| Everything, doubling while nothing is answered | 4.5 to 4.6% | 730, 4 |
| The same, growing 5 or 9 times | 4.9 to 5.0% | 363 to 365, 0 |
| **Packets of open channels** | **4.7%** | **0, 0** |

Three of those rest on a wrong guess: that the drops came from the steady load. They come in the first second, when a node whose hellos wait learns nothing of the loss. And nothing answers a goodbye, so each would have held a repeat up for a second.

**Test.** `the_tries_of_many_nodes_do_not_add_up_at_a_slow_machine`.

**Cost.** On `shallow-twice`, 4.7% of packets are dropped for 4.4%, with 3,400 stalls for 2,500. A healthy link's second repeat can wait behind those to dead peers. Among 160 nodes the queue still jumps by more than `give-up`, which looks like a cut.

# The CPU of a node at the peak

At c7121f03 the peak needed more than 32 cores. Its profile is flat, and a node that wakes finds its caches cold, so these changes remove wake-ups and touch less memory.
Each gain is from the prototype on c7121f03, run beside its parent on the same cores. Two copies of one binary differ by up to 3%, so the small ones are not resolved. They have not been measured singly again.

| change | CPU | besides | kept |
| --- | --- | --- | --- |
| Other threads' news is looked for only after a wake-up | -1.9%, -1.7% | | yes |
| A channel's only packet lies inline | -2.4%, -2.5% | | yes |
| No expanded keys or empty queue for each peer | +1.0%, +0.5% | memory -6% | yes |
| Control sockets are watched for room only when full | -4.1%, -2.5% | wake-ups -1.4% | yes |
| The lab's binary has fixed addresses, and code in huge pages | -5.7% | It helps only nodes that share a machine | yes |
| No spinning for the connections of a door | -2.6%, -2.8% | | yes |
| A frame that expects an answer is never sent as a reply | -1.2%, -1.5% | packets -2% | no: c93c5391 |
| AWS-LC for all cryptography | -11% on a load of first contacts, for the curves alone | | not yet: f493f460, which is not fully tested |
| A build with a profile | -10% | | `scripts/build-release` |

## Questions that are no replies cost a full network

The prototype's simulator did not exercise that change. Once the transport's did, `busy_nodes_get_more_of_a_full_network_than_idle_ones` failed.

| on `full-uneven` | writes a second | packets a write | p99, s |
| --- | --: | --: | --: |
| With it | 25,110 | 1.64 | 3.7 |
| Without | 26,811 | 1.56 | 2.4 |

So it gives up 6% of a full network for about 1% of CPU, and was taken out again. The main simulator never ran it.

[The mesh](the-cost-of-the-mesh.md) and [the core](frames-of-a-move-and-a-shared-write.md) have their own entries. [The targets](growth-targets.md) have the peak.

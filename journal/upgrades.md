# Upgrades: every value names its version, and the arbiter says which to write

Date: 2027-01-05. Commits: `e38d157`, `6334e86`. Numbers: `scripts/test-upgrade`; the cost by a loop that was not kept.

**Problem.** Nodes compared one number and refused any other, so each change to a message stopped the whole cluster. That number had reached 45. About 270 types travel, in a positional
encoding, and not only between two ends of a connection: a probe is passed on by third nodes, a process's state is saved on one node and may wait on a second before a third reads it,
a parked door is read by its own node's *next* release, and the arbiter's members all read one log.

**Options,** compared by reasoning. Only the last was built.

| | for | against |
| --- | --- | --- |
| A self-describing encoding, such as Protocol Buffers | Added fields need no thought. | A tag for every field of every write, and 270 types rewritten. An old node silently drops a field that matters. |
| Each link agrees on a version | The usual way, with no byte added. | Much of the above has no link, or is encoded before its reader is known. Every place that saves a state would need the peer's version. |
| Only ever append variants | Nothing to build. | One more field deep in a ledger means a copy of every type above it. |
| The cluster raises its version by itself once the last old node has gone | No step for the operator. | It takes away the way back at the worst moment, and a roster that the arbiter is refilling looks as if the old nodes had gone. |
| **One byte before every value; a release reads two versions; all write the one that the arbiter does** | One rule for links, datagrams, logs and saved states. Nothing is negotiated, so the change need not be at one instant. Only the members have a setting. | What is new in a release waits until the operator lets it go. Two globals: the version to write, and, for serde's sake, that of the value at hand. |

Kafka and CockroachDB also hold a cluster to the old version until its operator says otherwise.

**Keeping it right.** A type says how it differs from the version before with three marks, `Since`, `Until` and `New`. `cargo xtask protocol` reads the source *as the older version would have it*,
and compares that with the digests from its release, so an unmarked change fails a test. The node, the arbiter, the stages and the commands no longer depend on postcard, so they cannot encode
without the byte. The core and the mesh are unchanged: the node puts the byte in front of their frames.

**Cost.** One byte for each frame and each datagram. Encoding and decoding the smallest frame took 98, 101 and 100 ns without it and 109, 107 and 109 ns with it, in turns on one core of a busy machine, without
link-time optimisation. No whole workload was timed, as that is far below their noise.

**The test** needs a next release, and there is none. So `cargo xtask next-release` copies the source and adds a field, first in its type, to a write, a seal, a process's passport, a stage's image,
a heartbeat, a probe's path and a roster's entry, which is also in every greeting and in the arbiter's log. Both are built, and each machine is restarted four times: into the new release, to raise the
version, to lower it, and into the old release. The script fails unless every daemon has logged that it spoke the old version, then the new, then the old.

| on two cores, in a development build | just before `2b3da31` | at `62a0d32` | |
| --- | --- | --- | --- |
| 24 kills and 4 cuts over TCP: writes saved, and moves | 140,476 and 7,617 | 141,319 and 7,642 | no promise broken |
| The same over datagrams | 141,986 and 7,680 | 142,741 and 7,595 | no promise broken |
| 20 drains and restarts, of programs on the library and under `run` | passed | passed | no error, and every record compared |

With the mark left off the write's new field, the first run broke promises 13 and 15, as it should. The mistakes that the runbook names were each made once by hand, with three members and two nodes, and ended as it says.

**Found on the way.**

- A large frame is encoded in parts, at different times. Had the version changed between two, the frame would have been garbage, so it keeps the version of its first part.
- The protocol's version was part of the keys of channels, which would have parted two releases without a word.
- A node must not take its version from a member's greeting. A member that was upgraded without the setting greets in the new version though it cannot join. So nodes follow only a member that serves.

**What is not covered.** The check sees types, and not framing that is written by hand or a change of meaning; only the run against the real last release finds those. The made-up release has no new
variant and no dropped field, which have unit tests only. A `run` or a balancer of the old release cannot read the new version, so it must have ended before that is raised. Doors that are parked and
services were not rolled between releases, and no cluster of more than six nodes was.

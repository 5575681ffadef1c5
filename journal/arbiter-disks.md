# The arbiter never trusts a disk

Date: 2027-01-04. Commits: `f442fa2`; entry in `689dd6d`. Numbers: `cargo bench -p driftline-arbiter`. That of the first experiments was not recorded.

**Problem.** Our first experiments with etcd 3.4.23 showed that a member restarted with a wiped disk, or an old copy of
its disk, votes before it has caught up: with the leader down, all of 20 acknowledged writes were lost and the cluster
carried on. For us that is a second verdict, and a process that runs twice. A member cannot tell that its disk is an old copy.

**Options,** compared by reasoning.

| option | why not |
| --- | --- |
| Trust the disk unless it is missing | An old copy looks like a good disk. |
| Have the peers vouch for the disk's last index | The peer that knows may be the one that is down, which is the very case that loses writes. |
| Restart from disk, and change generation if all went down | Needs both mechanisms, and keeps a path on which an old vote is reused. |
| **Never read a disk** | Chosen. Nothing that the arbiter stores needs to outlive a generation. |

**Decision.** Each start of etcd is a new incarnation with a random name and an empty directory. It joins as a learner
and takes over its seat's vote only once it has caught up. If no generation can serve, most of the members kill their etcd
and found a new one. That killing is what prevents a split: a quorum is always most of the seats, so the old
generation can never decide again, whoever wakes later. A wrong decision to found costs a generation, and never an answer.

With no disk to come back to, etcd runs without fsync. The price is that restarting two members of three starts a new
generation, where plain etcd would have kept its data.

**Two traps, seen on paper.** A joining etcd takes its identity from whichever peer answers, matched by URL, so a stale peer
could hand it a dead member's vote. And etcd dials from whatever address the kernel picks, so on one machine its packets
cannot be told apart. One mechanism removes both: etcd listens only on local sockets named after incarnations, and the
supervisors carry its traffic.

**Measured** (three members, ten trials each, on a machine busy with other work; from the restart; median / worst):

| case | to the next verdict | until all three serve | generation |
| --- | --- | --- | --- |
| One wiped | 8 ms / 0.60 s | 0.28 / 0.62 s | same |
| One with an old disk | 13 ms / 0.43 s | 0.31 / 0.62 s | same |
| Two wiped | 2.86 / 2.94 s | 2.87 / 2.96 s | new |
| All three, with old disks | 0.40 / 0.48 s | 0.42 / 0.50 s | new |

"Two wiped" is slow because the survivor must first be quiet for 2 s. A member that was paused for two minutes served again 5.9 s after it
woke (one trial); the other two served throughout.

**What went wrong.** All the fault tests passed on a quiet machine. Three copies of the suite pinned to four cores, at a load
of about 130, failed 7 tests of 99, all because a member never got back in. No verdict was wrong.

1. A learner started its watch when its sponsor said that it was promoted, but its own etcd had not applied that
   yet and refused, so it started again, up to nine times in a row. It now waits for its own etcd.
2. Ten seconds seemed ample for catching up. A starved learner needed more, and each timeout threw its progress away. The
   limit is now 45 s.

After both fixes the same run passed 99 of 99.

**The tests can fail.** Planted one at a time: reusing a generation's number, and giving a joiner an empty ledger, were each caught
as two verdicts on one question. Dropping absent peers at once in a new generation was caught by the contract. Miscounting the
majority slipped past the one partition test that was tried, because the same miscount made the minority look electable and so
patient; the policy's unit test catches it.

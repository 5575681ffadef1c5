# On a node that is not root, files of other owners look like nobody's

Status: open.

**Who found it.** An independent test of `run`. Under a cluster that an ordinary user had started, `tar` stored 65534 for every other owner and group, `find -user root` found nothing, and `chgrp` to one's own second group failed. No move is needed.

**Cause.** A stage keeps its pids, its clocks and its `$TMPDIR` through a move by having namespaces for them. Without root those take a user namespace, in which the kernel lets an ordinary user map just its own user and group.
It shows every other id as 65534.

**Why no fix was found.**

| | |
| --- | --- |
| Map all ids | That takes `CAP_SETUID` outside. `newuidmap` grants only the ranges in `/etc/subuid`, which own no files of others. |
| No user namespace | The ids are right, and no stage of such a node can move or have a `$TMPDIR` of its own. |
| Have the preloaded library or a seccomp filter ask a process outside | Every `stat` of another's file would cost a round trip, and a signal could fail it with `EINTR`. The library misses static programs. `chown` and access control lists would need the same. |

These were compared by reasoning. A node that is root maps every id to itself, and has no such problem.

Expected to fail: `carried::a_stage_of_a_node_that_is_not_root_sees_who_owns_a_file`.

# On a node that is not root, files of other owners look like nobody's

Status: fixed for the programs that the preloaded library reaches.

**Who found it.** An independent test of `run`. Under a cluster that an ordinary user had started, `tar` stored 65534 for every other owner and group, `find -user root` found nothing, and `chgrp` to one's own second group failed. No move is needed.

**Cause.** A stage keeps its pids, its clocks and its `$TMPDIR` through a move by having namespaces for them. Without root those take a user namespace, in which the kernel lets an ordinary user map just its own user and group.
It shows every other id as 65534.

| option | outcome |
| --- | --- |
| Map all ids | That takes `CAP_SETUID` outside. `newuidmap` grants only the ranges in `/etc/subuid`, which own no files of others. |
| No user namespace | The ids are right, and no stage of such a node can move or have a `$TMPDIR` of its own. |
| Have the seccomp filter report every `stat` | It would reach static programs, but a signal could then fail their `stat` with `EINTR`, which a program takes for a missing file. |
| **Have the preloaded library ask** | Chosen. |

**Fix.** When the `stat` family or `getgroups` shows 65534, the library asks the warden, by a call that the filter reports. The warden opens the file, and passes it to a process that has stayed outside the namespace (`warden/owners.rs`).
A node that is root maps every id to itself, and needs none of this.

**Test.** `carried::a_stage_of_a_node_that_is_not_root_sees_who_owns_a_file` compares `stat`, `tar`, `find` and `id` with bash's.

**Cost.** On such a node, one more process for each stage, and a round trip for each `stat` of another's file. In an independent test, `find /usr/share /usr/include -printf %U` took 13 to 14 s there, against 0.35 s with wrong owners.

## Open

A static program, or one in Go, still sees 65534, for the reasons in the table. Expected to fail: `carried::so_does_a_static_program_there`.

A stage that is never to move needs no user namespace, so `--no-moves` goes without, and every program then sees the true owners: `carried::it_does_in_a_stage_that_is_never_to_move`.
It is off by default, since such a stage holds up a drain and has no `$TMPDIR` of its own. For a stage that can move there is no fix.

# A program that used up the memory had its node killed

Status: fixed

**How it showed.** A node ran in a cgroup of 200 MiB, as SECURITY.md advises for a bound on its programs. An ordinary user ran `cat /dev/zero >$TMPDIR/x`,
and the kernel killed the daemon, with every user's streams. Two hundred small processes did the same. So did a move of a 400 MiB program to that node.

**Cause.** The kernel kills the process that has the most memory mapped. Files in memory count for no process, so the daemon was the largest.
And a target's room for an image, like the size of a `$TMPDIR`, was taken from `/proc/meminfo`, which knows nothing of cgroups.

**Fix.** A stage's helpers add 900 to their `oom_score_adj`, and programs 1000. Raising it needs no privilege, so this works on any node. The unit starts the
daemon at -1000, so that programs end up at 0. Room and size are the least that the machine and each cgroup above the node allow (`node/src/memory.rs`).

**Tests.** `security::scarcity`, all four of which fail without the fix. They were run with version 1's memory controller; version 2's files have only a unit test.
The unit's setting was not tried, as lowering a score takes `CAP_SYS_RESOURCE`. Only a node that has that capability also stops a user from lowering a program's score again.

**Cost.** A few reads of small files for each start and move. Where a node's own score is not lowered, its programs are killed before other processes of the machine.
Among programs the kernel still chooses by size, so only `quota-program-memory` protects one user's from another's.

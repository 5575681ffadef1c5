# A lookup of a pid led out of a sandbox

Status: fixed, but for a node that is not root

**Found by** an independent test of what one user can do to another.

**How it showed.** A step that its user had shut in an empty root asked the warden for a pid of the machine, as the preloaded library does. From the descriptor that it got, `../..` was the machine's root, and it read its user's key. The same way led round a mask.

**Cause.** The directory was still attached to the node's `/proc`, or to another stage's, and any thread was answered.

**Fix.** A thread that does not have its stage's `/proc` is told that there is no such file, as under a shell. Any other gets a detached clone of that one directory, from which `..` leads nowhere.

| option | outcome |
| --- | --- |
| Clone the directory from where the warden is | Not built. The kernel clones only mounts of the caller's own namespace. |
| Clone the node's `/proc` once, before the warden enters the stage | Not built. It shows every process, and does nothing for another stage's `/proc`. |
| Clone it in a child or a thread | Not built. That takes one of the stage's pids, which then counts as its own. |
| **The warden enters that namespace for the one call** | Chosen. |

**Open.** A node that is not root may not enter those namespaces. It answers only a thread that has the stage's own root, so a sandbox holds, but a program that means to can still go round a mask that way. It gains only the rights of the node's user, which it has.
That has no test. One was tried, but where only root may open `/dev/fuse` such a node makes no mask, and refuses the stage.

**Test.** `pids::the_directory_of_a_process_leads_nowhere_else_and_a_sandbox_gets_none`, which fails with the binary of `5f87f94b`.

**Cost.** A mount and two changes of namespace for each such lookup. That was not timed.

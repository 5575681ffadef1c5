# A node's key ran programs elsewhere as any user and in any group

Status: fixed

**How it showed.** With one node's key, a program ran on another node as system user 33 in group 0, and `kill --from` did not find it.

**Cause.** The host took the owner of any arrival that runs only inside the node as if the kernel had named it, and did not record the sender. The lab's launcher is such a process, and it starts real programs, which inherit both.

**Fix.** Every arrival's owner is a claim that is looked up, and its sender is always recorded. An administrator's simulated process still comes in, but with a user's rights and quotas, so its real children are judged like any other. Kinds that never move, such as the launcher, are not taken from a peer at all.

**Test.** `crates/node/tests/daemons/peers.rs`.

**Cost.** A simulated process carries the names of the nodes that it has left. Without `--allow-root`, those that root places with `driftline spawn` have one user's quotas on other nodes.

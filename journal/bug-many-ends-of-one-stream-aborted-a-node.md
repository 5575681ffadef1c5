# One user's many ends of one stream aborted the node that held it

Status: fixed

**How it showed.** Within the default quotas, a user left 7,590 duplicates of one FIFO in unread messages on each of 12 nodes. The FIFO's holder stood still until its watchdog aborted it.

**Cause.** Each such end reported its depth every second, and the holder looks over all its seats for nearly every message. Likewise every lost writer was announced to every reader.

**Fix.** An end reports only what has changed. The losses of one node, or of one killed process, are announced once, and an inbox of over 32 seats announces at most every 50 ms. And since many other paths also look over all seats, the class is bounded in one place: messages from other nodes to an account's inboxes of over 256 seats wait in `inbox/throttle.rs` once they have had about a third of a core.

A limit on seats was not built: one low enough would refuse honest crowds. Delaying a node's own messages too was tried, with every inbox throttled in the simulator. Writes were then saved on one node only, so those never wait. With that, 4,000 such seeds show only delays.

**Test.** `lab/sim/tests/scenarios/crowded.rs`.

**Cost.** A user's streams of 1,000 ends carry at most 20,000 messages a second on one node, and those of 10,000 ends 2,000. Administrators' are throttled from 4,096 ends. Under a flood, news of a loss on such a stream waits its turn too.

**Two bugs of the first throttle.** A node's own messages never wait, yet they were charged. So busy sharers on the holder's node ran up a debt without end, and all other sharers stood still until it was paid. They are no longer charged. And writes that waited were neither counted nor bounded: a user could kill each writer, which freed its quota, and start another. They now count against the account, and past an inbox's worth they lose their bytes and are declined in their turn, so those are sent twice. Tests: `busy_sharers_on_the_holders_node_do_not_shut_the_others_out`, `writes_that_wait_for_a_crowded_inbox_are_counted_and_bounded_and_none_is_lost`.

What that left uncounted is in [bug-far-ends-are-not-counted-at-the-holder.md](bug-far-ends-are-not-counted-at-the-holder.md).

With every inbox throttled and nearly every write that waits shed, one seed showed closes keeping out the writes before them for ever. So closes are not counted. With that, 8,000 such seeds show only delays.

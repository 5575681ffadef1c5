# A killed daemon kept its names

Status: fixed

**Found by** two independent tests on real nodes. It was never released.

**How it showed.** Under a `give-up` of 60 s, a daemon that was killed while its programs opened names kept all of its own for 66 s, in 8 of 30 kills. So did every daemon that had hung for 10 s before it was killed.

**Cause.** The [proof of a death](bug-a-name-lapses-before-its-streams.md) was a plain close of the node's connection to the arbiter. But the kernel resets a dead process's connection if an answer is unread or comes later, and the member drops one that is silent.
The first case had failed a test now and then. It was taken for rare, and the test was eased to one kill of three, which was a mistake.

**Fix.** Under a longer `give-up` a node keeps a second connection, its lifeline, on which nothing is sent after the hello. Its kernel always closes that one plainly, and the member keeps it through any silence. The first connection's close still counts, since a lifeline takes a moment to dial.

| option | why it was not built |
| --- | --- |
| A living node says goodbye, and any other end is a death | A cut loses the goodbye, and a firewall can send a reset. A living node's name would then have two owners. |
| A peer that gets the daemon's will tells the arbiter | Only a node with a channel gets one, and a listener with no client has none. |
| The member dials the node's port, and takes a refusal for proof | A firewall refuses too. |

**Tests.** `given_up::nor_does_one_that_is_killed_with_news_unread` and `nor_does_one_that_is_killed_after_it_has_hung`. Both fail with the earlier daemon. The eased test demands all three names again. In the finder's script, ten busy daemons' names were now free after 8 to 10 s.

**Cost.** A new hello in protocol 51, and one idle connection for each node, only under a longer `give-up`. A death is still unproven if that member is down or out of reach just then, or has restarted while the daemon hung.

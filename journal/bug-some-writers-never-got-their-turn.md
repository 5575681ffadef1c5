# Some writers never got their turn at a full inbox

Status: fixed

**Found by** an independent test of the core on real nodes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Beside eight blocking writers, a non-blocking one had none of 590 writes taken. | Its declined write was withdrawn, so it passed its invitation on just as it became writable, and its next try went to the back. | The room goes on to the next writer, but this one's next write is taken, as a [late one](bug-invitations-lapsed-before-slow-writes-came.md) is. | `invitations::nor_one_that_does_not_wait` |
| Under a `give-up` of 60 s, thirty writers on a paused node held a healthy one up for 15 s. | Each was invited in turn, and had its 0.5 s. Readers had 30 ms each in the same way. | Those on suspected nodes are called last. | `invitations::writers_on_a_paused_node_do_not_each_hold_a_healthy_one_up`, `nor_do_readers` |

**Cost.** An inbox can pass its 1 MiB by one write of each writer that has passed its turn on, within the budget and the quota.

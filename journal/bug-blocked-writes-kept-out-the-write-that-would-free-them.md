# Blocked writes kept out the write that would have freed them

Status: fixed

**Found by** an independent test of the core on real nodes.

**How it showed.** Ten producers wrote blocks of 4 MiB to a FIFO, and a filter on their node passed them on. Nothing ever came out, with 28 of the user's 64 MiB held and no error. With three other users' writes waiting on the node, one producer was enough.

**Cause.** A write's data was counted twice: by the core against `quota-memory`, and by the node as a call in progress. The core keeps room for the write that a reader must make before it reads on. The node's room for calls has no such rule, so blocked writes filled it, and the filter's write was refused before the core saw it.

**Fix.** Once the core has taken a user's write, its data no longer counts against other calls. It still counts against writes that are chained behind others, so writing ahead has the bound that it had.

| option | why not |
| --- | --- |
| Exempt each client's first write | The producers and the filter can be threads of one process. |
| Never charge the data | The core does not count a write that a strained node defers, or that a move parks. 128 clients could have held 512 MiB so. |
| Charge it only during a move | That was the first plan, and forgot the deferred writes. |

So the daemon tells the client's account when the core has begun a write, and the end of a move does so for those that were parked.

**Tests.** `security::waiting::a_filter_passes_blocks_on_while_its_own_producers_wait` and `and_while_other_users_writes_wait`. `writes_that_come_during_a_freeze_are_still_bounded` guards the bound.

**Cost.** Two table look-ups for each write. Blocked writes can now use as much of `quota-memory` as the core allows them, where the node stopped them at half. An administrator's data counts as before, since the core has no hard limit for it: one process of an administrator's with 64 MiB of blocked writes gets `ENOBUFS` for more.

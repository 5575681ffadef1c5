# A crowd of writers stood a FIFO still

Status: fixed

**Found by** an independent test of the limits on real nodes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Of 5,400 writers with one write of 4 KiB each, 253 were read, and then none for ever. | Each blocked writer asks once a second whether it is deadlocked. The throttle charged that as a look at every seat, so from about 4,500 writers its queue only grew, and every invitation lapsed in it. | Those questions change nothing and look at no other seat, so they are answered at once. And a [late write is taken](bug-invitations-lapsed-before-slow-writes-came.md). | `crowded::blocked_writers_do_not_fill_the_queue_with_their_questions` |
| When programs with 3,000 of 4,000 writers were killed, a survivor's write waited for 17 to 37 s. | Each loss was charged as a notice to every seat. Only readers are told, and of many losses at once. | A loss is charged for the readers' notices, and only if none was due already. | `crowded::killed_writers_do_not_hold_up_the_others` |

**Cost.** None.

# A later failure reset an answer that had been closed

Status: fixed, but for the last half second. Tests: `sockets::servers::nor_does_a_later_crash_of_the_first_process_here_or_after_a_move` and `nor_does_a_later_crash_on_a_node_that_is_not_root`.

**How it showed.** In an independent test of the services, a server closed a whole answer to a slow client, and failed 2 s later. The client got every byte and then a reset. On a node that is not root, any child's crash did the same, which was a known issue.

**Cause.** An end was judged when the relay read it, and a slow client keeps it unread.

**Fix.** With each renewal of the lease, the node names the connections with which it is behind. The warden asks `tcp_diag` which of them the program has ended, reports any failure so far, and then vouches for those.

| option | why not |
| --- | --- |
| Let the kernel's accounts alone decide | Only root has them. And they miss a connection that is on its way between two processes at a crash, which would then end cleanly. |
| List what the program's processes still have | That duplicates every socket of a server twice a second, for as long as it has one slow client. |

**What remains.** A connection that was closed in the half second before a crash is still reset. Only a report of every `close` could tell it from one that the crash has closed.
`nor_does_that_crash_on_a_node_that_is_not_root` is still expected to fail. Its crash now follows the close at once, since it would otherwise pass whenever a look fell in between.

**Cost.** One question to the kernel twice a second, for each connection with which the node is behind. Three messages and a field in protocol 51.

# CRIU changed a removed FIFO, and a pair for datagrams

Status: fixed

**Found by** an independent test of `run`.

| how it showed after a move | cause | test, in `carried::by_criu` |
| --- | --- | --- |
| A removed FIFO that had never had a writer showed `POLLHUP`. | CRIU restores it as ended. The comparison afterwards looked for that only in a FIFO with a name. | `a_move_ends_no_removed_fifo` |
| A send to the closed end of a pair for datagrams got `ENOTCONN`, and not `ECONNREFUSED`. | CRIU restores the socket without a peer, and nothing compared that. | `a_pair_for_datagrams_stays_until_it_has_been_told_that_its_other_end_is_closed` |

**Fix.** Both are compared, so such a move is refused with its reason. Both tests failed without that.

**Cost.** Such a program stays until it has closed that descriptor, or until a send has told it of the closed end.

# A move took received bytes back from a TCP pair

Status: fixed. Test: `sockets::sequences::what_such_a_connection_has_received_outlasts_its_senders_close`.

**How it showed.** In an independent test of the sockets, 600 kB had been received at one end of a stage's connection to itself. After a move, the sender's close discarded most of them.

**Cause.** The target sends the unread bytes again through the peer, into a buffer of the initial size. The rest waited in the sender's queue.

**Fix.** The state says how many had been received. The target makes room for those, sends them, and waits until `FIONREAD` shows them, or refuses the move. `SO_RCVLOWAT` grows a buffer without privilege, and leaves the kernel tuning it.
To put all the bytes there would have needed no new field, but a blocked sender would then add a buffer's worth with each move.

**What failed.** At first the sender had room only for the rest, while it still kept the first part for its acknowledgement. `so_is_a_tcp_connection_with_both_ends_in_the_stage` found that.

**Cost.** One field in protocol 51.

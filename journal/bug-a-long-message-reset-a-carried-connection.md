# A long message reset a carried connection

Status: the move is refused. Test: `sockets::sequences::a_connection_whose_messages_may_be_too_long_to_carry_stays`.

**How it showed.** In an independent test of the sockets, a client and a Unix server exchanged `SOCK_SEQPACKET` messages of 300 kB. After a move the next one reset the connection.

**Cause.** A relay holds a message whole, and 256 KiB at most.

**Fix.** A message cannot be longer than its sender's buffer, so a stage stays if either side's is larger than that. To carry 4 MiB would let each connection hold so much outside its user's quota.

**What remains.** A side that raises its buffer only after the move can still cause the reset.

# A stream's ends on other nodes are not counted where it is held

Status: open

**How it shows.** A user with ends of one stream on many nodes takes about 100 bytes for each at its holder, and at its mirrors, beyond `quota-memory`. The quotas on the other nodes bound that. By reading, nothing bounds the number of small messages that wait in `inbox/throttle.rs`, if the user makes and kills ends faster than they are served.

**Cause.** An end is charged only where its reference is. The throttle counts and bounds the bytes of writes, but cannot decline any other message.

**What a fix needs.** Counting alone would bound nothing. A holder would have to refuse a seat, and a duplicate is handed out before the holder has heard of it, so that takes a change to the protocol. None was tried.

**Test.** `crowded::ends_on_other_nodes_count_where_their_stream_is_held`, which is expected to fail.

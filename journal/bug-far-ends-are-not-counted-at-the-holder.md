# A stream's ends on other nodes were not counted where it is held

Status: fixed

**How it showed.** A user with ends of one stream on many nodes took about 100 bytes for each at its holder, and at its mirrors, beyond `quota-memory`: gigabytes, from 2,000 nodes. And nothing bounded the small messages
that waited in `inbox/throttle.rs`, if the user made and killed ends faster than they were served.

**Cause.** An end was charged only where its reference is. The throttle could decline a write, but no other message.

**Fix.** The inboxes of a user on one node have at most 16 times `quota-streams` seats. Past that the holder answers `NoSeat`, and the duplicate, the opening or the write that was to pass the end is refused whole, with `EDQUOT`.
A first attempt gave the seat and took it away at once as lost. That could have lost the saved bytes of a reader that was being passed.

If as many messages wait in the throttle, and a node reports an end that died before it had a seat, that node's messages are dropped until its turn, when it is sent `Dropped`. Both sides then do for that inbox
what they do when a link has broken, so nothing is missed. A first attempt dropped any message that found the queue full. With every inbox throttled and room for six messages, 62 of 1,000 seeds failed, most
because what a node repeated never fitted. So the messages of living ends still wait, and only the quotas of their own nodes bound those.

**Tests.** `ends_on_other_nodes_count_where_their_stream_is_held` and `messages_that_wait_for_a_crowded_inbox_are_bounded_and_nothing_is_missed`, in `lab/sim/tests/scenarios/crowded.rs`.

**Cost.** Two new messages. At the defaults, a user's streams whose readers are on one node can have 131,072 ends in all. An administrator's stream has no such limit, whoever joins it.

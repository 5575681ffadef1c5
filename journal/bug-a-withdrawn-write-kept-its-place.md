# A withdrawn write kept its place at the inbox

Status: fixed

**Found by** an independent test of the core on real nodes.

An inbox notes the size of each write that it declines, and invites the writers in that order. It is not told when such a write times out, so that a writer that tries again keeps its turn. And the outbox sent nothing more until it was invited.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Busy readers held 56 of a user's 64 MiB. After a write of 4 MiB had timed out, five bytes hung for a waiting reader, from that writer or from another. | The large size stayed first, and nothing could pass it. | An empty inbox with a waiting reader invites the first smaller write that fits. An outbox sends a write that is smaller than the withdrawn one, and is writable after a timeout. | `invitations::a_large_write_that_has_timed_out_holds_up_no_small_one` |
| A FIFO's writer asked for a reader by an empty write, which timed out. It then wrote and was killed, and the reader got a clean end. This was never released. | A writer that is lost while its empty write waits [never counts](bug-a-fifo-forgets-an-early-writer.md), and the inbox still had that size. | An empty write that is withdrawn gives its place up. | `invitations::a_writer_that_has_ceased_to_wait_for_a_fifos_reader_is_missed_when_it_is_killed` |

To give the place up at every withdrawal would shut out a writer with a short timeout, as it [once did one that does not wait](bug-some-writers-never-got-their-turn.md). It would also send a large write again at each try.

**Cost.** A large write can be passed by small ones, but only while the node has no memory for it. After an empty write that would block, the end is writable at once, reader or not.

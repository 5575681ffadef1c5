# A sharer that was given up misses the bytes that the last other sharer leaves

Status: open

**How it shows.** A sharer's node is paused or cut off for over 4 s. The queue goes on with another sharer, and gives the first one up. If the other's node then dies, the queue's saved bytes
are dropped, though the first sharer lives and would read them. It gets `Lost`, so the loss is not silent. The independent recorder met it once: two sharers stood still for 4.2 s,
the third's node died half a second after they were given up, and 296,192 bytes stayed unread.

**Cause.** An error is final, so a sharer that has been given up cannot come back, and a queue is dropped with the last reader that it still counts.
The project's checkers allow this, since a fault of its own node [parted the sharer](../docs/history.md#when-saved-bytes-are-owed) from the queue.

**Fix.** None was tried, for lack of time. The queue would have to outlive its readers, and offer its bytes to those that it gave up, by `recover` if they have had their error.

**Test.** `surviving_copy::a_sharer_that_was_paused_gets_the_bytes_that_the_last_other_sharer_left` is asserted to fail. With a pause of 3 s, or none, the same story delivers every byte.

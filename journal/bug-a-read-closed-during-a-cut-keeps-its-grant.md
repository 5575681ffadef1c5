# A read that is closed during a long cut leaves its bytes to `recover`

Status: open

**How it shows.** Seed 60200388. A sharer closes its descriptor while a read waits, and its node is cut off from the holder for over 4 s. The read fails. The bytes that had been granted to it,
at most as many as it asked for, are set aside as maybe delivered. The other sharers' status says so and `recover` gives them, but their reads go past them.

**Cause.** The holder cannot know whether the grant arrived. A straggler says so when it is back, but a reference that is closing ends when it loses its holder.

**Why it is still open.** No fix has been tried, for lack of time. The closed reference would have to stay until it has reached its inbox. Even then the bytes could rejoin the queue only if no later ones had been read.

**Test.** `found::losses::a_read_that_is_closed_during_a_cut_leaves_its_bytes_to_the_other_readers` is expected to fail.

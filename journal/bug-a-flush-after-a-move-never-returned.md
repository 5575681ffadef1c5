# A flush after a move never returned

Status: fixed

**Found by** the full test run: seed 101 of `ring::and_so_do_walks_that_move_by_twins` hung in 1 of 18 runs, and had been taken for chance. A review then staged it, 3 of 3.

**Cause.** A move empties the ring's head, so the next flush asks the node whether the blocks are saved. It asks by whichever stream is descriptor 1 by then. Every FUSE file took that request, but only standard output's was ever answered:
another output queued it for good, and an input dropped it.

**Fix.** Each output answers its barriers by the counts of standard output's ring. An input answers `ENOTTY`, which the library takes for "descriptor 1 has been replaced".

To answer `ENOTTY` on the other outputs too would have been shorter. It rests on the close of the old descriptor 1 having waited for the blocks, which a move cuts short and which kernels before 6.18 never do.

**Tests.** `ring::a_flush_after_a_move_returns_whichever_stream_descriptor_1_has_become`, and the new walks `ring::and_walks_with_a_timer_and_redirections_between_a_move_and_a_flush`. With the binary of 5f87f94b both fail.
The older walks needed a move to fall between a block and a `dup2` that follow each other within microseconds. The new ones pause there for 100 ms.

**Cost.** None.

# A twin's stack began elsewhere than its original's

Status: open

**Found by** CI, once, in `twin/memory`'s `so_they_are_if_that_was_in_a_move_that_was_called_off`. One stack began at 7ffd6ece1000 and the other at 7ffd6f47e000, with the same flags and digest.

It has not been traced or repeated.

# A standby that was cut off outbid a starved holder

Status: fixed

**How it showed.** A FIFO had writers and no reader yet. Its standby was cut off from every node, but not from the arbiter, while its holder was starved of CPU. The writers on the holder's side got an error.

**Cause.** The standby bid because one writer was on its own node, though it could have saved nothing for that one, and the holder was too slow to bid first.

**Fix.** Such a writer is a reason to bid only while some node that could take a copy is in touch.

**Test.** `found::slowness::a_standby_that_is_cut_off_leaves_an_unread_fifo_to_its_starved_holder`.

**Cost.** If the holder and all other nodes fail together, a writer on the standby's node gets an error, where it could have waited for them.

That fix at first also kept a *starved* standby from bidding, since the loss of its dead holder counted against it. It now asks only that a third node answers, and pings one.
Test: `found::slowness::a_starved_standby_takes_an_unread_fifo_over_for_its_own_writer`.

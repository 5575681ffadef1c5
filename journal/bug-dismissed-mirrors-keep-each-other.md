# Dismissed mirrors kept each other for ever

Status: fixed

**How it showed.** After a failover and several swaps that came back to the old holder, copies of the stream and its tombstones were never freed.

**Cause.** A node that has swapped an inbox away does not tell other mirrors to go, since the new holder is about to feed them. It judged that by having any mirror itself, even a dismissed one. Such mirrors could wait for each other in a ring.

**Fix.** A dismissed mirror does not count.

**Test.** `found::bystanders::a_holder_that_was_outbid_frees_its_copy_though_the_inbox_has_come_back_by_other_nodes`.

**Cost.** None.

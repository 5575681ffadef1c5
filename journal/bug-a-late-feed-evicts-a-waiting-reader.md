# A late feed took a waiting reader's saved bytes

Status: fixed

**How it showed.** The last readers had just moved to the standby's node when a cut of about 4 s parted it from the holder, with the arbiter down. After the healing they got `Lost` in place of their saved bytes.

**Cause.** The holder evicted the readers when it lost their node, and fed that to the standby in the next session. The standby refuses such a seed while a reader waits, but took any feed.

**Fix.** A standby that the mesh has lost is fed nothing until it has been seeded anew. The first attempt did not count the seed that follows a reset, and so left a gap in the commands
that stopped the stream for good. `a_lost_standby_that_is_seeded_after_a_reset_misses_no_command` shows that.

**Test.** `found::bystanders::a_standby_keeps_its_reader_though_the_holder_that_it_lost_has_given_that_up`.

**Cost.** None.

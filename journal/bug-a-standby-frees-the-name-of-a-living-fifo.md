# A standby freed the name of a FIFO that lived on

Status: fixed

**How it showed.** After a cut and an outage of the arbiter, the name was given to a new FIFO, and the old one was displaced.

**Cause.** The holder had dropped its standby, which missed the word. When that one learned later that it was not wanted, it released the name at once. The arbiter had not yet counted the holder as a keeper.

**Fix.** Such a standby hands the name on to its holder, as one does that hears of its dismissal.

**Test.** `found::bystanders::a_standby_that_has_missed_its_dismissal_keeps_the_name_until_its_holder_is_counted`.

**Cost.** None.

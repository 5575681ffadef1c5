# A holder waited for ever for a reader that had not been sent

Status: fixed

**How it showed.** A shared stream hung for good after its standby's node died. Its only reader lay in a write that had not left the holder's node. Seed 3021000681 showed it.

**Cause.** The holder does not bid against a standby to which its reader is being passed, and left it to the sender to say how that ended. But the message's own inbox had since left that node,
so the sender had no loss to report. In the seed it was the very inbox that waited.

**Fix.** If the sender still has the end attached once that node is lost, the holder bids.

**Test.** `found::bystanders::a_holder_outbids_a_dead_standby_though_its_only_reader_was_once_bound_for_that`.

**Cost.** None.

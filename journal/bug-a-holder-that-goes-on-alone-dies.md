# Saved bytes die with a holder that has gone on alone

Status: fixed

**How it showed.** Found by random stories in the simulator that aim faults at the steps of a failover: 5 of 8,000. A holder with a reader of its own reached the arbiter, and no other node.
The other sharers were out of the standby's reach too. The holder won the verdict, found no node for a new copy, and died. A sharer that came back got `Lost` in place of the saved bytes, though the old standby had lived.

**Cause.** That standby has lost the verdict, and cannot know which bytes the holder has given to its own reader since. So it drops its copy.

**Fix.** It seemed that no read could have them, since the holder sees just what it would if every other node had died, and its own reader is owed the bytes then. But that reader can wait.
The holder now bids only once it has an heir: [regrouping.md](regrouping.md).

**Test.** `found::traced::saved_bytes_outlive_a_holder_that_has_gone_on_alone`.

**Cost.** The wait of limit I.

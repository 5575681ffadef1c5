# Saved bytes die with a holder that has gone on alone

Status: open

**How it showed.** Found by random stories in the simulator that aim faults at the steps of a failover: 5 of 8,000. A holder with a reader of its own reached the arbiter, and no other node.
The other sharers were out of the standby's reach too. The holder won the verdict, found no node for a new copy, and died. A sharer that came back got `Lost` in place of the saved bytes, though the old standby had lived.

**Cause.** That standby has lost the verdict, and cannot know which bytes the holder has given to its own reader since. So it drops its copy.

**Why no read can have them.** The holder sees just what it would if every other node had died. Then its reader is owed the saved bytes, so it must be able to shut the standby out. After that the standby cannot give
them to a read without the risk of giving them twice. It could offer them to `recover` as maybe delivered, and the holder could put its bid off until its reader asks. Neither was tried, for lack of time.

**Test.** `found::traced::saved_bytes_outlive_a_holder_that_has_gone_on_alone` is expected to fail.

**Cost.** None.

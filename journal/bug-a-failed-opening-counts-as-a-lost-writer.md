# An opening that failed counts as a lost writer

Status: open

**How it showed.** Seed 3075002891 of an older core. A FIFO's reader got `WriterLost`, though every writer that had opened it closed it. No byte was missing.

**Cause.** The holder gives an opening its seat, and loses that node before it has heard the answer. The holder cannot tell this from a writer that had opened, and whose first write is lost with it.

**Why no fix is possible.** Take the last frame that reaches the opener before its call returns, however many came before. In one run that frame arrives, the program holds a writer, and its node then dies.
In another the frame is lost and the opening fails. The holder sees the same in both. The first must be reported within 5 s, so the second is reported too.
The opener's node could correct that once it is back, but a reader may have been told by then, and an error is final.

Two ways to move the doubt were weighed, and neither was built. The holder could count a writer only once that has confirmed its seat: then one that dies just after its opening goes unreported, and a reader may wait for it for ever.
Or the opening could wait for a second answer, and fail as *unknown* without it: then no refused opening is ever reported, but every opening takes another round trip, and the readers get the same error.

**Test.** `found::slowness::an_opening_that_fails_is_no_lost_writer` is expected to fail.

**Cost.** None.

# An opening that failed counts as a lost writer

Status: open

**How it showed.** Seed 3075002891 of an older core. A FIFO's reader got `WriterLost`, though every writer that had opened it closed it. No byte was missing.

**Cause.** The holder gives an opening its seat, and loses that node before it has heard the answer. The holder cannot tell this from a writer that had opened, and whose first write is lost with it.

**Fix.** None was tried. An opening would have to confirm its seat before it returns, and the same doubt would then be about that frame. To report a loss is the safe side.

**Test.** `found::slowness::an_opening_that_fails_is_no_lost_writer` is expected to fail.

**Cost.** None.

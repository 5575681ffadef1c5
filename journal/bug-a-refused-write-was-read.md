# A refused write was read

Status: fixed

**How it showed.** A write failed with a broken pipe, which says that nothing was delivered, and a reader then got it.

**Cause.** A holder that was cut off lost one reader, and the other closed. It refused the write at once, while its standby had both the write and the first reader, and took over.

**Fix.** A pipe counts as broken only once the standbys have agreed to the loss of its other readers. If they never do, the write ends as `Unknown`.

**Test.** `found::holders::a_cut_off_holder_refuses_no_write_that_its_standby_may_deliver`.

**Cost.** Such a refusal waits one round trip to the standby.

# A deposed holder reported a living writer as lost

Status: fixed

**How it showed.** A reader got `WriterLost` in place of a clean end, for writers that went on at the new holder and closed in good order.

**Cause.** A holder announced a loss before its standby had it. If it had been cut off and deposed, the loss never counted, but the reader kept the greater count.

**Fix.** A loss is news only once every standby has agreed to it. To lower the count in a new term would have taken back what a status had already shown.

**Test.** `surviving_copy::a_holder_that_is_cut_off_does_not_report_a_writer_lost_that_goes_on_without_it`.

**Cost.** News of a loss takes one round trip more. If the standby fails just then, it waits for the election, and can be late by as long as that takes.

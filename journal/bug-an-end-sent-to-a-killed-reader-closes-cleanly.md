# An end that was sent to a killed reader closed cleanly

Status: fixed

**How it showed.** A dispatcher wrote half an answer to a connection and passed it to a worker, which was killed before it took the message. The client
read the half answer and then a clean end.

**Cause.** When the last reader went, the ledger closed the ends in its queue in good order, whether that reader had closed or was lost.

**Fix.** They are lost if the reader was. That also holds if the inbox ends before its standby has confirmed the loss.

**Tests.** `a_writer_that_was_sent_to_a_process_that_is_killed_is_lost_and_not_closed` and the two after it, in `lab/sim/tests/scenarios/found/parcels.rs`.

**Cost.** None.

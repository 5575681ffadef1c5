# An opening that was never answered counted as a lost writer

Status: fixed

**How it showed.** A FIFO's holder could receive but not send. A process elsewhere began to open the FIFO for writing, and never got a descriptor. The readers on the holder's node got `WriterLost`,
which ended a FIFO that had never had a writer.

**Cause.** The holder gives a seat at once, and answers when it has a standby. It took any seat on a lost node for a lost writer.

**Fix.** The holder notes that it has yet to answer, and withdraws such a seat as if it had never been given. Once an answer has been sent it may have arrived, so that seat is still a loss.

**Tests.** In `found::openings::`: `a_writer_whose_opening_was_never_answered_is_no_loss_to_a_fifo` and `a_writer_whose_opening_was_answered_is_a_loss_though_it_never_wrote`.

**Cost.** None.

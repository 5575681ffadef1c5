# A writer in a straggler's message closed cleanly

Status: fixed

**How it showed.** A stream had a straggler, and an unread message that carried the writing end of another stream. Its last sound reader closed. The end in the message was closed in good order, so
its own reader got a clean end. The straggler then received the same end, marked as lost. Seeds 3030000181 and 3030002631 showed it, in a build that lacked `8f3158f`.

**Cause.** The messages of a stream whose last reader has closed were taken for dropped, though the queue was kept for the straggler.

**Fix.** While a straggler keeps the queue, the ends in it are lost, and not closed (`Ledger::miss_reader`).

**Test.** `stragglers::an_end_in_a_message_that_is_kept_for_a_straggler_does_not_close_cleanly`.

**Cost.** None.

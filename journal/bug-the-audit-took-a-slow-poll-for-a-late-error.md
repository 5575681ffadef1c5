# The audit took a mailbox's slow poll for a late error

Status: fixed

**How it showed.** A `partition` round of `scripts/audit` failed on a busy machine, though no promise was broken. A reader of datagrams had been cut off from all its senders, and one of its polls, with a timeout of 0.3 s, took 0.501 s.

**Cause.** Once a loss is due, the audit gives each new call half a second to fail. It held a datagram socket to that too, but such a socket has no end and is owed no error.

**Fix.** A poll of a mailbox has the five seconds that any call has. One that began before the fault has no more time than it had.

**Tests.** In `audit/strictness.py`: `test_a_mailboxs_poll_hangs_after_the_death_of_its_last_sender` has both sides of the new bound, and `test_a_read_that_begins_when_a_loss_is_due_is_slow_to_fail` both sides of the half second that streams keep.

**Cost.** None.

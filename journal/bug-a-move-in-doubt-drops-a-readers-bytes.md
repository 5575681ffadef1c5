# A move in doubt dropped its reader's saved bytes

Status: fixed

**How it showed.** The source of a move was paused for 6 s just before the commit, with the arbiter down. The process then ran on its target, and its read of a shared stream got `Lost` in place of the saved bytes.

**Cause.** A side that has lost the other and gets no verdict tells the process's inboxes not to wait. It said that the references were gone, so the holder took their seats away and dropped the queue.

**Fix.** It says that they have lapsed, and so answers a holder that asks after them. A writer is lost as before, and a reader becomes a straggler, which keeps its claim to the saved bytes.

**Test.** `found::bystanders::a_reader_gets_its_bytes_though_its_source_pauses_before_the_commit_with_no_arbiter`.

**Cost.** The protocol has a new message. The bytes are kept for as long as the doubt lasts.

# SIGTERM dropped the bytes in a stage's pipe

Status: fixed.

**Found by** an independent test of [the earlier fix](bug-operators-commands-freed-saved-bytes.md). A daemon stopped after 60 s, with "0 unread bytes", while a stage that could not move had 9,000 left to read.

**Cause.** It counted only the streams' queues, and those bytes were in the stage's kernel pipe.

**Fix.** A stage also holds the stop up while it has bytes that it has yet to feed, or has ever filled its pipe. The node cannot count what is left there: it closes its end with the stream, and the call takes a lock that the program can hold.

**Test.** `operators::sigterm_waits_for_a_stage_whose_input_is_in_its_pipe`.

**Cost.** Without `drain-timeout`, such a stage that cannot move holds SIGTERM up though it has read all. The stop would have killed it.

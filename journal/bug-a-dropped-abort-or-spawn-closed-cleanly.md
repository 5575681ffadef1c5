# On tokio, a dropped `abort` or `spawn` closed its streams cleanly

Status: fixed

**How it showed.** Half an output had a clean end if the future of `abort` was dropped before its first poll, if that of `spawn` was dropped before the node had the call, as by a timeout, or if the command was too long to be sent.
Found by reading the code, and shown on real nodes by the test.

**Cause.** Those endpoints were lost only by code inside the future, and on the paths that did not reach it they were simply dropped.

**Fix.** `abort`, `spawn` and `launch` mark their endpoints as they are called, and a marked endpoint is lost when it is dropped. That has no effect on one that the node has given to the child already.

**Tests.** `endings::an_abort_or_a_spawn_that_is_cut_short_is_no_clean_close` and `endings::a_spawn_that_was_sent_gives_its_child_the_stream_though_it_is_dropped`.

**Cost.** None.

# Aborting one endpoint took the whole process off its node

Status: fixed

**How it showed.** `abort` of an endpoint with a call in progress (a `fileno()`, another thread's read, a dropped `send_with`) lost the saved bytes of all the
program's other streams.

**Cause.** The node abandons only an idle descriptor. The libraries cancelled only some of its calls, and hung up when the node refused.

**Fix.** Both know every call by its descriptor, cancel them all, and ask again until the node agrees. Neither hangs up.

**Tests.** `endings::an_abort_after_a_dropped_send_loses_only_that_stream`, and `test_an_abort_loses_only_its_own_endpoint` in `python/tests/test_interruptions.py`.

**Cost.** An abort of a busy endpoint takes 2 ms or more.

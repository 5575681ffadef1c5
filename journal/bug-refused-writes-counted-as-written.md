# Writes that were refused counted as written

Status: fixed

**Found by** an independent check of clients' records against the promises.

**How it showed.** Sixteen writers waited for a reader that did not read. Nothing was saved for 8 s, yet `nodes` reported 5 GB written.

**Cause.** A write counted when it was made. Near a full quota one that must wait is refused, and the libraries make it again.

**Fix.** It counts when it is saved. One that is in progress during a move counts on neither node. The repeating itself still costs processor time.

**Test.** `security::quotas::writes_that_wait_or_are_refused_do_not_count_as_written`.

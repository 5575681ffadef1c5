# A child that asked to be traced aborted its node

Status: fixed

**How it showed.** Within 14 spawns an ordinary user stopped the root daemon's loop, and the watchdog aborted it.

**Cause.** After `PTRACE_TRACEME`, `waitid` reports stops too. The child's thread took one for the end, and waited again with a lock held that the loop takes. The user could make that wait last.

**Fix.** The thread passes over stops, and waits with no lock held.

**Test.** `a_child_that_has_its_parent_trace_it_is_not_taken_for_ended`.

**Cost.** None.

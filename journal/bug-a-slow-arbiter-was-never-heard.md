# An arbiter that was slower than 300 ms was never heard

Status: fixed

**How it showed.** On a machine that starved the arbiter's members, one crash lost shared streams, and moves stayed in doubt, though the arbiter gave every verdict.

**Cause.** A client hung up on a member after 300 ms of silence and asked the next, and it threw away any answer that came after 1.1 s.

**Fix.** A verdict never changes, so it is true whichever connection brings it. The client goes on reading a member that it has left for 5 s, and a late verdict answers a later proposal for the same question.
A proposal is still reported as unanswered after 1.1 s, because the errors that are due while the arbiter is down wait for that.

That cannot be done for names, where only the last copy of a query counts. While the arbiter is so slow, an opening is refused as `ArbiterUnavailable`.

**Test.** `the_verdict_of_a_slow_arbiter_is_heard`, in `crates/arbiter/tests`.

**Cost.** A node that awaits a verdict from silent members keeps about a dozen more connections open.

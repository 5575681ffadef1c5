# The arbiter's tests of partitions failed on a crowded machine

Status: fixed

**How it showed.** With the suite on three cores, two tests in `partitions::` waited in vain for their members to serve, in two runs of two. The members' logs showed stalls of seconds with no fault.

**Cause.** Members raise their priority. Those of these tests run in a user namespace, where they cannot, so the members of the other tests took nearly all the processor time from them.

**Fix.** The test raises the priority before it enters the namespace. Its faults, limits and assertions are as they were.

**Test.** The suite itself, on three cores.

**Cost.** None.

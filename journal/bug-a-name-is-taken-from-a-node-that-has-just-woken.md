# A name was taken from a node that had just woken

Status: fixed

**How it showed.** Found by the simulator's sweep, in seed 90013478 at `21df2413`. Two nodes woke from pauses in which they had lost each other. One began to listen, and 26 ms later
the other was given the same name. The first listener was told of its loss, though it had met no fault.

**Cause.** A node that has lost the keeper of a name asks the arbiter to evict that, which it does if the keeper has missed a renewal. Only a renewal counted as a sign of life, and not the request for the name.

**Fix.** A request to keep a name renews the lease too. The simulator's arbiter does the same.

**Test.** `a_node_that_has_just_been_given_a_name_is_not_evicted_for_an_earlier_silence`, in the arbiter's ledger.

**Cost.** A node that dies just after such a request keeps its names for up to one period of renewal longer.

Eviction has since been [removed](names-outlast-a-lease.md), and this test with it.

# A new arbiter holds free names for less than a lease

Status: open

**How it showed.** A second reader of [the fix for empty disks](names-outlast-a-lease.md) found it. Once any old node is back, a new generation holds free names for 4 s.
A keeper that is cut off for 5 s as most members restart can then find its name given to a second endpoint, though its lease has 10 s. Its own endpoint is told of the loss.

**Fix.** None yet. The generation could hold names until as many nodes are back as the first one's roster listed, or for a lease. That refuses new names for up to 10 s whenever a node is away,
and the history's checker and the simulator's arbiter would have to allow for it.

**Test.** Expected to fail: `a_keeper_that_returns_within_its_lease_finds_its_name_free`, in the arbiter's ledger.

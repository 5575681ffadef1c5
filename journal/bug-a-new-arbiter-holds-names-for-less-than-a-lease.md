# A new arbiter held free names for less than a lease

Status: fixed

**How it showed.** A second reader of [the fix for empty disks](names-outlast-a-lease.md) found it. Once any old node was back, a new generation held free names for 4 s.
A keeper that was cut off for 5 s as most members restarted could then find its name given to a second endpoint, though its lease has 10 s.

**A second gap,** found by reading. Only a node that had itself been counted as a keeper could claim a held name. An endpoint that had moved or failed over during the outage, from a node that then died,
had to race strangers for its name when the hold ended.

**Fix.** Free names are held for a whole lease. The core says which endpoints have had their names, so the client's table of kept names is gone.

**Tests.** `a_keeper_that_returns_within_its_lease_finds_its_name_free` in the arbiter's ledger, and `naming::a_listener_that_has_moved_in_an_outage_keeps_its_name_in_the_next_generation`.

**Cost.** [New names come late](bug-new-names-wait-for-a-lease.md) after such a restart.

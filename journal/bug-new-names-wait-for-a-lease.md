# New names wait for a lease after the arbiter has forgotten

Status: open

**How it showed.** It is the price of [one owner for each name](bug-a-new-arbiter-holds-names-for-less-than-a-lease.md). For 10 s after most members have restarted, an opening that would make a name, or find that
there is none, gets `ArbiterUnavailable`. Promise 20 allows 5 s. Names whose keepers are back work at once.

**Why the hold does not end when every node is back.** The new generation would have to know who every node is. These were compared by reasoning:

| it could wait for | who is missed |
| --- | --- |
| the roster of the first node to return, or of all that have | A keeper that joined just before the restart, or while those were cut off. |
| the roster of a member that has survived | The same, as its ledger may lag. Often none has. |
| those, if no node may take a name until an older one has heard of it | All who joined after an old node had lost its lease, if that one returns first. And a new node would wait for dead ones. |

Each leaves a way to two owners, and a wrong answer is worse than a late one.

**Test.** Expected to fail: `outages::new_names_are_given_within_five_seconds_of_a_new_generation`. The checker of histories reports such a refusal as the known failure `new_names_wait_for_a_lease`, if it comes within 13 s of a forgetting. So does that of the audit.

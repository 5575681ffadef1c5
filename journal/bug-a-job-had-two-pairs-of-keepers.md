# A job had two pairs of keepers

Status: partly fixed.

**Found** by writing down when a keeper may take over, and then staged on real nodes. One keeper is cut off and replaced. It comes back while both its successors are cut off for longer than a lease.
After the healing the job had four keepers for good, and commands reached either pair.

**The rules.**

- A keeper reads a stream, and so frees its earlier bytes, only while its peer has all that it has.
- It greets a command, gives out bytes and confirms that they were printed only after a round trip with its peer.
- A keeper without a peer does none of that. It may take over once it has the name of the next term, which the arbiter gives to one.
- A stream is lost once both keepers have lost it at one offset, and every keeper that they replaced is accounted for.
- A removal is final once both keepers know of it. They stay until those others are accounted for.

**Cause.** The third rule fails when the name lapses with its holders' leases. And only a keeper without a peer ever looked for a rival.

**Fix.** Keepers accept on their terms' names. The first pair so learns that its name was taken, and connects to it; the second pair then gives way, and hands over what commands have read or removed through it.
The first pair must be the one that stays, since it may have freed bytes that the other never had.

That first form lost output, as a review of it found. If the successors lack only the arbiter, both pairs have the streams, and the second can be the one that reads on. It then left with 8 MiB that the streams had freed, in 4 runs of 4.
A pair that gives way now first sends all that it has beyond the other's offsets, 256 KiB of each output at a time. Any command of the user's can send such a message, so none is taken past `quota-memory`; the same bound was missing on a handover.
With the successors cut off from all nodes, a running job's revived keeper got no peer in 6 runs of 6.

**What is left.** During the second cut the revived keeper serves what it has. So `attach` can repeat output that the successors gave before, and a job that they had removed is listed until the healing.
Nothing on that side knows of them. To let no keeper that was off the roster take over until its peer is proved dead would cure it, but after any long outage of the arbiter two lone keepers would then wait for each other. That was not built.
Nor was a note of each term's winner among the arbiter's verdicts, which outlast a lease. It would leave the bug only where the arbiter forgets too.
The rules have not been checked in a model.

**Tests.** `jobs::two_pairs_of_keepers_become_one_that_knows_what_was_read`, `jobs::a_pair_that_gives_way_hands_over_the_output_that_only_it_has`, and `jobs::known_issue_a_revived_keeper_does_not_repeat_what_its_successors_have_given`, which is expected to fail.

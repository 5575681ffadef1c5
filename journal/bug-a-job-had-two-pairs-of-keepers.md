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

**The revived keeper.** During the second cut it still served what it had, so `attach` repeated output and a removed job was listed. Now a term's name outlasts its holders' leases:
the arbiter gives it to nobody else until their nodes are back, have restarted or are declared dead. So a job waits, where it went on, if a keeper wins a term and then its node is lost while the other keeper is cut off.

**What is left.** The bug remains if the arbiter also loses its memory during the second cut. Nothing on that side then knows of the successors.
To let no keeper take over after such a loss until its peer is proved dead would stop every job whose keeper dies during an outage, and would still miss a successor that the dead peer had made.
The rules have not been checked in a model.

**Tests.** `jobs::two_pairs_of_keepers_become_one_that_knows_what_was_read`, `jobs::a_pair_that_gives_way_hands_over_the_output_that_only_it_has`, `jobs::a_revived_keeper_does_not_repeat_what_its_successors_have_given`, and `jobs::known_issue_nor_does_it_if_the_arbiter_has_restarted`, which is expected to fail.

**Since then** a term is a record in the arbiter's durable register, which closed what was left. The lasting names and the merging of two pairs are gone, and two of these tests changed with them: see [register.md](register.md).

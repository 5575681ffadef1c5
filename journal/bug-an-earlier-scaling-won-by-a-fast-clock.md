# An earlier scaling won by a fast clock

**Found by** an independent test of services.

**How it showed.** A scaling was confirmed on one side of a partition, on a machine whose clock was two minutes ahead. A later one was confirmed on the other side. After the healing the earlier won.

**Cause.** No node had both, so only the commands' clocks ordered them.

**Fix.** No command's clock is in a scaling's version. If every node answers, it is the next number. Otherwise it is a stamp from the arbiter, which such a change needed anyway. Stamps rise within a generation whatever the members' clocks do.
To demand a majority of the nodes would refuse the scaling of a service whose half of the cluster is down.

**What is left.** A new generation of the arbiter starts from its members' clocks. So the earlier scaling can still win if the arbiter loses its memory between the two, and a member's clock was ahead before that and is not afterwards.

**Test.** `services::partitions::nor_does_it_make_an_earlier_scaling_win`. The arbiter's `ledger::tests::known_issue_so_they_do_from_one_generation_to_the_next` is expected to fail.

**Cost.** While a node is silent, a scaling asks the arbiter once more, which takes 2 s if a member is silent too.

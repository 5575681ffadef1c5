# An earlier scaling won by a fast clock

**Found by** an independent test of services.

**How it showed.** A scaling was confirmed on one side of a partition, on a machine whose clock was two minutes ahead. A later one was confirmed on the other side. After the healing the earlier won.

**Cause.** No node had both, so only the commands' clocks ordered them.

**Fix.** A scaling's version is a stamp from the arbiter. Only if that is down, and every node answers, does the command's clock stand in. Stamps rise within a generation whatever the members' clocks do.
To demand a majority of the nodes would refuse the scaling of a service whose half of the cluster is down.

**What failed.** At first the version was just the next number if every node answered. A second independent test broke that with restarted nodes, which miss nobody. Test: `nor_does_one_win_that_restarted_nodes_do_not_miss`.

**What is left.** A new generation of the arbiter starts from its members' clocks. So the earlier scaling can still win if the arbiter loses its memory between the two, and a member's clock was ahead before that and is not afterwards.

**Test.** `services::partitions::nor_does_it_make_an_earlier_scaling_win`. The arbiter's `ledger::tests::known_issue_so_they_do_from_one_generation_to_the_next` is expected to fail.

**Cost.** A scaling asks the arbiter, which takes 2 s if a member is silent.

**Since then** the count is [in the register](services-in-the-register.md). A scaling reads it there and takes a higher version, so no clock orders two of which one was confirmed first. Nothing read the stamps any more, and they are deleted with their two tests.

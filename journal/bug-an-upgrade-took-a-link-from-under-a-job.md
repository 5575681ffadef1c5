# An upgrade took a link from under a running job

Status: fixed

**Found by** an independent test of the roll from 0.2.0. It was a regression of [the caller's description](the-caller-describes.md).

**How it showed.** Every machine had the same link to a shared path. Jobs of 0.2.0 read through it until the upgrade moved them to a new node, and then failed with `EACCES` and 125, six of six.

**Cause.** A mask now shows the caller's links, and a plan of protocol 50 names none. The new `run` keeps such a line beside its caller, which does nothing for one that the old `run` has started.

**Fix.** A plan with no description is shown the node's own links that lead into sight, as in 0.2.0. An empty description is marked as given, so that it is not taken for none.
To refuse those moves would be exact. But no node can tell which lines use a link, so every upgrade would wait for all older jobs to end.

**Test.** `machines::masks::a_line_of_the_protocol_before_keeps_a_link_that_every_machine_has`.

**Cost.** A line that begins before the upgrade is finished keeps the flaw of 0.2.0: it follows a link of its node that differs from its caller's, unless it names that link.

# An end was lost on the node that had its inbox

Status: fixed

**How it showed.** A writer and its inbox both came to one node from another that had died. If the second came less than 250 ms before that node was given up, the writer got `Lost`.

**Cause.** A reference looked for its inbox on its own node only on a tick.

**Fix.** It also looks when the node that it names is lost, and attaches before the seats on that node are taken away.

**Test.** `found::bystanders::ends_that_reach_one_node_just_before_it_loses_their_source_are_kept`.

**Cost.** None.

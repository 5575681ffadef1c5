# `attach` and `serve` fared badly when their node had left

Status: partly fixed

**Found by** an independent test of the operator's tools, each 3 of 3, with no fault.

**`attach | less`** gave 125 with part of the output, if the node of its machine was drained and stopped meanwhile. It learnt of other machines' nodes only at its next call, when its own had gone. The thread that notices the drain now learns of them before it lets the drain end.
Test: `operators::an_attach_that_is_blocked_outlasts_the_end_of_its_drained_node`.

**An attached `serve`** bears 30 s without a node, for the sake of a restart. If it was ended within those, it gave 0 without its workers' saved stderr. It now fails, and says so.
Test: `operators::a_serve_that_has_lost_its_node_does_not_end_in_success`.

**What is left.** `serve` does not go on through other machines' nodes as `run` does. So after `leave` its workers wait at their stderr, and it fails after 30 s.

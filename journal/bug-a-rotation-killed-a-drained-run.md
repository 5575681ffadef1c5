# A rotated certificate killed a `run` whose node was drained

Status: fixed while that node runs.

**Found by** an independent test of the operator's tools. After the documented rotation of a drained node's certificate, a `run` that had left the node gave 125.

**Cause.** The command got its pass once, under the old certificate, and both its connections ended when that was revoked.

**Fix.** It renews the pass each second, for the same key. A node judges all of a command's connections by the latest pass that it has shown. Since a script can revoke within that second, a connection whose pass has gone bad
stands still for 3 s before it ends. To keep a connection for as long as its issuer's *name* has a good certificate was rejected: a pass forged with the old key would outlast the revocation.
The renewal also tells the command of later revocations, and its day now counts from its node's stop.

**What is left.** A node that is off renews nothing, nor does a command that is stopped by Ctrl-Z. To revoke its certificate then ends the command, as it must if that node was stolen.
All that such a command has is what a thief of the old key could make. To let its connections stand still until it runs again would let a thief keep streams open past a revocation.

**Test.** `routines::a_run_whose_node_is_drained_outlives_the_rotation_of_that_nodes_certificate`. `routines::known_issue_so_does_one_whose_node_is_off` is expected to fail.

**Cost.** A signature a second on a drained node for each such command.

# Passes could be kept out, or call a revoked node

**Found by** a second reading of the security checks.

| how it showed | cause | fix |
| --- | --- | --- |
| With 32 idle connections to each node, one user kept the `run` of others on that machine from leaving a drained node. | A node knows no user before the pass, and refused an address's further callers. | It takes every newcomer. Past 256, the most crowded address loses its oldest caller that has shown no pass. |
| A command whose own node had stopped called a node that was revoked since. | Only a new pass brought the revocations. | Every node that it calls sends them. It asks four others before it joins one, and ends its connections to a node that is revoked and has no new certificate. |

A stolen node can make a command shun honest ones. It could end that command's streams anyway.

**Tests.** In `security::passes`: `idle_connections_from_its_machine_keep_no_pass_out` and `a_command_whose_node_has_stopped_calls_no_revoked_node`.

**Cost.** Four more handshakes for each node that a command joins with a pass, and up to 1 s if one of the four is silent.

# The arbiter's key started programs, and a final dot hid a stolen node

Status: fixed

**How it showed.** `driftline node --name arbiter` with the arbiter's certificate joined, and started programs as any admitted user. A certificate for `gamma` was also good for `gamma.`, which `kill --from gamma` did not match.

**Cause.** Only the administrator's name was kept from nodes. Names were matched as DNS matches them.

**Fix.** A node refuses both reserved names as caller and as callee, for links, tunnels and relays, and the arbiter does not list them. No name with a final dot matches a certificate.

**Test.** `crates/node/src/link/handshake/tests.rs`, where the other side checks nothing of itself; `no_node_speaks_for_another` for the arbiter.

**Cost.** No node can be named `arbiter`, or have a name that ends in a dot.

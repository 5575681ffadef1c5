# A storm of probes can feed itself

Status: open

**How it shows.** With 400 nodes on two cores that other work shared, heartbeats alone took over 40% of those cores. In one run of four with [the raised priorities](bug-a-full-machine-gave-living-nodes-up.md), nearly every node was then given up by some peers within a minute,
with no fault, and 60,100 errors had no cause.

**Cause.** It was not traced. Probably much evidence goes stale at one moment, every node then probes hundreds of peers, and the heartbeat threads crowd each other out. It should need many nodes that share a few cores.

**What a fix needs.** A heartbeat thread that itself waits for a core could tell the mesh so, which would hold both probes and verdicts back. That has not been tried.

**Test.** None but `scripts/campaigns overload/rebalance-quarter`, by chance. The simulator does not charge heartbeats for their time.

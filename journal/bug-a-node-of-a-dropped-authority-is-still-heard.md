# A node of a dropped authority is still heard

Status: open

**Found by** an independent test of the handshake. A node that was left behind when the authority was replaced was not given up in 2 of 6 runs, each watched for 15 to 25 s. So it was at de285743.
No byte passes, and the status says that it is unreachable, but calls wait. A revocation ends them in 4.3 s.

**Cause.** By reading, only a node with an open link to it learns that its root has gone. A witness without one still hears its heartbeats.

No fix has been tried, and it has no test yet.

# A standby without readers outbids the one that has them all

Status: open

**How it showed.** Seed 3621 began to fail once moves could overlap, which gave every seed another run. The checker counts it against the first promise: a read got `CutOff` in place of saved bytes.

**Cause,** by its trace. The stream's only reading process had moved to a node that was itself a standby, and had the bytes. Cut off from the holder, its readers answered the canvass of a second standby, which won.
A further cut then parted them from the winner. The bytes stayed on two nodes, and the read could have been tried again, but the process closed first.

**Not fixed.** A reader should prefer the copy on its own node. That changes the election, and has not been tried.

**Test.** The seed is expected to fail, in `lab/sim/src/pinned.rs`. It has no scenario yet, so the next change to the core may hide it.

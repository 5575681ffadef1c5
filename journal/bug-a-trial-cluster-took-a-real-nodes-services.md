# A trial cluster took a real node's services

Status: fixed

**Found by** an independent test of the operator's tools. `driftline up` in a shell with `DRIFTLINE_CONFIG` set ran the real node's service again, and deleted its copy.

**Cause.** The new nodes inherited the variable, and nothing locked a `state-dir`.

**Fix.** A node locks its `state-dir`, and refuses to start if another has. The lock is of `fcntl`'s older kind, which no child inherits. `up` gives its daemons neither `DRIFTLINE_CONFIG` nor `DRIFTLINE_STATE_DIR`.
Its other variables stay, since quotas and paths are set for a trial cluster in that way.

**Test.** `serving::no_second_node_uses_a_state_directory_and_up_takes_none_from_its_caller`.

**Cost.** Two nodes of one machine can no longer be given one `state-dir`.

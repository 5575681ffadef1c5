# A peer's forged simulated process could panic a node

Status: fixed

**How it showed.** By reading. Every node runs the lab's simulated processes, for `driftline spawn`, and takes their states from its peers. A counter at its limit overflowed, a record could be 4 GiB, and a rate could make a list endless.

**Cause.** Those states were trusted.

**Fix.** A panic in such a process's own code kills only that process. Records and the list are bounded.

**Test.** `a_simulated_process_with_a_forged_state_dies_alone`.

**Cost.** A bug in the lab's processes now shows as a killed process and a line in the log, and not as a crashed node.

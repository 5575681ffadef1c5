# A new service's door once did not fail over

Status: open

**Found by** the tests. In one run of `scripts/test` at `c2107535`, beside another job, `serve::it_does_so_on_a_machine_whose_nodes_have_no_supervisor` waited 60 s for the second node to open the killed one's door.

**Cause.** Not traced. By reading, a node tries another's port only once the leader has told it that the door is open, and `serve` does not wait for that. The test kills the leader just after `serve` is ready.

**What was tried.** The test alone passed 40 of 40 runs at once on 24 cores, and 90 of 90 on six.

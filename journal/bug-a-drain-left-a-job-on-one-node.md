# A drain left a job's output on one node

Status: fixed.

**Found by** an independent test of the operator's tools. With one node of three cordoned, the drain of another succeeded with both keepers on the third. Its crash lost all the output.

**Cause.** A keeper joined its peer if no other node was open. Our own first cure for a drain that a node which admits nobody held up let it do so in more cases.
A keeper also judged where its peer was by their last message, so two that moved at once could meet.

**Fix.** A keeper never moves to the node that has its peer, or to which that is moving; the node knows. The drain waits and says why, as it does for a mirror.
So that a rolling restart of three nodes still ends, a keeper that every node has refused may go to one that does not admit its user. It runs no program there.

**Cost.** A drain that leaves one open node waits while there are jobs.

**Test.** `operators::a_drain_leaves_no_job_on_one_node`.

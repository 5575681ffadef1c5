# A writer behind a wrong MTU was told late if its reader moved

Status: fixed

**How it showed.** Found by the simulator's sweep, in a siege. A write failed 6.6 s after its node had got a wrong MTU. Its reader had moved 2.7 s into that fault.

**Cause.** The source lost the writer's node in time and told the target, which took the writer's seat away. But the writer had turned to the target by then, and waited for the deadline of that link.

**Fix.** A holder that evicts writers on another node's word tells them so. That counts even if they have attached again in a frame that is stuck.

**Left.** It does not help if no frame reaches the writer's node either.

**Test.** `found::deadlines::a_writer_behind_a_wrong_mtu_is_told_in_time_though_its_reader_moves`.

**Cost.** The protocol has changed.

# A test took a node's peak of memory never to fall

Status: fixed

**Found by** the full checks: `security::services::made_up_messages_to_its_leader_do_not_grow_a_node` failed once, with an overflow in a subtraction.

**Cause.** The test subtracts two readings of `VmHWM`, which the kernel keeps only roughly. In a small program it fell after each of 200 `munmap`s.

**Fix.** A peak that has fallen counts as no growth. The bound is the same.

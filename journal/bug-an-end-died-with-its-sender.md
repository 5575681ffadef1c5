# A passed end died with its sender

Status: fixed

**How it showed.** An independent test on real nodes killed a program between its pass of a socket and the receipt. The message arrived, but the socket in it was lost, though both of its users lived. A load met that once in 64 kills.

**Cause.** The node failed the dead program's writes at once. The ends in a write whose outcome is unknown are given up, as they must be when a node is cut off.

**Fix.** Such a writer lingers, and sends nothing more, until the receipt has handed its ends on. It is lost then, or after 2 s without one.

**Cost.** Its reader hears of the death that much later.

**Test.** `deliveries::a_socket_works_though_the_process_that_passes_it_is_killed_before_the_receipt`.

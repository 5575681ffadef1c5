# A close did not end a wait among many calls

Status: fixed

**Found by** an independent test of the core on real nodes.

**How it showed.** A server had twelve threads, each in a wait on its own connection. Another thread closed one connection, and that wait went on for ever. With eight or fewer it ended at once.

**Cause.** A process with more than eight calls finds its waits by an index, which is built from its descriptors when it is first needed. A close or a shutdown removed the descriptor first, so its waits were not in that index.

**Fix.** Both build the index before they remove anything.

**Test.** `many_calls::a_close_a_shutdown_or_a_forfeit_ends_the_wait_on_its_descriptor`.

**Cost.** None.

# A reader that was being duplicated waited for a verdict on its own node

Status: fixed

**How it showed.** In one of the simulator's long runs a process duplicated its reading end just as its node was cut off from the others and from the arbiter. The saved bytes lay on that node, and
no reader had left it. Its read waited for all 648 s of the cut, and then got `Lost`, since the standby had died and the arbiter had forgotten the question.

**Cause.** A duplicate attaches only once a standby has its seat. Until then the holder did not count it as being at home, so it left the ledger unpinned, and could not drop the standby without a verdict.

**Fix.** A duplicate that is made on the holder's node, and is not being passed in a message, is at home from the start. It cannot leave before it has attached, and then needs a permit like any other reader.

**Test.** `surviving_copy::a_reader_that_is_being_duplicated_needs_no_verdict`.

**Cost.** None.

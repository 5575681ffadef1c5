# A sharer lost its saved bytes with the node that it had just left

Status: fixed

**How it showed.** Found by the simulator's sweep, in seed 3071602898 at `21df2413`, and then by scripts with saved bytes. A sharer's node died in its move, once the target had all of it.
The target could not run it or say so for some seconds: it was starved, paused or cut off, or the arbiter was down. The sharer then ran, and got `Lost` in place of its saved bytes.
A reading end in a message to a paused node was lost in the same way.

**Cause.** Every copy of the queue still named the dead node for that reader. So none had a reader left to wait for, and the bytes were dropped.

**Fix.** The ledger notes a reader's *destination* when its move begins or it is passed, and a move from the holder's node is sealed only once the standbys know that. A copy is kept while
the reader may be there, and that node is asked before the reader is dismissed. A refused move takes the note back.

Three smaller gaps on the same path are closed with it. A reader that leaves the holder's node takes the standby's address along. A target that is told of a lost holder leaves the reader its claim
to the saved bytes. And a standby that has lost its holder no longer sends an opening there, which cures seed 90038573.

**Tests.** `found::destinations::`.

**Cost.** The protocol has changed. A move of a sharer sends one more frame, and the holder one more to each standby. A move from the holder's node waits for them to answer.
If the source and the target of a move both die and stay off, a copy of the unread bytes is kept until one of them restarts.

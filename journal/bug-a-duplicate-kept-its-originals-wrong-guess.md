# A refused duplicate was reported as a lost writer

Status: fixed

**Found by** an independent check of clients' records against the promises.

**How it showed.** A pipe's holder was cut off while the arbiter was down, and its only writer's `dup` was refused. After the healing that writer closed in good order, and about one time in three the reader was told of a lost writer.

**Cause.** The writer had turned to the standby, and named the address at which that would have taken over. The duplicate began with the same guess. When the old holder later gave it its seat, it kept the guess, as that has the higher rank.
If the standby had been demoted by then, it answered "gone", and the duplicate ended as lost before it could close. A duplicate that was wanted could be lost in the same way.

The first guess was that a repeated loss of the holder's node ended the duplicate. A trace showed otherwise. With fixed latencies 40 instants of healing all passed, and with random ones the second failed.

**Fix.** A duplicate names the node that gave it its seat, whatever the rank.

**Tests.** `refused_duplicates::`, also for an end in a refused message. On real nodes seven tries of seven ended cleanly.

**Cost.** None.

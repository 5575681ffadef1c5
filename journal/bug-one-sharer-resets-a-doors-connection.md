# One sharer's death reset a door's connection

Status: fixed

**How it showed.** Killing an idle child that held a duplicate of a TCP connection cost its parent the connection.

**Cause.** The door waited for any loss on the socket, and the loss of one writer of several is one.

**Fix.** The door waits only for the loss of the last reader. A lost writer shows when the door reads the end of the stream, which then becomes a reset.

**Test.** `the_death_of_one_sharer_leaves_the_connection_to_the_others`, in `crates/node/tests/daemons/doors.rs`.

**Cost.** None.

# A cancelled accept took a connection

Status: fixed

**How it showed.** In one of the simulator's seeds a connect succeeded, and nobody was given the connection. Its accept had ended as cancelled.

**Cause.** An accept's claim at a suspected node was taken back in the very tick in which its process was thawed. The thaw made a new claim, and a parked close then cancelled the accept.
Word of the first claim's end completed the call, though the second was open.

**Fix.** A cancelled accept ends only when no claim is open for it.

**Test.** `listening::an_accept_that_is_cancelled_in_a_thaw_swallows_no_connection`.

**Cost.** None.

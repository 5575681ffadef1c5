# A move put off the refusal of a connection

Status: fixed

**How it showed.** In the audit's `partition` round a `connect` failed after 5.58 s. Its caller was cut off from the listener and the arbiter, and had been moved 4.1 s into the wait.

**Cause.** A move takes a waiting connection out of its backlog, and it starts over on the target. Only one that had never heard of a live sharer was left to be refused first.
This one had heard of a sharer, which had since fallen silent.

**Fix.** A connection keeps its age in a move, so an old one does not ask the arbiter again, nor give each dead desk a new deadline. And it is in doubt unless some desk that seems alive names, in its latest word,
a sharer's node that seems alive. The move then waits until it is refused or a sharer answers. A first fix went by every node that a desk had ever named, and missed a sharer that had moved before it died.

**Test.** `naming::a_move_does_not_put_off_the_refusal_of_a_connection_whose_listener_is_silent`, in which the error took 5.4 s and now takes 4.4 s. The tests `naming::no_move_puts_off_…` move the caller again and again, from every moment on.

**Cost.** Such a move waits for up to about 4 s.

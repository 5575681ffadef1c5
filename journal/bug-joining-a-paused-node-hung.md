# Joining a paused node hung in silence

Status: fixed. Tests: `endings::joining_a_paused_node_fails_in_time`, which was expected to fail, and `python::it_does_not_wait_for_ever_to_join_a_paused_node`.

**How it showed.** In an independent test, `run` and the libraries waited without a word for as long as their node was paused.

**Cause.** The kernel takes the connection, and nothing bounded the wait for the node's welcome.

**Fix.** A program that has dialled its node gets `TimedOut` after 4.5 s, and `run` then tries the machine's next node. Nothing has happened by then, so it may try again.
A program that the node has started still waits with it, since it already has streams.

**Cost.** A node that is too busy to answer in that time, or whose lookup of the user takes longer, now refuses where it delayed.

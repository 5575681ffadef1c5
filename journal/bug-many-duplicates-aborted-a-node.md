# Many duplicates at once aborted a node

Status: fixed

**Found by** an independent test of the limits on real nodes.

**How it showed.** 7,000 threads of one ordinary program each duplicated its end of a FIFO. The node's loop stood still for over 10 s, and its watchdog aborted it.

**Cause.** The index of waits listed a duplicate or an opening under every reference, so each answer had the node look at all of them. Each look at a duplicate then walked all of the process's references, to see whether its stream waited for a verdict. That is cubic.

**Fix.** Duplicates and openings are listed under their own references, and the references that wait for a verdict have an index too. The 7,000 duplicates take 3.1 s in a debug build, and another user's writes meanwhile wait under 0.1 s.

One turn of the loop also gave the core every frame of a read, whatever they cost. It now leaves the rest for the next turn after 100 ms, and reads no more meanwhile (`link/turn.rs`). That bound has only its unit test: no script reaches it any more.

**Test.** `many_calls::duplicates_and_openings_that_are_made_at_once_cost_work_in_proportion` counts the looks. Twenty duplicates took 210 before.

**Cost.** None.

# A move waited for as long as a stream of its process waited for a verdict

Status: fixed

**How it showed.** Two of the audit's ten rounds of `partition` had a `slow-move`. An end of a shared stream was asked to move between two nodes on one side of the cut, away from most of the arbiter.
The move gave no outcome until the cut healed, and no other move of that process could go on. The process itself was not frozen: it ran on the target.

**Cause.** A target reports once every end has been answered by its inbox. A stream that waits for a verdict answers nobody.

**Fix.** At first the audit was taught to allow the wait. That is undone. A move is now refused whole, with `NoVerdict`, if a stream of its process has said that it waits, or says so before the seal.

A move that begins between the fault and that word cannot be refused, since its process may have run on the target by then. It completes as soon as the word comes, which is within 5 s of the fault.
The copy that waits has then heard from the end on its new node, so the source is not needed to find it. The source keeps its forward all the same, as it does for an end that has ended.

**Test.** In `no_verdict.rs`: `a_move_that_meets_a_wait_for_a_verdict_ends_within_five_seconds`, which also kills the source, `a_move_is_refused_whole_while_a_stream_of_its_process_waits_for_a_verdict`
and `a_move_is_called_off_when_a_stream_of_its_process_begins_to_wait_for_a_verdict`. On real nodes a move that had taken as long as the cut took 3.5 s.

**Cost.** A new reason for a refusal, and so a change of the protocol. Such a process cannot be moved, or drained from its node, until the verdict.

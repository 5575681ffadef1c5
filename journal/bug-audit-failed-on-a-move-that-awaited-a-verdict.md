# The audit failed now and then on a move that awaited a verdict

Status: fixed

**How it showed.** Two of ten rounds of `partition`, which `scripts/test` plays, had a `slow-move`. A reader of a shared stream was asked to move between two nodes that were on
one side of the cut, away from most of the arbiter. The move took 6.0 or 6.7 s, and ended when the cut healed. A writer's move does the same.

**Cause.** The stream was waiting for a verdict, as limit C says, and its ends cannot be handed over meanwhile. The guarantees let a partition delay a move until 5 s after the healing.
The audit knew that wait for reads and writes, but for a move it knew only a partition between the move's own two nodes.

**Fix.** The rule was wrong, and was changed. A move gets the same allowance as a call (`Harm.verdict_due`), for the streams that its process holds, and no other.

**Test.** Both records pass, as does one of `without-arbiter` with the same finding. The planted slow move is still caught.

**Cost.** None in the product, which is as it was: such a process stays frozen until the verdict, so its other streams wait too. A prompt refusal would be kinder, and was not tried.

# A process was lost to its target's crash beside a starved arbiter

Status: open

**How it showed.** A campaign of kills on badly oversubscribed cores lost processes in moves, as it does at `b43c8858`. In the one history that we read, a move's target was killed after the seal and before it had the process. The source asked for a verdict, and gave the process up 0.4 s later,
once the target had restarted. The checker reported promise 19.

**Cause,** by reading only. A source does that when the arbiter refuses its question and the target is dead, which is limit B. So the arbiter had probably begun a new generation, as it does if one member
restarts while another is too starved to answer. A member had restarted 0.2 s before. The history does not record generations, so this is not confirmed.

**Test.** None.

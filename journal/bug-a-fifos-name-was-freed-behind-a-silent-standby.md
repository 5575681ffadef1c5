# A FIFO's name was freed behind a silent standby

Status: open

**Found by** the simulator, in seed 3015001315.

**How it showed.** Two FIFOs had one name, though no keeper had lost its lease. The older had no living end, and would have been displaced at the arbiter's next answer.

**Cause.** A holder lets the name go as soon as the stream ends there, and relies on its standby to keep it until that has agreed. But the arbiter had been down since that standby was made, so it was no keeper yet.
It was cut off from the holder, missed the ending, and took over after the name had been given again.

**What would cure it.** The holder must keep the name until every standby has agreed to the ending, or has lost an election.

- To hand the name to a silent standby, as to a successor, was drafted and not run. It keeps the name until that node is lost, so under a longer `give-up` the name of an ended FIFO would be locked for all of that time.
- To keep it in the holder until the ending is agreed needs a holder with no seats to stay for a verdict, where it now goes at once. That was not built.

**Test.** `naming::a_fifo_keeps_its_name_while_a_silent_standby_may_undo_its_ending` is expected to fail.

# A process that is exiting holds up a drain

Status: open

**How it shows.** A process exits with writes that its stalled reader has no room for. The drain of its node names it, and waits for that reader.

**Cause.** Its exit waits until those writes are saved, and a process that is exiting is refused a move, since its program no longer saves any state.

**Fix.** None keeps the other promises. The core could move the writes without their program, but the program is still waiting, on this node's socket, to learn whether they are saved.
Once the node has stopped, nobody can tell it. To report success beforehand would call a write saved that the reader's node does not hold. To report a failure would make a drain break
a healthy program. To start the program again on the target, only to hear the answer, would run its exit twice. So the drain waits, as it does for any client that cannot move, and names
the process. The wait ends when the reader reads or leaves, and `driftline kill` ends it with a loss.

**Test.** `a_process_that_exits_with_a_write_that_is_not_saved_holds_up_no_drain`, in `lab/sim/tests/scenarios/draining.rs`, is expected to fail.

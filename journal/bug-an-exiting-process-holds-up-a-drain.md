# A process that was exiting held up a drain

Status: fixed

**How it showed.** A process exited with writes that its stalled reader had no room for. The drain of its node named it, and waited for that reader.

**Cause.** Its exit waits until those writes are saved, and a process that is exiting is refused a move, since its program no longer saves any state.

| option | why not |
| --- | --- |
| Move the writes without their program | It waits on this node's socket to learn whether they are saved. |
| Report success, or failure, beforehand | The first calls a write saved that the reader's node does not hold. The second lets a drain break a healthy program. |
| **Save the writes** | Chosen. Only the window and the queue's length kept them out, and neither is a bound on memory. |

**Fix.** On a draining node a closing writer has no window, and an inbox grows past its length for such a writer. At first it did so for any writer on that node, and an independent test had one stalled FIFO take the whole `shared-budget`. The budgets and quotas still hold, so a reader's node that is full makes the drain wait, as it would for a move.

**The libraries.** An independent test showed that real programs mostly did not get that far. Both libraries send a close or an exit only once their writes ahead are saved, since a refused one must be sent again first.
They now say `Closing` of such a descriptor, and the node treats its writer as a closing one.
To move the ended program instead was turned down: the code after `run` would then miss what the last step had left in memory.

At first a Rust shutdown said so too. An independent reading found that it can be cancelled, which left a writer with no window in a drain. It says nothing now
(`declaring::a_writer_whose_shutdown_was_cancelled_keeps_its_window_in_a_drain`). By reading, a program that drops its `exit` and writes on can still do that, within the budgets.

**Cost.** One small local frame for each close that has to wait. A node of an earlier release hangs up on it.

**Tests.** In `draining::`, `a_process_that_exits_with_a_write_that_is_not_saved_holds_up_no_drain` and the two after it. On real nodes, `declaring::a_program_that_ends_with_a_write_ahead_holds_up_no_drain`,
which was expected to fail, and `python::its_last_writes_ahead_hold_up_no_drain`.

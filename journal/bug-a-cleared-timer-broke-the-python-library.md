# A timer that had been cleared ran, and broke the Python library

Status: fixed

**How it showed.** With no fault, a program that read FIFOs through `fileno()`, computed for some tens of milliseconds and then closed each, lost all its streams:
every call failed with "the library has failed".

**Cause.** The library's thread moved each due timer to its list of tasks, where clearing the timer no longer reached it. After a long computation, the timer that
offers borrowed bytes to other sharers was due in the same turn as the task that cleared it. It ran all the same, and its reply later met a closed socket.

**Options.** A check for a closed socket in that one handler would have left five other timers with the same race. So a timer now runs straight from the table of timers,
and only if it is still due when its turn comes.

**Tests.** `test_a_timer_that_is_cleared_when_it_is_due_does_not_run`, `test_closing_a_fifo_after_a_long_computation_harms_no_other_stream`.

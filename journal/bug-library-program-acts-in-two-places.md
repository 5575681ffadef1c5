# A library program ran its error handlers while its copy might be running

Status: fixed

**How it showed.** The source's node died in a move, after the state had left. The original then unwound through its own `finally` blocks and destructors.
So did a copy whose restore had failed, or whose step had made other calls, while the original went on.

**Cause.** It printed why it was stopping to stderr, which can be a pipe to the dead node. That raised, or panicked. The copy's refusal was returned
to the program as an error.

**Fix.** A failure to print is ignored, and in Python the process is ended from the library's own thread. A copy exits as soon as it has refused.

**Tests.** `an_original_that_cannot_say_why_it_stops_runs_no_handler` and `a_failed_save_or_restore_leaves_it_on_its_source`, in `moves` and in `python`.

**Cost.** None.

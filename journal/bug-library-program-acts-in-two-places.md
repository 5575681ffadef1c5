# A library program ran its error handlers while its copy might be running

Status: fixed

**How it showed.** The source's node died in a move, after the state had left. The original then unwound through its own `finally` blocks and destructors.

**Cause.** It printed why it was stopping to stderr, which can be a pipe to the dead node. That raised, or panicked.

**Fix.** A failure to print is ignored, and in Python the process is ended from the library's own thread.

**Tests.** `an_original_that_cannot_say_why_it_stops_runs_no_handler`, in `moves` and in `python`.

**Cost.** None.

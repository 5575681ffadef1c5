# A pipe that a line had closed did not end

Status: fixed, but for stderr

**Found by** an independent test of `run` and make.

**How it showed.** A program closed its stdout to say that it was ready, and waited for its reader to act. Another closed its stdin, and waited for its writer's `SIGPIPE`. Both hung.

**Cause.** Both of `run`'s processes kept the caller's descriptors until the line had ended.

**Fix.** The first lets go of them at once. A stage reports a descriptor that its program has closed, and the second process then closes the caller's. A line of several stages keeps them, as its shell would.

That report comes about a second after the closing, and only if the program still lives. Most tools close stdout just before they exit. To pass that on at once would let the reader look for a temporary file that has yet to be handed over.

**Open.** `run` keeps stderr, or it could not say that a stage was lost after `exec 2>log`. So under `2>&1` that pipe does not end either. Expected to fail: `closings::so_does_standard_error`.

**Test.** `closings::a_pipe_that_a_living_line_has_closed_ends`, which fails without the fix.

**Cost.** None was seen.

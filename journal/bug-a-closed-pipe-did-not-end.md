# A pipe that a line had closed did not end

Status: fixed

**Found by** an independent test of `run` and make.

**How it showed.** A program closed its stdout to say that it was ready, and waited for its reader to act. Another closed its stdin, and waited for its writer's `SIGPIPE`. Both hung.

**Cause.** Both of `run`'s processes kept the caller's descriptors until the line had ended.

**Fix.** The first lets go of them at once. A stage reports a descriptor that its program has closed, and the second process then closes the caller's. A line of several stages keeps them, as its shell would.

That report comes about a second after the closing, and only if the program still lives. Most tools close stdout just before they exit. To pass that on at once would let the reader look for a temporary file that has yet to be handed over.

At first `run` kept stderr, or it could not have said that a stage was lost after `exec 2>log`. It now keeps only a path to that pipe, which counts as no writer, and opens that for each complaint.
Tests: `closings::so_does_standard_error` and `a_loss_is_still_told_on_a_standard_error_that_the_line_has_closed`.

**Test.** `closings::a_pipe_that_a_living_line_has_closed_ends`, which fails without the fix.

**Cost.** A reader that has left at the end of stderr misses a later complaint, and has only the status. So does one whose pipe is another user's.
An independent test found that under `exec >log 2>&1`. No pipe can both end and carry a later word, and the hang was worse.
An error then goes to the caller's own stderr too, where a shell would say that its child was killed, or else to the terminal: `closings::it_does_on_its_own_standard_error`.
At first that could be a data file of a caller that had closed its stderr: `but_not_in_a_file_of_its_own_that_has_that_number`.
To keep the pipe until stdout has closed too would hang a caller that reads one after the other. So what the caller has captured still lacks the reason.
Expected to fail: `closings::a_caller_that_has_read_a_closed_standard_error_to_its_end_hears_of_a_loss`.

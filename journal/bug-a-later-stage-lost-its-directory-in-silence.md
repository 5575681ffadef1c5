# A later stage lost its directory in silence

Status: partly fixed. Tests, in `commands::run::shell`: `a_stage_whose_directory_has_gone_since_the_start_says_so`, and `stages_share_a_directory_whose_link_is_switched_as_they_start`, which is expected to fail.

**Found by** an independent test of the clients. In `cd d && a | b`, `a` renamed `d` as it began. Six lines of ten gave status 1, no output and no reason.

**Cause.** Each stage repeats the `cd` when it starts, and all but the first hid its error.

**Fix.** If the directory is there when the line begins, a later stage that misses it says so, and the status is 125.

**What remains.** If `d` is a link that is switched, or a directory that is replaced, in the moment between two stages' starts, they work in two directories, and nothing says so.
Stages on other machines can share only a path. To leave every such line in one stage would be exact, but would end the spreading of a common form of line. Braces round the pipeline do that.

**Cost.** None.

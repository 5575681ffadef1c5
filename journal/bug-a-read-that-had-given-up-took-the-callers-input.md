# A read that had given up took the caller's input

Status: partly fixed

**Found by** an independent test of `run` and make.

**How it showed.** A recipe ran `timeout 0.5 cat`, and then other work. A line that came to its stdin meanwhile was dropped, with status 0, and the caller's next command missed it. Inherited pipes and `read -t` did the same.

**Cause.** A stage asked `run` for bytes at each read or `poll`, and never took that back.

**Fix.** The stage says whenever what it waits for changes. Each such report counts the answers that it has got, so one that crosses an answer is void, and nothing is taken twice.
FUSE does not say when a `poll` has given up. So a `poll` asks only whether there is something to read. It is woken for that, and bytes are taken only if it then looks again.

**What is left.** Bytes that come just as a read gives up are on their way to the stage, and are dropped if it never reads again. So are those that a `poll` has reported, and that nobody reads.
To hold the interrupted read until `run` has answered would close the first. But then not even `SIGKILL` would end that read while `run` is stopped.
A `poll` fetches as many as the last read has asked for.
Expected to fail: `demand::a_poll_that_finds_bytes_takes_none` and `nor_does_it_take_more_than_the_next_read`.

**Test.** `demand::a_read_or_a_poll_that_has_timed_out_takes_no_later_bytes`, which fails without the fix, and `one_that_is_made_again_and_again_gets_each_byte_and_no_more`.

**Cost.** A second round trip for each `poll` of such an input that has to wait.

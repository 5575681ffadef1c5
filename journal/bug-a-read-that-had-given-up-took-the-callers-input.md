# A read that had given up took the caller's input

Status: fixed

**Found by** an independent test of `run` and make.

**How it showed.** A recipe ran `timeout 0.5 cat`, and then other work. A line that came to its stdin meanwhile was dropped, with status 0, and the caller's next command missed it. Inherited pipes and `read -t` did the same.

**Cause.** A stage asked `run` for bytes at each read or `poll`, and never took that back.

**Fix.** The stage says whenever what it waits for changes. Each such report counts the answers that it has got, so one that crosses an answer is void, and nothing is taken twice.

That first fix still fetched bytes for a `poll`, so that a non-blocking read would find them, and lost them if none came. It also lost bytes that were on their way when a read gave up.
Now a `poll` only asks whether the pipe has anything, and its FUSE request is held until `run` has answered. So is a read that must not wait, or that has a signal: it gets the bytes, or word that there are none.
That also makes `read -t 0` and a first non-blocking read true, which used to find nothing.

To remember that the pipe was readable would spare a round trip, but another reader may have emptied it since. To forget that after one `poll` would fail a program that polls twice before it reads.

A move still lets a read go with its answer on the way, and the thread makes it again. If it is killed first, `run` finds that the stage has read less than was taken, says so, and gives 125.

**Test.** `demand::a_read_or_a_poll_that_has_timed_out_takes_no_later_bytes`, `a_poll_that_finds_bytes_takes_none`, `nor_does_it_take_more_than_the_next_read`,
`a_call_that_does_not_wait_finds_what_the_pipe_has`, `bytes_that_come_as_a_read_gives_up_go_to_that_or_stay` and `one_that_is_made_again_and_again_gets_each_byte_and_no_more`.

**Cost.** A round trip for each `poll` of such an input. While `run` is stopped, a process in a read or a `poll` of one heeds no signal, not even `SIGKILL`, as is so for its writes.

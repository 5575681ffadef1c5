# A move dropped what a thread had set for itself

Status: fixed

**How it showed.** A program set each of some forty things that the kernel keeps for a process, moved, and looked again. What `taskset`, `ionice`, `numactl` and `setarch` set was gone, and so were the slack of
its timers, `mlockall` for later memory, its choice about memory errors, its ban on writable code (`PR_SET_MDWE`), its seals on memory and the keys in its own keyrings.

**Cause.** CRIU carries none of these, and says nothing.

**Fix.** Each thread is asked for its settings, and makes them again on the target (`warden/settings.rs`). A target that cannot give one, such as a processor that it lacks, refuses the move. Keys and seals refuse it too.

A niceness below zero that an administrator had given a user's program was 0 after a move. It is now one of those settings, so the target refuses the move. To let its warden raise the priority would give
that to every node's key. A standard stream that is a kernel pipe had its usual size again. The size now moves with its contents, within the target's `fs.pipe-max-size`.

A process's peak memory, its counts of faults, blocks and switches, and the inode numbers of its pipes and pairs of sockets started afresh. The preloaded library now shows them as they were, as it does
[the processor time](bug-move-changed-kernel-state.md).

**Limits,** which the guide states. Whatever asks the kernel itself sees those records start afresh, and a new start time. Nobody can set them, and every process has them, so refusing is no cure.

An edge-triggered `epoll` reports once more each descriptor that is still ready, since CRIU adds every entry anew. A fix was tried and undone: both wardens took all the events, and had the program arm again those
that it had yet to get. A tester showed on real nodes that this lost the event of a `signalfd`, whose readiness depends on who asks, and so hung the program. It also made a move with 8,000 entries up to six times
as slow. A repeated event does a correct program no harm.

**Test.** In `state::`: `what_each_thread_has_asked_of_the_kernel_for_itself_is_kept`, `keys_and_seals_keep_a_program_where_it_is`, `a_priority_that_an_administrator_has_raised_is_kept`,
`a_standard_stream_keeps_the_size_that_it_was_given`, `the_kernels_other_records_of_a_process_are_kept_too`, `faults_switches_and_peaks_of_children_go_on_too_and_are_counted_once`,
`nor_does_it_lose_one_to_a_move_that_is_refused` and `nor_that_of_a_signalfd_in_an_epoll_that_a_child_has_inherited`.
For the limits: `the_start_time_that_the_kernel_itself_reports_is_that_of_the_last_move` and `an_edge_triggered_epoll_may_repeat_an_event_once_and_loses_none`.

**Cost.** Those refusals, and about a dozen more calls by each thread in a move. The stage's state has new fields. The inode numbers that `fstat` shows for pipes that have moved are not those in `/proc`. After a move, `mlockall` locks new pages at their first use, and not before.

# Two stages could have one `$$`

Status: fixed for the first process of a line. Open for its children, and for jobs.

**Who found it.** An independent test of `run` and make, by reading. Two recipes that write `tmp.$$` would share that file: one pair in 30,000 where `pid_max` is 32,768.

**Cause.** Each stage has a pid namespace, so that it keeps its pids in a move. Its first pid was drawn at random.

**Fix.** It now follows from the id of a thread of the caller's, which lives as long as the stage does. The caller's kernel keeps those apart, and a permutation turns them into pids.
To use the ids themselves was rejected: those of a build are neighbours, so the children of its recipes would meet far more often. The permutation steps by the golden ratio, which spreads neighbours evenly.

**Tests.** `callers::the_pid_of_a_line_follows_from_its_callers`, and `cell::tests::no_two_pids_of_a_caller_give_the_same_first_pid_and_neighbours_give_distant_ones`.

**Cost.** An idle thread in `run` for each stage but the first.

**One too high.** The first of those tests once found a `$$` that was one higher. A node that starts its first program removes all empty cgroups of the machine's nodes, and a `clone3` into a removed one
fails after it has taken a pid, as a small program showed. The plain `fork` that follows then got the next. That this was the cause of the failure was inferred, and no test stages it. The pid is now chosen before each try.

## Open

A later process of one stage can still have the pid of a process of another. Each namespace counts on by itself, and nothing bounds how many processes a stage starts, so no division of the numbers keeps them apart.
A range for each stage would not hold either: the kernel begins again at 300, whatever a namespace's `pid_max`.
To choose each pid, the node would have to hear every `fork`, which a signal could then fail with `EINTR`. A job has no caller that lives on, so its first pid is still random.
Shells on several machines that share a directory have the same problem, and `mktemp` has none.

Expected to fail: `callers::no_later_process_gets_the_pid_of_another_line`.

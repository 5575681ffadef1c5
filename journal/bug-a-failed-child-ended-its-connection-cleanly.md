# A server's failed child ended its connection cleanly

Status: partly fixed. Tests: `sockets::servers::so_is_its_failure_also_on_a_node_that_is_not_root` and `sockets::connections::so_is_its_death_of_a_broken_pipe`. Both failed before the fix.

**How it showed.** A review of the journal against the promises found it. Under `serve --port`, the client of a child that exited with a failure or died of `SIGTERM` read half an answer and a clean end.
On a node that is not root, so did that of a child which crashed in its first second. An independent test of the sockets added a first process that `SIGPIPE` kills.

**Cause.** The kernel closes the sockets of each alike. The warden learned of an end only afterwards, when nothing tells whose a closed socket was, and so counted only the signals of a crash.

**Fix.**

- In a server, the preloaded library tells the warden of an exit with a failure, by a call that the filter reports. The process then still has its sockets, so exactly those that no other process has, and that it has not shut down, end in a reset.
- On a node that is not root, the filter reports `set_robust_list`, with which the GNU C library begins each child. So the warden follows the child before it can crash.
- `SIGPIPE` counts like any other signal for the first process.

To count every failure in the kernel's accounts would have been less code. But each failed `grep` would then reset whichever healthy connections had just been closed.

**What failed.** A second independent test broke two parts of the first fix.

- The filter reported `exit_group` itself. A handler could interrupt that, and glibc then ended only the thread: with a timer of 1 ms, about one threaded child in 50 lived on, and 57 of 600 others ended cleanly.
  `no_signal_keeps_a_failing_child_from_exiting_or_its_connection_from_being_reset` now holds that.
- Any signal counted as a crash of a process that had begun no other program since its fork. But `multiprocessing.Pool` ends its workers so each time, and 7 of 21 whole answers to slow clients were reset. That part is undone, which `a_helper_that_fails_or_is_terminated_resets_no_answer_that_is_still_on_its_way` holds.
  To note which connections had been closed earlier would spare those, but not the answer of the handler that used the pool.

**A parent that was slow to close.** On busy cores `each_crash_of_a_child_that_is_forked_for_one_connection_is_a_reset` failed once. A child can die while its parent still has its copy of the connection, which then counts as kept.
The warden now lets the running threads of such processes go on until they sleep or have computed for 10 ms. `so_it_is_if_the_child_is_faster_than_its_parent` stages that order. A parent that sleeps before it closes its copy still ends the connection cleanly.
At first a thread in an uninterruptible sleep counted as running. A third independent test found that each failed `exec` after `vfork` then stalled the server for 2 s, since that parent sleeps so until its child exits: `a_failed_exec_holds_no_server_up`.
It also found that a background task which has only inherited a connection, and fails as its last holder, resets a whole answer. Nothing tells that from a handler's failure.

**What remains.** These end cleanly, as under a shell: the connection of a child that a signal such as `SIGTERM` ends; that of a failing child which the library does not reach, or that returns from `main` under musl;
and on a node that is not root and before Linux 6.15, that of a crashed child which is reaped before the warden looks. `sockets::servers::so_is_the_termination_of_such_a_child` shows the first, and is expected to fail.

The test that held a failed child's end to be the kernel's is replaced by the first one above, which also runs helpers that fail or are killed beside a whole answer.

**Cost.** In a server the start of each program and each failing exit wait for the warden, and so does each new thread or process on a node that is not root. That was not measured.

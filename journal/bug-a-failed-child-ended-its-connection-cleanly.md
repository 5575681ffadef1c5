# A server's failed child ended its connection cleanly

Status: fixed on nodes that are root, and partly on others. Tests: `sockets::servers::so_is_its_failure_also_on_a_node_that_is_not_root` and `sockets::connections::so_is_its_death_of_a_broken_pipe`. Both failed before the fix.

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

**The exact answer, for root.** All of that guessed, because the warden heard of a death only afterwards. But the kernel has a dying process write its own record to the accounts, before it closes its files.
The accounts are now a FUSE file, so that write waits while the process outside the stage lists the sockets that only the dying one has. That holds for any signal, any status and any program, static ones too.
And a crash no longer resets a whole answer that another process had closed. A server at a declared path gets the same for signals.
Tests: `so_is_the_termination_of_such_a_child`, `so_is_that_of_a_child_whose_first_thread_has_ended`, `nor_does_the_crash_of_another_connections_child`, `each_of_many_children_at_once_ends_only_its_own_connection`
and `sockets::unix::the_termination_of_a_servers_child_resets_its_connection_and_no_other`. Each failed before.

At first each listing took 11 ms a family, on a machine whose table of connections has 524,288 places. Since Linux 6.1 a stage's network has a small table of its own, at the price of one more network that is made and dropped.

The warden cannot serve that file: it waits for tools of its own, whose exits write to it too. Other ways were weighed and not built. `ptrace` of every process would work without root, but keeps debuggers and
sanitizers out, and makes ignored signals interrupt calls. `fanotify` names who closes a socket, but needs each accepted socket marked, and root. A handler from the preloaded library misses static programs.

**What is no bug.** A child that dies while its parent keeps the connection ends nothing. The parent is told by `wait`, and its own close is clean, as under the plain kernel: `helpers` in `server.py` needs just that for a whole answer.

**What remains.** Without root there are no accounts, so there the first fix and its gaps stand: `nor_does_that_crash_on_a_node_that_is_not_root` is expected to fail, and `on_a_node_that_is_not_root_its_termination_ends_the_connection_as_the_kernel_does` compares the clean end with the kernel's.

A background task that fails or is terminated as the last holder still resets a whole answer: `nor_does_the_failure_of_a_task_that_has_only_inherited_the_connection`. No rule can spare it.
A server that sends a header, forks a child for the body and closes makes the same calls as one that sends a whole answer, forks a task and closes. If the child then fails without a write, the first needs the reset.

Both needless resets were looked at again, and nothing was built. To spare the first, the node could note which slow answers are closed whenever it has work. That narrows the gap before a crash and does not close it.
To spare the second, it would have to know which process wrote last. The kernel does not record that, so the preloaded library would have to mark a socket in every way of writing to it, and would still miss static programs.

The test that held a failed child's end to be the kernel's is replaced by the first one above, which also runs helpers that fail or are killed beside a whole answer.

**Cost.** In a server the start of each program and each failing exit wait for the warden, and so does each new thread or process on a node that is not root.
On one that is, each exit in a server or in a stage with carried connections waits for one FUSE request, and a failing one for a listing of sockets. That was not measured.

**Later.** The gap before a crash has been [narrowed to half a second](bug-a-later-failure-reset-a-closed-answer.md).

# A server's failed child ended its connection cleanly

Status: fixed, but for the two cases below. Tests: `sockets::servers::so_is_its_failure_or_any_other_signal_also_on_a_node_that_is_not_root` and `sockets::connections::so_is_its_death_of_a_broken_pipe`. Both failed before the fix.

**How it showed.** A review of the journal against the promises found it. Under `serve --port`, the client of a child that exited with a failure or died of `SIGTERM` read half an answer and a clean end.
On a node that is not root, so did that of a child which crashed in its first second. An independent test of the sockets added a first process that `SIGPIPE` kills.

**Cause.** The kernel closes the sockets of each alike. The warden learned of an end only afterwards, when nothing tells whose a closed socket was, and so counted only the signals of a crash.

**Fix.**

- A server's filter reports `exit_group` with a failure. The process then still has its sockets, so exactly those that no other process has, and that it has not shut down, end in a reset.
  The filter leaves out the warden's own child that could not start, and a twin's calls, since the warden waits for both.
- Any signal counts as a crash of a process that has begun no other program since its fork.
- On a node that is not root, the filter reports `set_robust_list`, with which the GNU C library begins each child. So the warden follows the child before it can crash.
- `SIGPIPE` counts like any other signal for the first process.

To count every failure in the kernel's accounts would have been less code. But each failed `grep` would then reset whichever healthy connections had just been closed.

**What remains.** These end cleanly, as under a shell: the connection of another program that the server has started, if a signal such as `SIGTERM` ends that; and on a node that is not root, that of a child which is reaped before the warden looks,
unless it crashed and Linux is 6.15 or later. `sockets::servers::so_is_the_termination_of_another_program_that_serves_the_connection` shows the first, and is expected to fail.

The test that held a failed child's end to be the kernel's is replaced by the first one above, which also runs helpers that fail or are killed beside a whole answer.

**Cost.** A failing exit in a server waits for the warden, and so does each new thread or process on a node that is not root. That was not measured.

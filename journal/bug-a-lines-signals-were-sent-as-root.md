# A line's signals were sent as root

Status: fixed

**Found by** an independent test of the walls between users. In a pipeline, `kill -USR1 0` reached a process that had become another user, 3 of 3.

**Cause.** The warden sends a pipeline's signals, and is root.

**Fix.** It takes the user's real and effective ids for the call. The effective id alone is not enough, since the kernel also lets the real id signal root's processes. A child process would have done too, but the user could stop that while the warden waits for it.

**The first form went too far.** It sent `SIGINT` so too, and an independent test showed that `gen | sudo sh -c 'sort >tmp && mv tmp final'` then published half a result at Ctrl-C, where bash kills it.
A terminal signals its whole group whatever the ids, and any user can make a terminal. So `SIGINT`, `SIGQUIT` and `SIGHUP` from `run` are still sent as root, as are a drain's `SIGTERM` and the `SIGKILL` that ends a stage.

**Test.** `kill_on_loss::a_signal_for_a_whole_line_passes_over_a_process_that_has_become_another_user`.

**Cost.** Ctrl-Z does not stop such a process.

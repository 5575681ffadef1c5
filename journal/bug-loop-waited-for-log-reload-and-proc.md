# An unread log, a slow reload or a slow `/proc` aborted a node

Status: fixed

**How it showed.** With its stderr a pipe that nobody read, a node stood still, lost its streams and aborted. So it did on SIGHUP with a user database that took 10 s. By reading, `ps` could do the same on kernels that hold `/proc/PID/stat` up while a process is in `exec`.

**Cause.** The loop did all three itself.

**Fix.** Each has a thread. A reload is applied when it has been read. For the log and for `/proc`, which nearly always answer at once, the loop waits within a `Patience`: half a second at most, and a tenth of its time in the long run. A healthy log is therefore complete up to a crash. Past that, lines wait in a queue of 1 MiB and are then dropped and counted, and `ps` shows no CPU or memory.

**Test.** `a_log_that_is_not_read_holds_up_nothing`, `a_reload_that_waits_for_a_file_holds_up_nothing` and `a_process_that_the_kernel_is_slow_to_describe_holds_up_nothing`.

**Cost.** Two switches of thread for each line of the log, and for each program in a listing. A log that is not read loses lines.

# The offset of a file on stdin was shared only at the end

Status: fixed

**How it showed.** In `{ driftline run 'exec 3<&0; (sleep 0.3; head -n 5 <&3) &' | cat; head -n 1; } <rows` the last command prints the first row again, where after bash it prints the sixth.
And two commands `driftline run 'wc -l'` that have one open file at the same time both count all its rows, where under bash the two counts add up to that.

**Cause.** The stage has an opening of its own. The caller's offset was copied to it at the start, and back when its first process exited.

**Options.**

- *Take each read's offset from the caller.* The kernel keeps a FUSE file's offset itself, and does not tell the server of an `lseek`, so even a round trip for each read would not be exact. Not built.
- *Have `run` wait for whatever holds the file.* A line whose background process waits for the caller's next command would never end. Not built.
- *Follow the stage's offset, and detect a conflict.* Chosen.

**Fix.** The warden reports the offset twice a second, until no process holds the file. `run` moves the caller's by the same step, in one relative `lseek`, whose result shows whether anybody else has moved it.
If so the line fails. Once `run` has returned, it lets an output end only after it has asked for the offset, so `run ... | cat; head` is exact.

**An output that is a file.** `run cat <f >>f` read its own output, since `cat` saw a pipe. To show it the file instead would make programs seek in their output. So a line fails if it writes to such an output and
also uses the file by name, which fanotify reports, or the preloaded library where the node is not root.

That rule at first counted every use, and failed nine everyday lines that had given bash's result, such as `git add -A` or `grep -r` beside the log of the script that ran them.
Before the first stage's first write nothing can be on its way to the file. So that write now waits for the warden, which forgets the earlier uses unless the file is still open.
A line that prints and then reads its own log still fails, as does `wc -l f >>f`.

**What a stage leaves running.** A conflict with that would come after `run`'s status, and was at first reported on stderr alone. But `run` knows before it returns that the file is still held, so the line fails then.

**Test.** In `habits::`: `a_stage_may_use_the_file_of_its_output_before_it_writes`, `what_a_stage_leaves_running_moves_the_offset_of_a_file_on_stdin`, `a_stage_that_reads_a_file_on_stdin_together_with_another_process_fails` and `so_does_one_that_opens_the_file_to_which_its_output_goes`.

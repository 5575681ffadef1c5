# A line read its terminal unasked

Status: fixed. Tests, in `callers::`: `a_line_in_the_background_goes_on_while_commands_are_typed`, `what_is_typed_ahead_is_left_to_the_shell`, `a_terminal_can_be_read_again_after_ctrl_d` and `a_directory_on_stdin_fails_no_line_that_does_not_read_it`.

**Found by** two independent tests with real programs.

**How it showed.** `driftline run … &` was stopped at the next keystroke. In the foreground it ate what was typed ahead. `run 'cat; cat'` took the first Ctrl-D for the end of both inputs, with status 0. And `run 'echo hi' <DIRECTORY` gave 125.

**Cause.** `run` read every stdin but a file ahead, into a kernel pipe, which can end only once.

**Fix.** A terminal or a directory is read only for a read of the line's, as a recipe's stdin always was. A Ctrl-D is a message that ends one read, also for a recipe.
The terminal is opened anew without blocking, or a read that `SIGTTIN` had interrupted would wait for a line that the shell has taken.

To read ahead only in the foreground would have cured the first symptom alone. That is what `--buffered-writes` does, since it has no FUSE.

**Cost.** A round trip to `run` for each read of a terminal. While a cluster speaks protocol 50, Ctrl-D stays final.

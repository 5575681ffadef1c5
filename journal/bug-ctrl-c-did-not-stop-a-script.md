# Ctrl-C of `run` did not stop its script

Status: fixed

**Found by** an independent test of `run` and make.

**How it showed.** A script had `driftline run '... | sort' >new; mv new table`. After Ctrl-C it went on, and the table had 0 of its 1,000 rows.

**Cause.** `run` exited with 130. Bash stops a script only if the command has died of `SIGINT`, and takes an exit for a sign that the interrupt was handled.

**Fix.** `run` dies of a signal that it was sent, if the line's status is that signal's. Two more cases count for `SIGINT`. One is a stage that has died of it while a later one failed otherwise,
since the end of its input can reach that one before the signal does. The other is a loss after the interrupt.
A program that catches the signal and exits with 130 looks the same as one that dies of it, so its script stops too.
Expected to fail: `callers::run_exits_if_its_line_has_handled_an_interrupt_and_exited_with_130`.

**Test.** `callers::run_dies_of_the_signal_that_has_ended_its_stages`, which fails at 9078b33a, and `but_not_of_one_that_they_have_handled`.

**Cost.** A caller that is no shell now sees the signal where it saw an exit with 128 plus its number.

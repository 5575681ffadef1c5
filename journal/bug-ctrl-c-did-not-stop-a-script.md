# Ctrl-C of `run` did not stop its script

Status: fixed

**Found by** an independent test of `run` and make.

**How it showed.** A script had `driftline run '... | sort' >new; mv new table`. After Ctrl-C it went on, and the table had 0 of its 1,000 rows.

**Cause.** `run` exited with 130. Bash stops a script only if the command has died of `SIGINT`, and takes an exit for a sign that the interrupt was handled.

**Fix.** `run` dies of a signal that it was sent, if the line's status is that signal's. Two more cases count for `SIGINT`. One is a stage that has died of it while a later one failed otherwise,
since the end of its input can reach that one before the signal does. The other is a loss after the interrupt.

At first a program that caught the signal and exited with 130 looked the same as one that died of it, so its script stopped too. A recipe's `exit 143` made make delete its target. The adopter had turned each death into such an exit.
It now dies of its child's signal, and a stage reports which of the two it was. Tests: `callers::run_exits_if_its_line_has_handled_an_interrupt_and_exited_with_130` and `a_recipes_shell_dies_only_if_the_recipe_has`.

**Test.** `callers::run_dies_of_the_signal_that_has_ended_its_stages`, which fails at 9078b33a, and `but_not_of_one_that_they_have_handled`.

**Cost.** A caller that is no shell now sees the signal where it saw an exit with 128 plus its number.

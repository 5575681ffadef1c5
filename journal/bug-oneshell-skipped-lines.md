# Under `.ONESHELL`, a later line that begins with `@` or `-` does not run

Status: partly fixed.

**Who found it.** An independent test of make's interrupts.

**How it shows.** Bash says "@echo: command not found", and goes on. If the last line succeeds, so does the recipe.

**Cause.** Make takes those characters off the later lines only if `SHELL` has the name of a shell that it knows.

**Fix.** `driftline sh` takes them off if its parent is make, with the blanks, as make does for bash. Only under `.ONESHELL` does make pass on a command of several lines, and it then treats one of `$(shell)` alike.
A recipe's bash that turns into `driftline -c "$SCRIPT"` has make for its parent too. At first `_` was to tell it apart. An independent test put `nice` in front, and `-25` became `25`.
To look for `SHELL` in the makefile came next, and another test fooled that both ways. Unless `MAKEFLAGS` names it as the shell, it now looks for the traces of another:
a `_` that is not make's, lines that an environment variable has, or a child that has ended. To ask a dry run for each recipe would run the makefile's commands again.

**Open.** If a makefile sets `SHELL` and exports a variable with several of the recipe's lines, they keep their marks. Expected to fail: `builds::so_it_does_if_an_exported_variable_has_those_lines`.

**Test.** `builds::every_line_of_a_recipe_for_one_shell_runs`, which fails without the fix.

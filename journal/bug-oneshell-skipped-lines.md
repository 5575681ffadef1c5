# Under `.ONESHELL`, a later line that begins with `@` or `-` does not run

Status: fixed, on a kernel that counts reads

**Who found it.** An independent test of make's interrupts.

**How it shows.** Bash says "@echo: command not found", and goes on. If the last line succeeds, so does the recipe.

**Cause.** Make takes those characters off the later lines only if `SHELL` has the name of a shell that it knows.

**Fix.** `driftline sh` takes them off if its parent is make, with the blanks, as make does for bash. Only under `.ONESHELL` does make pass on a command of several lines, and it then treats one of `$(shell)` alike.
A recipe's bash that turns into `driftline -c "$SCRIPT"` has make for its parent too. At first `_` was to tell it apart. An independent test put `nice` in front, and `-25` became `25`.
To look for `SHELL` in the makefile came next, and another test fooled that both ways. Unless `MAKEFLAGS` names it as the shell, it now looks for the traces of another:
a `_` that is not make's, lines that an environment variable has, or a child that has ended. To ask a dry run for each recipe would run the makefile's commands again.

A makefile can leave those traces itself, by `_ := ...` or by exporting a recipe's lines, as independent tests found. So where there are traces, `driftline` now asks the kernel.
That counts a process's reads across `exec`. If this one began with just as many as a new child of the same file, no other program has run in it, and the command is make's.
Tests: `builds::so_it_does_if_an_exported_variable_has_those_lines` and `so_it_does_if_the_makefile_sets_the_underscore`, which fail without that.
The traces alone still decide behind a wrapper script, for which make would keep the marks for bash too, and on a kernel without `/proc/self/io`.

**Cost.** Each start of `driftline` reads that file. A command of several lines with such traces starts one more process.

**Test.** `builds::every_line_of_a_recipe_for_one_shell_runs`, which fails without the fix.

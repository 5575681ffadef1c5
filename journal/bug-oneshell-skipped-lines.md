# Under `.ONESHELL`, a later line that begins with `@` or `-` does not run

Status: open.

**Who found it.** An independent test of make's interrupts.

**How it shows.** Bash says "@echo: command not found", and goes on. If the last line succeeds, so does the recipe.

**Cause.** Make takes those characters off the later lines only if `SHELL` has the name of a shell that it knows.

**Fix.** None has been tried. `driftline sh` could take them off when its parent is make, provided that a `$(shell)` command with several lines is left as it is.

**Test.** Expected to fail: `builds::every_line_of_a_recipe_for_one_shell_runs`.

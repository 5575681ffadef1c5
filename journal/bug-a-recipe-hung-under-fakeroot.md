# A recipe hung under `fakeroot`

Status: fixed

**Found by** an independent test of `run` and make.

**How it showed.** `fakeroot make SHELL=driftline` never ended, and said nothing.

**Cause.** Its library speaks to its daemon by System V IPC, and each stage has a namespace of its own for that.

**Fix.** `sh` runs such a recipe on the caller's machine, and `run` refuses the line with that reason. To drop the library would have given files the wrong owners.

**Test.** `builds::under_fakeroot_a_recipe_runs_here_and_a_line_is_refused`, which fails without the fix.

**Cost.** That part of a build is not spread.

At first `serve` lacked that check, and its workers hung. Test: `serve::it_is_refused_under_fakeroot`.

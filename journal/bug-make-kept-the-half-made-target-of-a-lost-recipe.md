# Make kept the half-made target of a recipe that was killed or lost

Status: fixed

**How it showed.** Under `make SHELL=driftline`, a recipe was killed, or lost with its node. The next `make` called its half-written target up to date, with status 0. Found by a tester of the clients, on real nodes.

**Cause.** Make deletes a target only if its child has died of a signal, and `driftline sh` always exited with a number.

**Fix.** It dies of the signal that killed the recipe, but for `SIGPIPE`, and of `SIGKILL` if the recipe or any of its bytes were lost. Its tokens have gone back by then.

**Test.** `builds::make_deletes_the_half_made_target_of_a_recipe_that_is_killed_or_lost`.

**Cost.** Make says "Killed" for a lost recipe, and not "Error 125". A status of 128 plus a signal counts as that signal, so a target is deleted too if the recipe's shell has only seen a command killed.

# Make kept the half-made target of a recipe that was killed or lost

Status: fixed

**How it showed.** Under `make SHELL=driftline`, a recipe was killed, or lost with its node. The next `make` called its half-written target up to date, with status 0. Found by a tester of the clients, on real nodes.

**Cause.** Make deletes a target only if its child has died of a signal, and `driftline sh` always exited with a number.

**Fix.** It dies of the signal that killed the recipe, but for `SIGPIPE`, and of `SIGKILL` if the recipe or any of its bytes were lost. Its tokens have gone back by then.

That was not enough if the caller's own node died: the recipe ran on until its node had heard of that, and made the deleted target again. A tester found this too. So after a loss `driftline sh` first waits
the 5 s within which the recipe's node is told. A recipe whose node is paused for longer is [stopped by its warden](bug-a-recipe-outlives-the-deletion-of-its-target.md).

**Test.** `builds::make_deletes_the_half_made_target_of_a_recipe_that_is_killed_or_lost` and `builds::so_it_does_if_the_node_of_the_recipes_caller_dies`.

**Cost.** Make hears of a loss 5 s after it is printed. It says "Killed" for a lost recipe, and not "Error 125". A status of 128 plus a signal counts as that signal, so a target is deleted too if the recipe's shell has only seen a command killed.

# A recipe that lost its supervisor was not run again

Status: fixed. Test: `supervisors::a_recipe_that_is_lost_so_is_run_again_on_request`.

**Found by** an independent test of builds.

**How it showed.** With `--retries`, a recipe whose warden was killed, as it may be for want of memory, failed the build. After `driftline kill` it was run again.

**Cause.** Its stage reported a failure, as for a program that cannot start, and only a loss is tried again.

**Fix.** A recipe's stage gives that reason as a loss, and dies without a last word. No message changes.

**Cost.** None.

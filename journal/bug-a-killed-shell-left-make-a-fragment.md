# A killed shell left make a fragment

Status: fixed, as far as [an interrupt](bug-a-recipe-outlives-the-deletion-of-its-target.md) is

**Found by** an independent test of make.

**How it showed.** After `kill -9` of `driftline sh`, make deleted the target. The recipe ran on for some milliseconds and began it again, and the next make called that up to date.

**Cause.** The command's second process died with the first, without stopping the recipe or judging its files.

**Fix.** For a recipe it takes that death for an interrupt, and dies once it has judged the files, or after 15 s.

**What is left.** Make does not wait for that process, so a make that starts within those milliseconds can still see the fragment. If both processes are killed, nobody judges it.

**Test.** `interrupts::nor_is_one_from_a_recipe_whose_shell_is_killed`.

**Cost.** None was seen.

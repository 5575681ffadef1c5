# A rerun built on the lost run's directory

Status: fixed

**Found by** an independent test of builds. Under `--retries`, `cp -r src out` ran again into the half-made `out`, and make gave 0 with `out/src`, 4 of 4.

**Cause.** Only regular files were set aside, and a link was followed.

**Fix.** A new link or FIFO that the recipe names is set aside, and so is a new directory that is its target. Any other new directory may be shared by many recipes, and nothing shows who made it, or whether with `mkdir -p`.

So it is never touched. The recipe is run again if the directory has files of other recipes, or only files that the recipe names. Otherwise it is not, and the reason is given.

**The first form** renamed any such directory that had no file of another's, unless the recipe named something inside. An independent test broke both halves. `cp -r src out && touch out/done` still gave `out/src`.
And a healthy recipe that had done `mkdir -p out && cd out` went on writing in the renamed directory, with status 0.

**The second form** emptied and removed the directory, unless it was empty and another recipe ran in the same working directory, which each showed by a read lock on that. The lock kept a job that runs `make` from moving, as an existing test showed.
A second independent test found that the removal took other recipes' empty directories along, with status 0, and failed healthy recipes. Both forms guessed at what cannot be known, so the guess was deleted.

**Tests.** In `launchers`: `a_new_link_or_fifo_is_set_aside_before_that`, and the two after it.

**Cost.** A build fails that a retry used to complete, if the lost recipe was the first to write in a new directory and does not name its files there. `make` can be run again.

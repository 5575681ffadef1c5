# A rerun built on the lost run's directory

Status: fixed

**Found by** an independent test of builds. Under `--retries`, `cp -r src out` ran again into the half-made `out`, and make gave 0 with `out/src`, 4 of 4.

**Cause.** Only regular files were set aside, and a link was followed.

**Fix.** A new link or FIFO that the recipe names is set aside, and so is a new directory that is its target. Any other new directory may be shared by many recipes, and nothing shows who made it, or whether with `mkdir -p`.

| such a directory has | it is |
| --- | --- |
| files of other recipes | left |
| files of this run that the recipe does not name | emptied into `NAME.interrupted-PID`, and removed |
| only files that the recipe names | left, and those are set aside |
| no file | left if the recipe names something in it, and removed otherwise |
| unheard files, and not all of the run's writes are known | left, and the recipe is not run again |

**The first form** renamed any such directory that had no file of another's, unless the recipe named something inside. An independent test broke both halves. `cp -r src out && touch out/done` still gave `out/src`.
And a healthy recipe that had done `mkdir -p out && cd out` went on writing in the renamed directory, with status 0. A directory is now emptied and removed, so that such a recipe fails.

**The second form** left an empty directory if another recipe ran in the same working directory, which each showed by a read lock on it. That lock kept a job that runs `make` from moving, as an existing test showed, and the rerun could still build on the empty directory. It was deleted.

**Tests.** In `launchers`: `a_new_directory_link_or_fifo_is_set_aside_before_that`, and the two after it.

**Cost.** If a recipe is lost between making a directory and its first file there, another that has just entered the same empty directory fails, with an error.

# A last reader moved to a node with no copy, just after another move was refused

Status: fixed

**How it showed.** Seeds 51115777, 51242508 and 51289306. A shared stream's last reader moved, its target was cut off or paused, and it got `Lost` in place of its saved bytes.

**Cause.** The last readers wait for a copy on their target. But the holder remembered only one target, for a second, and let any reader go once *that* node had a copy.
So a move that followed a refused one, or ran beside another, left without its own.

**Fix.** The holder keeps an entry for each target, and a move or a message waits for the copy on its own.

**Test.** `found::losses::a_last_reader_finds_a_copy_on_its_target_just_after_a_move_elsewhere_was_refused`.

**Cost.** Such a move now waits for its copy too. The target of a refused move keeps its standby for up to a second, beside the new one.

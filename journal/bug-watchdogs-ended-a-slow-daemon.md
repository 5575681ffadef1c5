# The watchdogs could end a daemon that was only slow

Status: fixed.

**Found** by a review of the design. Neither was seen on a real node.

**Causes.** The shipped unit had systemd abort a loop that stood still for 30 s, though the node's own watchdog spares one that waits for a core. And that one took 10 s of paging for a hang.

**Fix.** The unit has no `WatchdogSec`. The node's 10 s count from the loop's last major page fault. To spare every wait in state `D` was rejected, since a dead NFS server would then hold the node and all its peers for ever.

**Test.** `watchdog::tests::a_loop_that_waits_for_the_disk_has_hung_only_once_no_page_comes`.

**Cost.** Systemd no longer restarts a daemon that somebody has stopped with SIGSTOP.

## A loop that the kernel holds up

Ten seconds of waiting for one of the kernel's locks, or of spinning on one, still counted as a hang, and the abort killed every process of the node. Such waits have lasted minutes where hundreds of nodes start on one machine.
They may be behind [the abort that was never traced](twice-the-capacity.md#the-watchdogs-abort), which is a guess.

The objection above was to sparing such a loop while heartbeats went on speaking for it. Now the two questions are apart. After 10 s in one turn the heartbeat thread logs where the loop is and stands still too, so to its peers the node is paused.
The daemon aborts only once 10 s of that turn were spent in its own code or in an interruptible sleep, such as a deadlock's.

A loop that is only busy ends its turns: frames get 100 ms of each, and all else a slice. One input that computes for 10 s still counts as a hang, since it cannot be told from an endless loop.

**Test.** `a_loop_that_the_kernel_holds_up_is_stuck_and_has_not_hung`.

**Cost.** The node's own programs wait for as long as the kernel holds the loop, as on a paused node.

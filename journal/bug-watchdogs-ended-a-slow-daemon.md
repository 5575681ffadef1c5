# The watchdogs could end a daemon that was only slow

Status: fixed.

**Found** by a review of the design. Neither was seen on a real node.

**Causes.** The shipped unit had systemd abort a loop that stood still for 30 s, though the node's own watchdog spares one that waits for a core. And that one took 10 s of paging for a hang.

**Fix.** The unit has no `WatchdogSec`. The node's 10 s count from the loop's last major page fault. To spare every wait in state `D` was rejected, since a dead NFS server would then hold the node and all its peers for ever.

**Test.** `watchdog::tests::a_loop_that_waits_for_the_disk_has_hung_only_once_no_page_comes`.

**Cost.** Systemd no longer restarts a daemon that somebody has stopped with SIGSTOP.

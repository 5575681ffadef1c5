# The arbiter asked too little of its disk

Status: fixed

**Found by** a review of what the code assumes of etcd and the kernel.

- etcd 3.4.23 died of a full disk in the 200 MiB that the manual asked for, after 37,589 entries of 5 KB. Every member writes the same log, so all would die together.
- The copy of a replaced register was not synced before the rename that destroys the original, nor was a new data directory's own entry.

**Fix.** The manual asks for 512 MiB. A member with less, counting what it uses already, says so at its start and in `status`, and sets `arbiter_disk_trouble`. After a failure it starts no etcd with under 192 MiB, where it used to try with 72.
Both files are synced.

To refuse to start with under 512 MiB would have stopped an upgrade of a cluster that follows the old manual.

**Test.** `disks::full_disks_close_the_register_until_there_is_room` requires the complaint at 256 MiB. The syncs have no test, as they show only in a power cut.

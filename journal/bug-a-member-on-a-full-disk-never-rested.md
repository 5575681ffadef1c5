# A member of the arbiter on a full disk started etcd again and again

Status: fixed

**How it showed.** Each etcd ended at once, seven times a second, and each cost the other members a change of membership. If not even a directory could be made, the member itself ended.

**Cause.** A member started afresh whenever its etcd had failed, whatever the reason.

**Fix.** After a failure, a member whose disk has no room for etcd's log, or for its files, says so once and waits for room.
At first it took a file system of unlimited size for a full one, and so one on which only root's reserve was left, and never started etcd again there.

The fix was once taken out, since `partitions::a_new_generation_is_founded_across_from_the_old` failed beside it. That had [a cause of its own](bug-tests-in-namespaces-were-starved.md).

**Tests.** `disks::a_member_without_room_for_a_log_waits`, `disks::a_member_without_room_for_a_directory_waits` and `disks::a_disk_of_unlimited_size_has_room`, in `crates/arbiter`.

**Cost.** None.

# A member of the arbiter on a full disk starts etcd again and again

Status: open

**How it shows.** Each etcd ends at once, and each costs the other members a change of membership. If not even a directory can be made, the member itself ends. This was found by reading.

**Cause.** A member starts afresh whenever its etcd has failed, whatever the reason.

**Tried.** After a failure, a member with less than 160 MiB free said so and waited for room. Two tests on a small tmpfs passed with that. But in the same build
`partitions::a_new_generation_is_founded_across_from_the_old` failed once, on a crowded machine. There was no time to find out whether the change was the cause, so it was taken out.

**Test.** None.

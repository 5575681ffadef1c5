# The quota of temporary files did not hold

Status: fixed

**Found by** an independent test of what one user can do to another, in two forms.

**How it showed.** Under a `quota-tmp` of 8 MiB a line made 150,000 empty files, and had room for 16.5 million. And `quota-tmp = "0B"` passed `config check`, and lifted the bound altogether.

**Cause.** The tmpfs had a `size`, for which zero means no limit, and no `nr_inodes`.

**Fix.** It has one inode for each KiB of the quota, which is what the kernel reckons for one. Since Linux 6.6 that bounds extended attributes too. A quota of under 1 MiB is refused.

The first fix added 1 MiB for the node's own files, so that any quota would do. A line then kept 9,236,480 bytes under a quota of 8 MiB, so that was taken back.

**Test.** `temporary::that_quota_holds_for_empty_files_too_and_cannot_be_nothing`.

**Cost.** A node with a smaller quota no longer starts. Names can take as much of the kernel's memory again as the quota. A move gives each file two names for a while, so by reading, a stage that has used over half of its names does not move.

# A result missed a mount

Status: fixed

**Found by** an independent test on machines with disks of their own.

**How it showed.** The caller's machine alone had a file system mounted in a shared home. A line ran in the bare mount point elsewhere, found no input, and left its result there, with status 0.

**Cause.** All below a declared path was in sight, though the plan had the table of mounts.

**Fix.** A mount point that only one side has is masked, unless it is made on demand. See [the design](the-caller-describes.md).

**Test.** `machines::masks::a_mount_that_only_one_side_has_below_a_declared_path_is_masked`, and `view::tests::a_mount_that_is_made_on_demand_is_lacked_by_nobody` for the tables. No real automounter was run.

**Cost.** A disk that only the caller's machine has at `/usr/local` keeps its programs there, until that path is declared too.

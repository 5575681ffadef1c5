# NFS hid from a moved stage what it had done itself

Status: fixed

**How it showed.** By reading nfs(5): a stage that comes back to a machine meets that machine's cache of names and attributes, which can be a minute old. With `root_squash`, and a top that is closed to others, no stage moved at all.

**Fix.**

- The target drops its cached names before the restore (`remote_caches.rs`).
- The kernel keeps those that are in use, such as the directory in which `make` works. So the target lists what the machine's processes work in, have open or have mapped, and asks the server about each (`files_in_use.rs`).
- The source flushes with the user's rights, which now include the supplementary groups. It flushes each file system on which the stage has a file open or mapped for writing too, since that may be mounted below a shared path.
- NFS keeps a removed file that is still open under a hidden name, and the source's machine removes that at its own last close. Such a file refuses the move.

A mount of its own for each stage would start with no cache at all. It was not tried: stages would share no cached contents, and a node would have to know how each mount was made.

Mappings were at first left out, for a cost that had not been measured. A file that another process had only mapped then showed its old size and times for up to a minute.

**Test.** `crates/cli/tests/nfs`, which `scripts/test-in-vm` runs. Its two mounts have a cache each but are one client to the server, so delegations are off there.

**Cost.** Where a shared path is on NFS, each start and each arrival reads the link of every open descriptor of the machine and the `maps` of every process, and makes one round trip for each shared file that is in use. That has not been timed.

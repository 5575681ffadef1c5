# A mask opened closed directories

Status: fixed

**Found by** an independent test of what one user can do to another, in two forms.

**How it showed.** A directory of mode 750 lay above a shared path. A user outside its group read and wrote below it on any other machine, with status 0.
And a `run` whose table of mounts had a disk at another user's home, of mode 700, and the machine's own file system at a folder in that, read the folder's files on its own node.

**Cause.** The warden found each region with root's rights, and mounted it again on a way that the mask's server lets anybody walk. Which regions there are follows from the caller's table of mounts, which any client can make up.

**Fix.** The caller's word gives no right. Each region is found, and attached, with the user's ids on the node, and what they cannot reach is left out. So are the regions below a masked directory that the caller may not enter.
The node's links and directories on the ways are read with those ids too. A mount point with `..` in it is passed over, since it would be judged as one place and found at another.

To check the mode at each `LOOKUP` would not do: the kernel keeps those names for ever, as it must for what is mounted on them, and the warden has looked them up first.

**The same mistake elsewhere.** The other places where the warden follows a path of the plan's or the program's were read: the private `/tmp`, FIFOs, declared and control sockets, output files, stdin, the flush and the copies of a move. Each has the user's ids already.
The one that handed out more than it should is in [its own entry](bug-a-pid-lookup-led-out-of-a-sandbox.md).

**Tests.** `machines::a_mask_opens_no_directory_that_is_closed_to_the_user` and `machines::nor_does_a_callers_table_of_mounts`. Both fail with the binary of `5f87f94b`.

**Cost.** A declared path that the user cannot reach on the stage's machine is now denied there, though the caller may have it.

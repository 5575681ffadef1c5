# `df` gave a masked disk no room

Status: fixed

**Found by** an independent test on machines with disks of their own.

**How it showed.** `df /` said that the disk was full, with status 0.

**Cause.** The mask answered `statfs` with zeros, and logged nothing.

**Fix.** It is denied and logged, but for CRIU. The caller's figures would be stale, and of a disk on which the stage cannot write. See [the design](the-caller-describes.md).

**Test.** `machines::masks::a_masked_disk_is_not_called_full`.

**Cost.** A `df` of all disks gives 125 on another machine.

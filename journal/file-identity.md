# What a program knows a file by, across a move

Date: 2027-01-05. Commits: `7775c16`. Numbers: `cargo test -p driftline --test programs -- files:: descriptors::`.

Three ways were left in which a program could be harmed without a word. Each now has a test that was seen to fail first
(`cargo test -p driftline --test programs -- files:: descriptors::`).

## Device and inode numbers

A move gave `TMPDIR` a new device number, and new inode numbers to the files that were not open. `find -xdev` and `du -x` then skip what is left, and
a new number may be one that the program remembers for another file. A network file system has the same fault, since each machine numbers it for itself. So has
a copy of `/usr`, and so has the position in a directory that is half listed.

- **Choosing the device number.** The kernel gives a tmpfs the lowest free one, so all lower ones would have to be taken first, at each start and each move. On one
  machine the source still has the number. Not built.
- **A file system on a loop device,** whose number can be chosen and whose image would carry everything. The target's kernel would mount an image on another
  node's word, and only root could do it. Not built.
- **Changing the answer of `stat`,** in the preloaded library. Built. The table is in a page of the library that is never written, so CRIU maps the target's copy,
  and no call costs more than before.
- **Refusing.** Built for what the library cannot do: programs that it does not reach, half listed directories, and walks through copies.

Inode numbers can be had in truth, because a tmpfs counts them up. That was done for open files, and is now done for all files and directories.

## Changes that the watch did not hear

`truncate` by path, and `touch -m`, raise only `FAN_MODIFY`, which we had left out because every write on the machine raises it too. Going through the other calls
found two more. A file can be changed through a second name that is then removed. And the kernel merged "removed, made, removed" into "made and removed", which leaves
no trace. Events now name the file as well as its place, which parts both cases.

## `fstat` for static programs

`tail -f` looks for its reader's end only if `fstat` says "pipe", and the library cannot tell that to a static one. We had ruled out ptrace because CRIU cannot seize
a traced process, but tracing need not last. Each `stat` of a stream comes to the FUSE server with the caller's thread. The warden seizes that thread before the answer
is sent, changes the mode in its memory when the call returns, and lets go.

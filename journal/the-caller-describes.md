# The caller describes, and the node never guesses

## The problem

Independent tests found seven faults of the mask, most of them wrong answers with status 0. Each has an entry:
[another machine's link](bug-a-stage-followed-another-machines-link.md), [a linked directory](bug-a-linked-directory-lost-its-name.md), [a named link](bug-a-line-that-named-a-link-failed.md),
[a file behind a link](bug-a-file-behind-a-link-passed-for-absent.md), [a mount](bug-a-result-missed-a-mount.md), [an absent file](bug-tools-failed-for-a-file-that-nobody-has.md) and [`df`](bug-df-gave-a-masked-disk-no-room.md).
They have one cause. The node filled in what it did not know of the caller: with its own links, with `EACCES` for every name, with a path pieced together from a name, and with zeros.

## The design

The plan has the caller's names and links in the directories that programs walk through or search. The mask answers from that, and logs each name that it calls absent, each denial and each attempt to make a file. The caller checks the log as it comes, and again at the exit.

### What to answer where the caller has not said

| option | outcome |
| --- | --- |
| Ask the caller at the lookup | Not built. It is exact, but a job has no caller, and a thread that waits in FUSE for the network holds a move up. |
| `ENOENT`, checked afterwards | Not built. Every line would then be bash's or 125. But a program that is told that its state is absent starts afresh and overwrites its results, before anybody has checked. `EACCES` stops most of those. |
| `EACCES`, and 125 whenever the caller has no such file | Not built. Lines that work would fail for any look into `~/.local/share`. |
| **`EACCES`, and 125 if the stage then fails** | Chosen. A failure stays a failure, and says what may have caused it. |

A line that succeeds may so have seen another error than under bash. That is open: `machines::masks::one_that_succeeds_has_seen_the_error_that_bash_would` is expected to fail.

### Which path to log

To log the call's own path, and let the caller's kernel resolve it, fails for a link that only the stage has or that has gone by then, as in `ln -s $P link; cat link/data; rm link`.
So the call's path counts only where it leads straight through the denied name. Otherwise that name stands for it, which errs towards 125. A call that is not known to be a mere lookup counts as making a file.

### The size

Names go as digests of four bytes, which also keeps a home's file names from the nodes. Two names with one digest only turn `ENOENT` into a denial. A description has at most 48 KiB, and a directory 2,048 names.
The first plan was to keep a line beside its caller if a directory is too large. One `/home` with many users would then have ended all spreading, so such a directory is denied as before.
A cluster that shares `/` describes only the ways to `$PWD` and `$OLDPWD`.

A `run` inside a stage cannot list a masked directory. It gets the outer description from the mask, as an extended attribute.

### A caller's link is a weapon

This was not in the first design. A caller that says `/lib64` leads to a directory of its own chooses the loader of `su`, and of CRIU, which has capabilities. The warden opens `/etc/hosts` as root. A made-up mount would hide a file of `/etc/sudoers.d`.

| option | outcome |
| --- | --- |
| Show only links that the node has too | Not built. Everybody who works in `~/project`, a link in an unshared home, would stay on one machine. |
| Show a link where the node has no such name | Not built. Privileged programs look for names that are absent, such as `/etc/ld.so.preload`. |
| Answer only threads that have just the user's rights | Built, but not enough: the kernel opens a program's loader before it changes the ids. |
| `no_new_privs` | Not built. It would follow the program to its caller's machine. |
| **That check, and `nosuid` for the stage's mounts** | Chosen, only where the mask has a link that the node lacks, or hides part of a declared path. |

A file system that is mounted later, below a declared path, keeps its own flags.

### Mounts

A mount point below a declared path that only one side has is masked. Each side tells from its own table which mounts were made on demand: those in an `autofs` directory, and an NFS mount inside another of the same server.
To open each point on the node, and see whether a mount appears, would be exact, but would mount every home that a login machine has, at each start.
A node's own mounts below an equal path count as declared, or a container with a driver's libraries could run nothing. Where both sides have a mount, the operator's word stands, unless both are of a kind that no two kernels can share.

### Protocol 50

A plan of that protocol has no description. The node then denies every name, as before, and shows its own links that lead into sight; at first it showed only those without which no program starts, [which broke running jobs](bug-an-upgrade-took-a-link-from-under-a-job.md). A line that names another link, or works behind one, stays beside its caller.

## The oracle

`machines/oracle.py` grows random trees of links, files, modes and a mount on two machines, with the same few names everywhere. It runs random uses of random paths, from random directories, and compares output, status and new files with bash's.
A third of the lines must be exact on the other machine, so that it cannot pass by refusing.

With the binary of `5f87f94b` both of its tests fail: of the lines of twelve trees each, 7 of 167 and 19 of 167 were faults.

Against the new design it found two faults.

- `ln -s` into a directory that the caller had not described was logged by the new name, which nobody has. That gave status 0 and no link. An unknown call now counts as making a file.
- A program can pass through a masked directory that is closed to it, by `..`, since the kernel asks no file system about that. It reaches only what it could reach anyway. To have the kernel check the modes would shut out a user whom only an access control list admits, so this stays,
  as `a_program_cannot_pass_through_a_closed_directory_to_its_parent`, which is expected to fail. The oracle draws no such path.

## Wrong guesses

- To deny `statfs` stopped every move by CRIU, which asks it of each process's root. CRIU was first told from a program by its process group, and then by its low pid, but a dump has neither. It is known by its file.
- Without a description the mask first had no `/var/run`. By reading, the C library's call to `nscd` would then have failed every lookup of a user.
- At first only `PATH` was described. An independent test then got 125 for each `grep -q` that found nothing, since `LD_LIBRARY_PATH` had a directory that no machine has. Now every absolute path in the environment is, and so are the directories in `/`.
- That still left a program whose `RUNPATH` names a directory that has gone. The loader passes over either error, so its lookups get `ENOENT`, and count only if the caller has the file. A `wait` on another machine only lists those.
- With more seeds the oracle seemed to hang the product. It was `realpath` under plain bash, which never ends in one of the trees. Each line now has a bound.
- A stdin in a mount that no node has was first refused, though the caller can serve it.

## Costs

- A line that fails after a denial of an absent file has 125 in place of its own status.
- `run` lists some directories, and a plan is larger. Neither was timed.
- An NFS server that is also the caller's machine has its exported submounts masked on a client that has not yet crossed into them, unless each is declared.

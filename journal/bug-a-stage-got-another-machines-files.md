# A stage got another machine's files

Status: fixed

**Found by** an independent test on nodes with disks of their own.

**How it showed.** In a directory that every machine has and none shares, `driftline run 'seq 1000 | sort -r >result'` exited with 0, and the file was on another machine. `make` succeeded with no target. Reads went wrong in the same way.

**Cause.** The declared paths were consulted only for moves. A start took any path that existed.

## Options

| | |
| --- | --- |
| Watch with fanotify, and fail afterwards | The write has happened by then, and the kernel reports no failed lookup, so a file that only the caller has is missed in silence. It needs root, and does not work on an overlay. |
| Cover undeclared directories with an empty tmpfs of mode 0 | No mode stops root, who would list an empty directory and succeed. A name that only the caller has in `/` or `/mnt` would pass for absent. |
| Cover them with FUSE, and deny every name | Each use fails, for root too. But `test -e` and a glob take the error for absence, with status 0. |
| The same, and fail the line at any denial | Every search of a `PATH` that has `~/bin` would fail it, and every start of Python. |
| **The same, and fail the line if the caller has that path** | The caller's kernel answers, so nothing is guessed. |

Only the last was built; the others were dropped on paper.

## The design

- **Whose file is it?** The plan has the caller's boot id and mount table. A node has the caller's own file at a path if both lead to the same place in one file system of one kernel. One rule so covers other machines,
  several nodes on one machine, a caller in a container, and a `run` inside a stage, whose masks differ from the node's mounts. Comparing mount namespaces would have called every sandboxed daemon another machine.
- **Mounts.** Equal paths become read-only, since `cd /opt/app; run '… >result'` is the same bug. Undeclared ones are masked. If the root is, the stage gets a FUSE root with the declared trees mounted in it.
- **Which path?** The kernel asks FUSE for one name at a time, and the first is denied. The server reads the whole path from the call in which the thread sleeps. Where that shows none, the denied name stands for it, which errs towards 125.
- **`EACCES`,** because `execvp` goes on to the next directory after that, and not after `EREMOTE`. `ENOENT` would let `rm -f` succeed in a job that nobody judges.
- **Placement.** A node refuses a stage whose directory it lacks, or whose line names a path that it would mask, and the stage then starts on its caller's node. The search of the text is only a courtesy: what it misses fails.

## Wrong guesses

- A shell looks at `$OLDPWD` and `$PWD` as it starts, so every line would fail after a `cd` from an unshared home. Those two paths are not reported.
- The first run of the tests failed every line for `LD_LIBRARY_PATH`, which Cargo sets: the loader looks at each of its directories. Such a directory may well have the libraries, so it now keeps the stage with it.
- `mv` to a masked directory gets `EXDEV` before the last name is looked up. It then fails by itself and names the path, with status 1 and not 125.
- `/run` was first treated like `/proc`, so a line that named `/run/user/1000/result` wrote on another machine without a word. It is now scratch, whose leftovers are named, and naming it keeps the stage with its caller.
- CRIU could not dump a program from the test's overlay over `/usr` until that had `xino=on`. The mask had no part in it.

## Tests

`machines::*`, on three nodes: one beside the caller, one with other disks, and one with another root. Ten uses of the caller's disk are compared with bash when the line names the path, and must fail and change nothing when it hides the path,
as a user and as root, and in a job, a recipe, a nested command and after moves.

## Limits

- Masking by a node that is not root has not been run. Such a node without `/dev/fuse` was, and refuses the stage, which then runs beside its caller.
- A job is judged only by a `wait` or an `attach` on its caller's machine, by the files that are there at that time.
- A service's workers use their machines' files, as stored services rely on.
- A line fails with 125 for a file that its program would have done without, such as `~/.gitconfig` in a home that is not shared. Nothing shows whether that would have changed the result.

With the binary of `c7121f03` the five of those that concern other machines' files fail: `cat /srv/local/data` prints node `b`'s contents with status 0, and the changes succeed.

## An independent test

It compared 83 scripts with bash on three nodes: one beside the caller, one with other disks and one with another root. They ran as a user and as root on nodes that are root, and as a user on nodes that are not.
Those could not open `/dev/fuse`, so every stage stayed beside its caller, and masking without root is still untried. Jobs, `--tmp`, moves of Java and Python, a drain and services that `c7121f03` had stored were tried by hand.
No stage wrote on another machine's undeclared disk, and no file of the caller's was destroyed. It found these:

| how it showed | cause | now |
| --- | --- | --- |
| After `cd ~; cd /shared`, a hidden `>~/new` or `~/*` failed or was empty, with status 0. | Every denial of `$OLDPWD` and `$PWD` was dropped, and a new file is logged as its directory. | Only a `stat` of those is dropped. A hidden `test -d` of one is the same call, and still passes for absent. |
| With `build` a link to `/tmp/build`, `>build/a` landed in another machine's `/tmp`, and `test -e` of a linked file was false. So it went with `../../tmp/a`. | The line's words were compared with the temporary places unresolved. | They are resolved too. |
| With an unshared `TMPDIR`, `test -e $TMPDIR/flag` of the caller's file was false, with status 0. | The judge of names had failed that line, and was deleted. | The line is refused before it runs. To give it the caller's directory would also give it to an `rm -r $TMPDIR/*` in that line. |
| On a machine with another root, `--tmp=own` kept its leftovers in `/dev/shm`, which is memory. | The mask copied only the private `/var/tmp`, so nothing lay below that. | The private places are mounted after the mask. |

**A home that is not shared** failed `git` with 125, for `~/.gitconfig`. To pass over such a denial would let Python run with other packages than the user's. To keep every line of such a user on one machine would end all spreading.
So a line stays beside its caller if one of its commands has an entry of its own name in that home. This too is only a courtesy, and what it misses still fails: GNU `parallel` does, until `~/.parallel` exists.
The first version also listed the home from a `run` inside a stage, which failed that stage.

A service that is started in an unshared directory still writes on each worker's own machine, with no word. Stored services rely on their machines' files, and have no caller to compare with.

## The two remainders

**`$OLDPWD`.** The excuse for a shell's `stat` is deleted. The plan carries the caller's attributes of `$PWD` and `$OLDPWD`, and the mask shows those directories, with every name in them still denied. So the `stat` gets the
caller's answer, whoever makes it. To tell a shell's own call from `test -d` was dropped on paper: they are one call from one process. To unset the variable would make a hidden `cd "$OLDPWD"` do nothing in silence.

**A service's directory.**

| | |
| --- | --- |
| Keep its workers on the caller's machine, as for a stage | The service would die with that machine, and a reboot changes the boot id by which it is known. |
| Mask all that is undeclared | Servers expect their own machine's `/var/log` and `/var/lib`, and no caller is there to judge a denial. |
| **Refuse an undeclared directory** | The user chooses an absolute path, but gets the directory by accident. A field in the plan, absent from stored ones, leaves old services as they were. |

Only the last was built. It refuses on a cluster of one machine too, unless that shares `/` as under `up`, since machines can join later.

## The way to a declared path

A masked directory such as `/srv`, above a shared `/srv/data`, had mode 755, root as its owner and times of 1970. `test -w` of any masked directory was true, because the kernel takes a FUSE server's silence about `access` for consent.

| option | outcome |
| --- | --- |
| Deny `stat` of it | Not built. `realpath` of every shared file looks at each parent. |
| Show the node's own directory | It is another machine's in place of the caller's. It is used only where the caller has described none: it lacks that directory, or only the other node declares the path below. |
| Ask the caller when the program looks | Not built. A job has no caller by then. |
| **The plan carries the caller's** | Chosen, as for `$OLDPWD`. `run` learns the declared paths from its own node, which costs one more request on that machine. That was not timed. |

The caller also sends what `access` grants it, which covers access control lists. The kernel's own check of the modes would have shut a user out whom only such a list admits. What is shown is the state at the line's start.
A masked mount that leads to nothing in sight now denies `stat` too. Test: `machines::so_do_the_directories_on_the_way_to_a_declared_path`.

# Temporary directories are the caller's or private

Status: built

## The problem

Where `/tmp` was not shared, a stage had a private `$TMPDIR` that pretended to be the caller's. An overlay on FUSE logged every name that a program tried there, `run` compared those with its own directory and
with other commands' logs, and what the stage left was sent home by `tar`, in rounds. That took about 1,500 lines, and three rounds of patches
([names](bug-stages-lost-each-others-temporary-files.md), [leftovers](bug-what-a-stage-left-was-destroyed.md), [needless failures](bug-ordinary-lines-failed-for-their-temporary-files.md), [workers](bug-a-workers-temporary-files-were-destroyed.md)).
Four wrong answers and two needless refusals were still listed, and an independent test found two more:

- A makefile that empties `$TMPDIR` if that is set emptied the caller's `/tmp`, with status 0. Where `/tmp` was shared, Driftline had set `TMPDIR=/tmp` for a caller who had none.
- GNU `parallel` in a stage failed with 125, for a path that it had only printed.

Two directories that are kept alike by messages cannot be one directory. So the pretence was dropped, and with it the log, the register of names, the rounds and the lists of locks and caches.

## What was chosen

A stage has the real directory or a private one, and `--tmp` chooses. The table by which a line's text chooses is the old one, less the row for `-flto=`, which served only the judge of listings.

Three cases needed a decision.

**The caller has no `TMPDIR`, and `/tmp` is shared.** That is every line under `up`.

| option | |
| --- | --- |
| `TMPDIR=/tmp` | The bug above. |
| Unset | Equals bash, but the manual has promised that it is set, and `rm -r $TMPDIR/*` would start at the root. |
| The private tmpfs | `sort` would spill into memory, `mktemp \\| xargs cat` would miss its file, and a static program could not move while it had a file there. |
| **A new directory in `/tmp`** | It has nobody else's files, is on disk, and its paths mean the same to every stage and to the caller. It is removed if it ends empty. |

**The line or a script asks for `${TMPDIR:-/tmp}`, and the caller has none.** It must get `/tmp`, and `TMPDIR` must not name that. No value does both, so here alone the variable stays unset, as under bash. A line that
also counts on a bare `$TMPDIR`, and does not set it, is refused: it emptied `/tmp` before, and would now empty `/`. A line that only names `/tmp/file` keeps a `TMPDIR`.

**`--tmp=own` and a working directory below `/tmp`.** Fresh directories would hide it, so it is mounted again inside the private `/tmp`. For that reason `$TMPDIR` is a fourth directory and not `/tmp` itself, or `rm -r $TMPDIR/*` would
remove the user's work. All four are in the one tree that a move already carries, and every node makes them in the same order, so they keep their inode numbers with no new message.

What is left in memory is copied to `/var/tmp` by the warden before the exit is reported, so the path on stderr exists when `run` returns. The process outside the stage still does so if the warden has died. The node now asks
at every exit, which is one more round trip to the warden.

`quota-tmp` bounds a private directory. Its default is a quarter of the machine's memory, where it was half. A bound for all of a user's stages together would need one tmpfs for them all, and a move needs each stage's own inode numbers.

## The oracle

`temporary::with_the_callers_directory_a_line_does_what_it_does_under_bash` and `temporary::with_its_own_directories_it_does_what_it_does_under_bash_with_fresh_ones` run each script under bash too, the second in a mount namespace with
empty directories. Both run where `/tmp` is shared and where it is not. `habits::crossed` runs 200 more lines with `--tmp=caller`.

## What it costs

A program that works out a fixed name in `$TMPDIR` where no text shows it, as a lock, now has a private one and no error, as under a batch system. Before, the line failed with 125, if the other party was on the same machine.
The caches of pytest, Jest and Node.js are kept and named like any other file.

## Before

`c7121f03` has no `--tmp`, so the two comparisons fail there for that alone. `temporary::tmpdir_has_no_files_of_others_unless_the_caller_has_set_it_so` fails there with 125, for a listing.

## After

`scripts/real-programs` gave bash's output for all 14 jobs, with 790 moves. `scripts/real-builds` gave equal files for bzip2 and xz, with 9 and 101 moves; BusyBox and the text were not run. Both use `up`, where nothing is masked, and ran with a debug build on a busy machine.

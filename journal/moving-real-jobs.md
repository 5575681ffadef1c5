# Moving real jobs: any user, any size, and no silent harm

2027-01-05. Tried from outside, only root's programs moved, none above 192 MiB, and on machines with disks of their own a move could report success and harm
the program: `sort` lost its temporary files, a loop that appended 300 lines to a local file counted 72, and a Unix listener lost the callers that waited.

## Whose rights

CRIU reopens files by path, so it must have the user's rights. It also needs `CAP_CHECKPOINT_RESTORE` over the stage's pid namespace, so that namespace
belongs to a user namespace, which maps every id to itself. The warden does not join it: fanotify and `map_files` want the machine's root. So the namespace's
first process is a separate one, which only waits for the node to let go. That also ended a leak, in which a warden that was stuck in `exec` outlived its stage.

## How the memory travels

- **In the state that the core carries,** as before: a copy in each daemon, and a bound.
- **Pushed while the source is being frozen,** as CRIU's page server does. The target would have to admit, charge and expire gigabytes for a process
  that it has not yet heard of. Not built.
- **Fetched by the target, as part of restoring.** The state leaves as soon as the program has stopped, with a ticket. The target admits the process as
  usual and opens a tunnel. Its warden gets ready while the source's CRIU is already dumping, so nothing needs to be prepared before the freeze.

CRIU's files of pages are FIFOs, so the source never holds an image. The target holds one on a tmpfs until the restore has freed it page by page. Nothing is
restored lazily: a program never runs on pages that may not come.

**Splicing the pages corrupted programs.** At first they went from the FIFO to the socket without a copy. `false | true` under churn then died of `SIGTRAP` in
3 runs of 720, at the third byte of bash's code. What CRIU splices are the program's own pages, and after the last it writes `syscall; int3` there for a moment,
to remove its parasite. We first suspected its hardware breakpoints; the kernel's log gave the address. Now a copy counts only if CRIU still had the FIFO open
after it was made, and the rest is read once CRIU has ended. 900 runs then had no failure.

## Knowing what a stage has written

- **Making other paths read-only, or laying an overlay on them,** changes what programs do even if they never move. Not built.
- **Seccomp notification** does not survive a dump.
- **fanotify on the stage's own mounts** hears only that stage, but not of `mkdir`, `rename` or `unlink`. Not built.
- **fanotify on whole file systems** hears of those, and of every other process too. The pid tells them apart, being zero outside the namespace. Each warden
  reads its queue four times a second. What that costs on a machine with many stages and a busy local disk has not been measured.

What a stage holds is judged by a list of what is known to be safe, since CRIU restores much that it cannot keep whole.

## Locks

A lock on a shared file must never be free, and the source must keep it until it knows that the target has won. Letting go and taking it again has a gap.
Turning it into a read lock for the move lets readers see a transaction half done. So locks are handed over only within one kernel, where the open file
itself can be passed, and POSIX write locks never. The first try hung in the restore: CRIU opens an external file anew, and then waited for its own lock.

## Not a network of its own

A network namespace with its own TCP table would spare CRIU the listing of the machine's sockets, but until a program's own sockets are carried it would
also cut `curl` and `cargo fetch` off. The warden has already made sure that there is no such socket, so the CRIU that we build is told to skip that listing.

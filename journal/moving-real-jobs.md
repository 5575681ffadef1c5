# Moving real jobs: any user, any size, and no silent harm

Date: 2027-01-05. Commits: `efce945`, `0c269f3`. Numbers: `scripts/real-programs --in DIR`, and `scripts/bench-freeze 0 100 1024`.

Tried from outside, only root's programs moved, none above 192 MiB, and on machines with disks of their own a move could report success and harm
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

## What real jobs showed

`scripts/real-programs --in DIR`, as an ordinary user with strict writes and `--churn 3`, on three virtual machines of four cores that share no file system.
Each job gave bash's output.

| job | in bash | moving | moves | frozen: median, most |
| --- | --: | --: | --: | --: |
| gcc | 15.6 s | 37.0 s | 12 | 1.5, 2.3 s |
| g++ | 6.1 | 8.1 | 4 | 0.7, 2.1 |
| cargo | 3.3 | 7.9 | 5 | 0.7, 1.3 |
| make -j4 | 5.2 | 10.4 | 4 | 1.2, 1.6 |
| zstd -T4 | 13.1 | 50.9 | 14 | 1.0, 3.5 |
| sqlite | 18.3 | 33.6 | 28 | 0.4, 1.3 |
| ffmpeg | 4.8 | 11.5 | 3 | 2.3, 3.1 |
| java | 6.3 | 16.0 | 4 | 1.9, 5.1 |
| node | 5.2 | 9.1 | 6 | 0.7, 0.9 |
| numpy, 2 GiB | 12.6 | 39.9 | 4 | 4.0, 18.4 |
| multiprocessing | 3.5 | 4.8 | 5 | 0.35, 0.39 |
| an orphan | 12.3 | 24.1 | 19 | 0.46, 1.2 |

**SQLite first failed there,** with "attempt to write a readonly database". It compares the inode number of its open database with that of the path, and
`tar` had given the file a new one. Open files in `TMPDIR` now keep theirs. The device number still changes.

Two did not finish in the time that we had those machines. `xz -9` was stopped after 110 s. `sort` of 1 GB was stopped after four minutes, while it was writing
its result with a round trip for each small write; as `{ sort | sha256sum; }`, with `--churn 1`, it gave bash's sum after 11 moves of up to 14 s, nearly all of
that for its temporary files. On one machine both passed, with 49 and 32 moves. A cut of a machine's power in a large move has not been tried;
`crates/cli/tests/programs/large.rs` kills either node halfway.

## How long a program is frozen

`scripts/bench-freeze 0 100 1024` on one such machine, with a build that also logged the time of each step. Each figure is a median.

| | Driftline | CRIU's dump and restore on a tmpfs | through its page server | another stream's p99 |
| --- | --: | --: | --: | --: |
| `sleep` | 33.2 ms | 29.2 ms | | 1.04 ms |
| 100 MiB | 231 | 207 | 507 | 1.34 |
| 1 GiB | 1,961 | 2,589 | 3,656 | 1.66 |

The page server is known to wait 200 ms on a corked socket, and that is in its figures. The large ones vary much: eight moves of 1 GiB on the next machine, with and
without huge pages for the image, took from 1.7 to 5.9 s with no pattern, so huge pages were not kept. 2 GiB was not timed. Of the 200 longest writes in 200 moves of their reader, the
median waited 1.2 ms and the 99th percentile 4.2 ms. A writer that moves waits for as long as it is frozen.

**Rare moves were slower than frequent ones:** 48 to 78 ms at four a second, of which the restore took 25 to 49. We put that down to joining a cgroup, which
waits for every processor, so CRIU is now born in it. At two moves a second, on another of the machines, the median was then 35.5 ms; the script gave 36.7 ms beside CRIU's 32.0.
[freeze.md](freeze.md) goes on from here, and [more-real-jobs.md](more-real-jobs.md) has the jobs that were missing above.

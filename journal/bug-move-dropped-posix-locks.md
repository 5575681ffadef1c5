# A move dropped POSIX locks on mapped files

Status: fixed

**How it showed.** A reader of an SQLite database in WAL mode had no locks after a move, and summed accounts that always hold 1,000 to 1,100, with status 0. A writer died of `SIGBUS`.

**Cause.** CRIU takes a process's locks, and then opens and closes each file that it maps. Any close drops a process's POSIX locks on that file.

**Fix.** Such a process stays where it is, and is told why. And before any program runs on its target, its locks, open files, offsets and mappings are compared with those that it had (`warden/inventory.rs`).

**Test.** `state::a_posix_lock_on_a_mapped_file_is_not_dropped`.

**Cost.** A program does not move while it has an SQLite database open in WAL mode. A stage's state has a line for each open and mapped file. With all the new checks, the median freeze of `sleep` went from 47 to 73 ms, in one run each of a debug build on a very busy machine. No job of `scripts/real-programs` is refused for any of them.

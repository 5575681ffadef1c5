# A lock was passed over in the machine's list, and a move dropped it

Status: fixed

**Found by** the hunt for [tests that fail by chance](tests-that-failed-by-chance.md). `state::what_criu_would_drop_keeps_a_program_where_it_is` failed once among some 4,700 runs of other tests: a program that held a lock only by a mapping was moved.
Such a program runs on without its lock, and another can take that.

**Cause.** Only `/proc/locks` shows such a lock. The kernel gives a page of it at a time, and goes on at a count of entries. If an earlier lock goes between two reads, one entry is passed over.
The machine had some 170 locks. The warden looks ten times, and believed the first look that found none, which made a miss ten times as likely.

| beside a program that takes and releases up to 60 locks | before | after |
| --- | --: | --: |
| Moves of a program with such a lock that were made, and lost it | 11 of 78 | 0 of 79 |
| Moves of the same program without a lock that were made | not measured | 611 of 611 |

**Options.** A larger read does not help, as the kernel's buffer is one page. To try the lock itself could fail another program's own try. To read until two lists agree might never end on a busy machine.
To step back with `pread` makes the kernel format the whole list up to there, for each page, while nobody can take a lock.

**Fix.** Two readers take turns, half a window apart. Each window is of one moment, and must have an entry of the one before, so nothing that stays can lie between them. Otherwise the look counts as one that has found a lock, and is repeated.
A list of under about 30 locks takes one read, and a longer one is read twice over. That was not timed.

**The same mistake** was in the reading of `/proc/net/udp`, where a stage could miss the server on its machine to which it had sent datagrams. It now uses the same reader.
The lists of TCP and Unix sockets go on at a bucket of a hash table, so only a close in that very bucket could hide an entry. They are read as before.

**Tests.** `long_lists::tests::no_lock_is_missed_while_others_are_released` and `sockets::local::tests::no_server_of_datagrams_is_missed_while_other_sockets_close`. Both fail with a plain reading.

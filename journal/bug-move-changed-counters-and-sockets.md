# A move changed an `eventfd`, an `epoll` and pairs of sockets

Status: partly fixed

**How it showed.** After a move, an `eventfd` had lost the upper half of its count, and a one-shot entry of an `epoll` fired a second time. In a pair of sockets an urgent byte was part of the stream,
and `SO_PEEK_OFF` was off. A move that was refused had turned a socket's `ECONNRESET` into a clean end. Found by a tester of the clients, on real nodes.

**Cause.** CRIU restores the count through an argument of 32 bits, and adds each entry anew, which then waits for a hang-up. It copies a socket's queue by peeking, which takes the error.

**Fix.** Each of these but the error refuses the move before CRIU runs (`warden/holdings.rs`). A one-shot entry of an `eventfd`, a `timerfd` or a `signalfd` still moves, as those never hang up.

**Open.** The same tester found these, and no fix was tried for lack of time. A parent hears again of a child's stop that it has collected, since CRIU stops the child anew.
In `$TMPDIR`, `tar` keeps neither access times nor blocks that were reserved and never written, and only files and directories that have a name keep their inode numbers.

Refusing a move for a socket's unread error was tried, and undone. A program may never read that error, as a tester found of one in Node.js, and it then never moved again.

A new test found that an ordinary user's program with shared memory, as from `mmap(-1, size)`, moves only once. CRIU restores that as a `memfd` with an empty name, which the next move refuses.
Letting such mappings pass was tried, and undone: a tester showed on real nodes that a program's own `memfd` of that name then came back as zeros if it was mapped privately, and too short if only a part was mapped.

**Test.** In `state::`: `so_does_what_it_would_change_in_an_eventfd_an_epoll_or_a_pair_of_sockets` and `a_private_mapping_of_a_closed_memfd_without_a_name_keeps_a_program_where_it_is`.
Expected to fail: `a_pair_of_sockets_keeps_an_error_that_has_not_been_read`, `shared_memory_without_a_file_moves_more_than_once_and_stays_shared`, `a_stop_that_a_parent_has_collected_is_not_reported_again` and `tmpdir_keeps_access_times_reserved_blocks_and_the_inodes_of_links`.

**Cost.** Those refusals. A program that leaves a one-shot entry of a pipe or a socket unarmed for long, as some event loops do, stays for that long.

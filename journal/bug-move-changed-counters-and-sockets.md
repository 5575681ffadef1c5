# A move changed an `eventfd`, an `epoll` and pairs of sockets

Status: fixed

**How it showed.** After a move, an `eventfd` had lost the upper half of its count, and a one-shot entry of an `epoll` fired a second time. In a pair of sockets an urgent byte was part of the stream,
and `SO_PEEK_OFF` was off. A move that was refused had turned a socket's `ECONNRESET` into a clean end. Found by a tester of the clients, on real nodes.

**Cause.** CRIU restores the count through an argument of 32 bits, and adds each entry anew, which then waits for a hang-up. It copies a socket's queue by peeking, which takes the error.

**Fix.** Each of these refuses the move before CRIU runs (`warden/holdings.rs`). A one-shot entry of an `eventfd`, a `timerfd` or a `signalfd` still moves, as those never hang up.

Refusing for the error was once tried and undone, since a program may never read the error, as one in Node.js did not, and it then never moves again. But a clean end in place of a reset is a wrong answer, and a refusal is not.
To carry the error would take a CRIU that does not peek at an empty queue. [What else a move changed](bug-move-changed-signals-mappings-and-attributes.md) has an entry of its own.

**Shared memory.** A new test found that an ordinary user's program with shared memory, as from `mmap(-1, size)`, moved only once, and so did nginx. CRIU restores that as a `memfd` with an empty name, which the next move refused.
Letting such mappings pass was tried, and undone: a tester showed on real nodes that a program's own `memfd` of that name then came back as zeros if it was mapped privately, and too short if only a part was mapped.
Now the warden notes which of them there are on arrival, when none can be the program's own, and lets only those pass.

**Test.** In `state::`: `so_does_what_it_would_change_in_an_eventfd_an_epoll_or_a_pair_of_sockets` and `a_private_mapping_of_a_closed_memfd_without_a_name_keeps_a_program_where_it_is`.
In `carried::`: `so_does_an_unread_error_in_a_pair_of_sockets_which_is_still_there_afterwards`. And `state::shared_memory_without_a_file_moves_more_than_once_and_stays_shared`.

**Cost.** Those refusals. A program that leaves a one-shot entry of a pipe or a socket unarmed for long, as some event loops do, stays for that long.

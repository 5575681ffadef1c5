# A move repeated bytes of a `sendfile`

Status: fixed

**How it showed.** A program that copied a file to its output with `sendfile`, from a pool of threads or with counts of several sizes, delivered 64 KiB twice for each move, with status 0.
After 33 such moves its stage was killed. Found by a tester of the clients, on real nodes.

**Cause.** A write that meets a move travels without its caller, whose next request adopts it. A `sendfile` or `splice` was left to return its short count instead, without the part that was in flight.
That part was delivered all the same, and only a next call by the same thread, and at least as long, was taken for its repeat.

**Fix.** The node tells the warden how many bytes it has kept. The thread makes its call again for just those, and the program gets the sum (`Rest::Copy` in `warden/calls.rs`).
Such a call returns at once if a signal waits, so handlers are blocked for it in that case.

**That hid signals.** All of that thread's handlers stayed blocked until the part was saved, which a stalled reader puts off. An independent test found that of the fix.
The warden now interrupts such a call after 10 ms, and treats that as the signal's doing. The node takes the part back if it has no room, and the handler runs. Otherwise the call begins again.

**Tests.** `moves::a_sendfile_is_told_of_every_byte_that_it_has_sent` and `signals::a_moved_sendfile_lets_handlers_run_while_its_reader_stalls`.

**Cost.** Such a handler is 10 ms late. The stage's state has a new case.

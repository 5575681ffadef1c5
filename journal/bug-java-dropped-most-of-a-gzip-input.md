# Java dropped most of a gzip input

Status: fixed for programs that have the preloaded library

**Found by** an independent test of real programs. `GZIPInputStream` read a twentieth of an input of many members, with status 0.

**Cause.** The kernel answers `FIONREAD` for a FUSE file by itself, with the low half of its size, which is 0. Java takes that for the end.

**Fix.** The library's `ioctl` turns such a 0 into 1 if `poll` finds the input readable. The node takes no byte before it is read, so it knows no count.

That needed `poll` to be true during a move, when the client cannot be asked; it used to say "nothing". It now waits until the move interrupts it, and the kernel then makes the call again.

**Wrong steps.**

- The first form asked `fstat` whether the file is a stream. A thread that waits in that call as a move begins has its answer corrected to "pipe" by the warden, so every move gave one false 0. It now takes any pipe.
- The first form also held the polls of the *target*, where an `epoll` is made again by a call that nothing interrupts. An independent test of the fix found that one move then hung such a program for good.

**Options for programs without the library,** none of which was built:

| option | why not |
| --- | --- |
| Have the filter fail the call | Java then throws from any buffered read, so programs under `env -i` that work today would stop. |
| A size whose low half is not 0 | It says "bytes wait" when none do, and a reader that relies on that blocks. |
| Have the warden `poll` for the program | The warden would wait for the client, and could not enforce its lease meanwhile. |
| Have the filter hold the call while the node asks | Right, but a move must then let the held call go with no true answer to give. |

**Tests.** `ring::an_input_says_that_bytes_wait_for_as_long_as_any_do` and `ring::a_program_moves_while_an_epoll_waits_for_such_an_input`. `ring::so_it_does_to_a_program_without_the_library` is expected to fail.

**Cost.** A `FIONREAD` that gives 0 costs an `fstat`, and on a pipe a `poll` too. On an input of the caller's that is a round trip.

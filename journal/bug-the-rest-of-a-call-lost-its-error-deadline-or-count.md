# The rest of a call lost its error, its deadline or its count

Status: fixed. Tests: `signals::transfers::`, `sockets::connections::a_reset_during_the_rest_of_such_a_call_is_left_for_the_next` and `a_peek_that_waits_for_all_gets_all`. Each failed before the fix.

**How it showed.** Independent tests of the sockets and of moves found three cases. A `recv(MSG_WAITALL)` that was moved with a part of its bytes never showed the reset that followed, so a cut download ended cleanly, with status 0.
A read with `SO_RCVTIMEO` of 3 s never timed out under a move a second. `pread` and `readv` of `/dev/zero` came back short.

**Cause.** A stop ends a call, and the warden has the thread make the rest as a new one. That was built call by call, and a new call differs from the old in three ways.
It has moved no byte yet, so it takes the socket's error, which the old one would have left. It has a whole new timeout. And only some calls had a rest at all.

**Fix.** `calls/transfer.rs` has one rest for every call that moves bytes or waits on a socket.

- The thread first waits in `poll`, and makes the call only if that will move a byte. If a send still meets the reset, in the microseconds between the two, the program gets that error in place of the count.
  A thread with a sandbox is given no `poll`, which might kill it, and so always gets the error in place of the count.
- The deadline goes along, and the warden interrupts the call at it. So does that of `semtimedop`.
- Every kind of read and write has a rest, also to a terminal. So has `recvmmsg`, and a peek that waits for all begins again.
- The rest of a send raises no `SIGPIPE`, and that of a `recvmsg` ends before descriptors that it has no room for.

**What failed.** To keep the deadline by `poll` alone would time a send out where the kernel finds room, since `poll` asks for a third of the buffer.
A send on a Unix socket gets no `poll`: that does not wake when the peer shuts down for reading, and the kernel's own send takes the error there.
`recvmmsg` was expected to leave its interruption in the socket as an error. Linux 7.3 does not, so both are allowed for.

**What remains.** `sendmmsg`, `splice` and `copy_file_range` can come back short, which their callers must expect. A receive on a Unix socket that has a part of its bytes takes the error in the kernel itself, moved or not.

**Cost.** A thread that is moved in a wait with a socket's timeout stays traced until that call ends. If it is its process's first, the other threads stop at each of their calls meanwhile. That was not measured.

A peek [could still be cut short](bug-a-move-cut-a-peek-short.md), which is fixed too.

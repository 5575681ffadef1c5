# A move gave a waiting thread another file

Status: partly fixed.

**Who found it.** An independent test of the moves. One thread waited in `recv`, and another closed that descriptor and connected anew. After a move the first thread took the new connection's bytes. If the number was not used again, it got `EBADF`.

**Cause.** The kernel keeps a file for as long as a call uses it. A stop ends the call, which begins again by the descriptor's number. `SIGSTOP` does the same: `signals::closed_waits::a_plain_stop_gives_it_the_new_pipe_too`.

**Fix.** No descriptor leads to the old file, so it cannot be carried. The move is refused before its first stop (`warden/closed_waits.rs`) if a thread sleeps in a read, a write or an `accept` on a number that is closed,
in a socket's call on what is no socket, or in a read of a TCP connection that has begun or got bytes since the thread last ran.

**Test.** `signals::closed_waits::its_program_stays`.

**Cost.** One read in `/proc` for each thread of a process that has several. Such a program stays until that wait ends.

**Open.** Neither `/proc` nor `ptrace` shows which file a call has, or who waits on a file. So a wait is missed if the new file could have caused it, as a pipe or a Unix socket can, or a connection that began within 50 ms of the wait.
So is one whose descriptor is closed during the move. Expected to fail: `signals::closed_waits::a_wait_on_a_pipe_that_another_has_replaced_goes_on`.

# CRIU dropped what a twin had refused

Status: fixed.

**Who found it.** An independent test of the moves, with a small program for each case. All ended with status 0. A thread lost its own directory or descriptors. A child's half of shared memory was wrong.
A signal for a parent's death, a directory's notice and an epoll's event never came. An option of a socket and a waiting `SIGTRAP` vanished, and a thread's timer on processor time never rang. Both ways joined a pipe's packets.

**Cause.** A twin admits only what it knows, and every refusal of its sent the program to CRIU, which was trusted with all that no other check named.

**Options.**

| | |
| --- | --- |
| A list of the twin's reasons that allow CRIU | A twin stops at its first reason. An idle `timerfd` would let anything else through, and so would `DRIFTLINE_NO_TWIN` or another kernel. |
| Comparing two of CRIU's own dumps | It reads no more than it restores. |
| **A check of its own before each dump, and a comparison after the restore** | Chosen. |

**Fix.** `crates/twin/src/state/portrait.rs` goes through all that a twin refuses, mostly with the twin's own code. What the kernel shows becomes a *trait*: rights, odd settings, timers, waiting signals, zombies, relatives,
flags of memory and of descriptors, epoll entries, and options of sockets. The target draws the same portrait, and refuses the move if a trait is missing, in words that name it. A flag of memory or an option of a socket that no list knows counts too.
What the kernel does not show is refused before the dump. A twin has no portrait, since it is given each thing by a call that is checked. The inventory of files is compared in both ways, and now has the executable.

Nothing shows which process has added a `signalfd` to an epoll that several share, so that is refused even where CRIU would have guessed right. A test that expected such a move now expects the refusal, and still that no event is lost.
Its old form is expected to fail, as `state::such_a_program_moves`.

**Tests.** `carried::by_criu::`, as root and as an ordinary user. Each test of a refusal failed without the fix.

**Cost.** A move by CRIU runs two more scripts in each thread, and reads `smaps` twice more.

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

`/proc` does not show which process has added a `signalfd` to an epoll that several share, so at first that was refused. It pinned any event loop with a `signalfd` that had forked.
But a process that sets the mask of a `signalfd` wakes all that wait for its signals. Each sharer is now made to do that, while the warden watches the epoll (`twin/src/state/signal_watcher.rs`). That process's twin adds the entry,
and after CRIU the same trial must give the same process. Tests: `state::nor_that_of_a_signalfd_in_an_epoll_that_a_child_has_inherited`, which expects a move again, and the one after it.

**Tests.** `carried::by_criu::`, as root and as an ordinary user. Each test of a refusal failed without the fix.

**Cost.** A move by CRIU runs two more scripts in each thread, and reads `smaps` twice more.

# Thousands of sockets, mass moves and Python: what helped and what did not

Date: 2027-01-05. Commits: 17adc0c, 7561aaa. Numbers: `driftline bench workloads/NAME.toml --seed N --json | scripts/figures --groups`, kept in [reports/crowds.txt](../reports/crowds.txt).

Follows [crowds.md](crowds.md) and [large-processes.md](large-processes.md). All three targets are still missed.

## A server with 3,000 sockets

A profile along the time of one move (`perf record --call-graph dwarf`, 30 nodes on four cores) showed two things that need not be in the way.

- **The seal was encoded three times.** It has hardly any data, so the link twice tried it as a small frame, and each try walked all of it. From the seal to its arrival took 9.9 ms at best, and now 5.7 to 6.3.
- **Every writer was told at the commit,** and the few with something to write stood in line behind 3,000 idle ones. Now a write is redirected, and the target asks after the rest a tick later.

With some passes over the references made cheaper, the p99 meeting a move in `many-sockets.toml` went from 144, 131 and 129 ms to 105, 90 and 97, on virtual machines of 8 cores. The changes were measured only together.

**Wrong guess.** That the push only saves time, as a comment says. Four seeds in 10,000 failed without it, with writers that were left waiting. So the source tells them after all if the move is slow to settle.

What is left, in that profile: 6 ms of checks and saving on the source, 6 to seal, 4 to encode, 5 to decode, 3 to commit, and 14 to install and thaw. To reach 20 ms, idle sockets would have to move outside the freeze. That was not built.

## 700 processes in one instant

With only the shared pipe of `rebalance.toml` on four cores, its 204 moves took 2.4 ms of CPU each, about a quarter of it for the keys of first contacts, and the holder was a twenty-fifth of all.
No write was saved while they lasted, though most readers were not frozen. So the wait is the machine's: every hop of a write stands in the kernel's queue behind hundreds of daemons that are busy with moves.
Datagrams were expected to cure it, and did not: 57 to 125 ms, where TCP had once given 43. The two were not run side by side.

**Not built:** a node that finds itself waiting for a core could put off moves that have not frozen anything, by a random time. That helps only where many nodes share a machine, and at the peak it would cost the moves their 20 ms.

## Python

Its moves hung because a successor waited seconds for a core, while the node's own thread, which mostly sleeps, did not. The record now counts a node as overloaded when its programs wait. The full workload still breaks a promise:
the machine is so full that a program does not answer a freeze in 10 s, and that refusal does not name overload.

Making the library cheaper failed. Without its locks in a movable program, its enum and an import, a ninth of the workload took 24.0 s of CPU where it had taken 24.2, in one run each. The profile is the interpreter's, and flat.

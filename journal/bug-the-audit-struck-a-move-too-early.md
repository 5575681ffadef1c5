# The audit struck a move before the phase that it recorded

**Found by** the project's own checks: the round `mid-move-crash` once reported a lost process.

**Cause.** The audit stops a source and a target in turn, and so steps a move to a chosen phase before it kills one of them. A large seal needs several turns.
It judged that the seal had crossed by the queues of the TCP sockets between the two. Links are datagrams, so those queues were always empty.
It then recorded the phase `prepared`, killed a source whose target had only part of the seal, and required the process to live. Only a target that has prepared can keep it.

**Fix.** The audit gives turns until the target's own log says `Prepared` for every process, and records how many that took. The rules are unchanged.
In four rounds it took 0, 6, 4 and 1 further turns, with seals of up to 459,008 bytes, and no process was lost.
Two of those rounds had no finding. The other two ran at a load of 334 on 32 cores, and reported slow moves and stalls.

**Test.** `scripts/audit --plots mid-move-crash`.

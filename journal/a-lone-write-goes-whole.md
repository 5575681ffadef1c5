# A lone write goes whole

**The problem.** From 512 members a node's resting budget is four packets, so a write of 64 KiB on an idle network took four round trips. No size is right both for that write and for all nodes starting at once.

**The choice.** The only waiting peer of a share that is idle and not congested may send 64 packets in one run. Among 520 simulated members the write takes 3.1 ms for 7.1, at a millisecond each way.
With this change alone switched on and off, `full-twice`, `full-uneven` and `shallow-twice` had the same rates and drops.

A study also tried keeping a window that had grown. That raised the drops on `full` from 0.1% to 1%.

**Test.** `a_lone_write_of_an_idle_node_goes_whole`.

**Cost.** If every idle node begins one large write at the same moment, the first burst is 16 times what it was. That was not measured.

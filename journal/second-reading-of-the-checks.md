# A second reading of the checks

**Problem.** A fix can be had by loosening a checker, a scenario or a fault. So every such change since b43c8858 was read again, apart from its writing, and held against the
[limits](../docs/guarantees.md). Where a rule was in doubt, we wrote the broken history. All else below is by reading, unless it says what was run.

## Checkers

| change | verdict |
| --- | --- |
| A read that a waiting stream refuses may have bytes kept | **Too loose; tightened.** Each retry excused as many bytes again, even ones that the sharer had read past. Now it is one grant for each sharer. Two histories in `sharing::` show it. |
| A clean end needs proof | **Too loose; tightened.** Once one sharer had been told, any other could end cleanly: `only_one_of_two_sharers_is_told_of_a_refused_reads_bytes`. |
| An error at the end, after a sharer was lost in a read or just after | Accepted, as limit H. A history records `Skipped` as `WriterLost`, so it would excuse a living writer's being called lost then, too. |
| A neighbour reads kept bytes; a wait beside them is no hang | Accepted, as limit H. It is bounded by node, size and time. |
| A holder that reaches no node may wait | Accepted, as limit I. It excuses no lost byte unless the arbiter forgot. |
| No lost byte passes as known; a bystander's crash excuses no failed recovery; no call stays open in a wait | Stricter. |
| A writer's watch for a loss is timed as its writes are | Accepted. It changes a figure, and no rule. |
| A write with one copy must be getting a second | Stricter, though it takes the core's word for that. |
| The simulator declares the dead before it looks for leaks | Accepted, as limit J, since the history is judged first. It is wider than the limit: any two deaths, or one and any passed end, hide a leak that waits for a dead node. |
| The lab lets a move be refused at a quota | Accepted. The history's checker still wants a cause. |
| An unsaved write counts as touched by any later fault | Accepted, as it changes a figure and no rule, and unread writes always did. It has no bound in time. |
| The watchdog counts processor time | Accepted. |
| Stories | New, so no looser. They count words, and check neither order nor errors. If no reader ends cleanly, only the first write is owed. |

## Faults and workloads

| change | verdict |
| --- | --- |
| The lab's cut of TCP stops links of datagrams too; its wrong MTU is 1,000 bytes, not 1,400 | Accepted, as the old ones would cut nothing. An error is now owed from 600 bytes on. An MTU of 1,400 has one test, and no campaign. |
| The audit's filters | **They had not followed; fixed.** They cut no link of datagrams. Its wrong MTU dropped nothing even on TCP, as it first set the MTU to its own limit. One round of each of the four plots now passes. |
| The audit's aim at a large seal | **Open.** `bytes_unread` asks about TCP, so on datagrams a fault may strike before the seal has left. |
| The lab's wire has a high priority | Accepted. It now adds the delay that it records. |
| A simulated query ends a second after it was asked | Accepted. The real client waits 1.1 s. |
| Simulated lifelines send what has waited at once | Accepted, as TCP does. |
| The simulator's links are channels | Accepted. But the 10,000 seeds of `scripts/test` still take TCP, and only 1,850 others the daemon's transport. Scenarios now take only that. |

## Scenarios and tests

| change | verdict |
| --- | --- |
| Five pinned seeds were removed | Accepted for the three that have scenarios. The other two have none, so nothing shows that their cures last. |
| Reads are tried again after `ArbiterUnavailable`; three ends are `Skipped` | Accepted, as limits C and H. The bytes and the deadlines are the same. |
| Sharers that moved while cut off are staged anew; `CutOff` in place of `Lost` | Accepted, as such a move is refused whole, and as limit J. |
| A dead keeper's name is free after 11 s, not 5 | Accepted. It costs time, and prevents a wrong owner. |
| A scenario began 8 ms later, and so passed | **Not accepted; replaced.** It tries 20 phases, and wants the bytes at each, if need be after `CutOff`. |
| The thousand runs behind a tiny queue were expected to fail again | Taken back: they pass. |
| Other scenarios were fitted to a handshake of one round trip | Accepted. They only stage the same race. |
| Expected failures that a kernel's pipe or socket shares were removed | Accepted. |
| Tests of leftovers, `$TMPDIR`, the jobserver, torn writes, and drains without a stand-in | Accepted. Each keeps its assertions, or has a wider successor. |
| A stage that is cut off leaves its bytes to another sharer | Accepted. The second one's status goes unchecked. |
| A file gets a fixed time, a recipe a trap, and a count of programs leaves the daemon's own child out | Accepted. No assertion is weaker. |
| A test of the lease finds its process before it pauses the nodes | Accepted. The pause still outlasts the lease, and a longer one may rightly cost the stage. That this caused its failures is not proved. |
| Five seeds on channels are expected to fail | They are open defects. In 10000002595 loss of packets alone starts an election. The sweep on TCP shows none of them. |
| Tests run in lanes | Accepted. Plots and seeds are the same. |

## Guarantees

Limits H, I and J are as meant, with two additions that we accept: H covers a read that a waiting stream refuses, and J says what a restart does not free. Neither gives up a byte.
Under C, a write that has been sent now fails as unknown, and loses its writer. That is allowed, but it is an error where there was a wait.

## Arguments that no further fix exists

| entry | verdict |
| --- | --- |
| [Names](names-outlast-a-lease.md) | Accepted for a silence of over a lease. **Not accepted** for the 4 s after the first old node's return: to hold names for a whole lease would fix it, at a cost in time alone. |
| [A new copy](bug-a-new-copy-took-too-long.md) | **Not accepted** as fixed. Bytes that were queued before a pipe was shared escape the bound. The call that shares it could wait, or be refused. |
| [Make's targets](bug-a-recipe-outlives-the-deletion-of-its-target.md) | Accepted for a suspended machine. **Not accepted** for a name that the recipe works out: watching its writes was ruled out only for NFS, and no option but one was built. The chosen guess can rename a user's source. |
| [Temporary files](bug-stages-lost-each-others-temporary-files.md) | **Not accepted.** The entry names the fix. It would cost moves, and a move may be refused, where an answer may not be wrong. |
| [NFS's caches](bug-nfs-hid-a-moved-stages-own-changes.md) | **Not accepted.** Mapped files can be listed too. That was left for its cost, which was not measured, and no test is expected to fail for it. |

The reproduction of a second crash now offers its 200 writes with a timeout, and needs 60 saved. That fills the bound, and crashes, rate and judgement are the same, so it is accepted. On datagrams, one run each with gaps of 5 and 7 s lost nothing, and had all copies within 3.7 s. It shows nothing about bytes that escape the bound.

## Security

| part | verdict |
| --- | --- |
| Dropping NFS's caches | **A hole; fixed.** Root reconfigured whatever lay at the mount's path in a user's own mount namespace, and `cgroup2` or `devpts` would lose their options. The device is now compared, and the five tests on NFS still pass. Any user can still have the caches dropped as often as they like. |
| Passes | No right is gained. One user can fill the 32 pending calls of their machine's address. A command knows only of the revocations from before its pass. |
| Makers of namespaces | No right is gained, if nobody has the reserved ids. Nothing checks that `/etc/subuid` leaves them out. |
| Inherited limits and priorities; a file on stdin | No right is gained. All is done after the change to the user. |
| Channels' keys and goodbyes | No hole found. Name, run and key are signed, no nonce repeats, an echo is no larger than its test, and only the node's own user can share its port. |
| `SECURITY.md` | It agrees with the code. |

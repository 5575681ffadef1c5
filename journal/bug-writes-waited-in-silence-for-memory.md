# Writes waited in silence for memory that nobody would free

Status: partly fixed

**How it showed.** An independent test on real nodes showed two known deadlocks at the default limits, with no fault. A merge of 12 FIFOs with writes of 4 MiB stopped at `shared-budget`, and eight pipelines of one user
delivered nothing at `quota-memory`. No call failed in 30 s.

**Cause.** A write is taken whole, and holds its memory until it is read to its end. The readers of those writes waited for others, which the bound kept out. A hard bound, whole writes and any graph of programs cannot all be had
([the quota](bug-pipelines-deadlock-at-the-quota.md), [the budget](bug-a-new-copy-took-too-long.md)), so one write has to fail. The node did that only where one process both held input and repeated a write.

| option | why not |
| --- | --- |
| Refuse any write that a bound has kept from a waiting reader for 3 s | Slow readers of other streams would cause errors in pipelines that complete. |
| The same, but only while no write of about its size is being read within that bound | Tried, and taken back: see below. |
| **Follow who waits for whom** | Chosen. It misses waits that the node cannot see, but a slow reader causes no error. |

**Fix.** `reference/shut_out.rs` and `process/deadlocks.rs`. The writer asks its inbox once a second. If a reader waits there and a bound keeps the write out, that node finds its *blocked* processes, and sums what they have not read.
If that alone keeps the write out, the third answer in a row refuses it with `EDQUOT`, and names the bound. The older rule of `standstills.rs` stays, since it lets some pipelines through that would otherwise fail.

**What went wrong.** The second option was on `main` for half an hour. An independent test then ran 25 pipelines whose readers paused for 10 s, and 14 writers got `EDQUOT` where all had completed before.
That breaks the promise that a live, stalled reader causes no error. The cost had been known and written down, but had not been held against that promise. That nothing is read is no evidence that nothing will be.

The third option at first refused writes at `shared-budget` too, if one reader of each stuck stream was blocked. Another independent test had a sharer elsewhere that was only busy for 12 s, and got `EDQUOT`.
Every stream under that budget has a reader on another node, of which nothing can be proved, so that refusal is gone. Such a write is [let in with a third copy](bug-a-merge-of-shared-fifos-deadlocked.md).

**Still open.** A deadlock stays silent if it runs through a kernel pipe, a lock, a process with several calls, or the processes of a second node. Its expected failure is in `quotas::`.

**Threads.** A program whose one waiting thread was kept out by the bytes of its own sleeping threads looked like a merge, and got `EDQUOT`. The libraries now say which thread or task makes each read and write, and only the waiting one's streams count as stuck.
To let such a write in, as at `shared-budget`, would have let a user hold 4 MiB for each stream, or 32 GiB at the default quotas.

**Writes that pass through.** A write that a waiting read takes whole frees its memory at once, so it may use the last of the quota, whoever waits for whom. That ends the deadlock of any pipeline whose last stage reads so.

An independent test then found that a merge which had moved was taken for two threads, and that a read which had timed out still let a write through. Both are fixed.
It also found that a thread which is handed a partly read stream, and pauses before its first read, still causes `EDQUOT`: `threads_that_pause_before_their_first_read_cause_no_error` is expected to fail.

**Tests.** `shut_out::`.

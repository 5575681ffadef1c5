# Writes waited in silence for memory that nobody would free

Status: fixed

**How it showed.** An independent test on real nodes showed two known deadlocks at the default limits, with no fault. A merge of 12 FIFOs with writes of 4 MiB stopped at `shared-budget`, and eight pipelines of one user
delivered nothing at `quota-memory`. No call failed in 30 s.

**Cause.** A write is taken whole, and holds its memory until it is read to its end. The readers of those writes waited for others, which the bound kept out. A hard bound, whole writes and any graph of programs cannot all be had
([the quota](bug-pipelines-deadlock-at-the-quota.md), [the budget](bug-a-new-copy-took-too-long.md)), so one write has to fail. The node did that only where one process both held input and repeated a write.

| option | why not |
| --- | --- |
| Follow who waits for whom | A program can wait through a kernel pipe, a lock or another node, and the node sees none of those. |
| Refuse any write that a bound has kept from a waiting reader for 3 s | Slow readers of other streams would cause errors in pipelines that complete. |
| **The same, but only while no write of about its size is being read within that bound** | Chosen. Smaller writes have room of their own, so their flow says nothing. |

**Fix.** `reference/shut_out.rs` and `budget/turnover.rs`. The writer asks its inbox once a second, since only that knows whether a reader waits, and either node may be the full one. An inbox tells its writers' nodes once a second that a large write is being read,
as a receipt comes only at its end. The third answer in a row refuses the write with `EDQUOT`, and names the bound.

**What went wrong.** The first form counted sweeps, but each suspicion brings one forward. A duplicate that was to wait 3 s by the same means was refused after 1.6 s, which showed it.

**Cost.** If large writes fill a bound, and *all* their readers pause for over 3 s while another stream's reader waits, that one's write now fails where it used to wait.
While another stream of the same user carries writes of an eighth of the size or more, a deadlock is not reported. The older rule of `standstills.rs` stays, since it lets some pipelines through that would otherwise fail.

**Tests.** `shut_out::`, `quotas::pipelines_on_one_node_are_told_if_their_middle_stages_write_more_than_fits` and `recopying::if_each_has_a_sharer_elsewhere_the_write_that_they_stop_is_told_why`.
The last two were expected to fail, and asked for progress, which no rule can give. They now ask for the refusal, within 5 s.

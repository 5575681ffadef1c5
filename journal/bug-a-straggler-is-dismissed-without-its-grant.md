# A straggler was dismissed while its last grant was in doubt

Status: fixed

**How it showed.** A sharer's read had been granted all that was in the queue when its node was paused or cut off for over 4 s. Another sharer was left. The read failed, and no later read got those bytes: only `recover` did.
If the grant had arrived after all, `recover` gave its bytes a second time.

**Cause.** The grant is set aside when its reader is given up. While the stream had another reader, only bytes in the queue counted as a reason to keep the straggler's seat. Without it the straggler could not claim, retract or confirm the grant.

**Fix.** A straggler keeps its seat while its grant is set aside, until its node has restarted.

**Tests.** In `stragglers::`: `a_paused_read_gets_a_missing_grant_that_emptied_the_queue`, `the_grant_of_a_refused_read_rejoins_a_queue_that_it_emptied`, `the_last_grant_that_a_straggler_turns_out_to_have_had_is_not_recovered`.

**Cost.** If such a sharer's machine falls silent for good, its seat and its grant stay until the node restarts or another sharer recovers the bytes. So long the stream is not pinned, and outlives its last reader.

# Both checkers passed lost bytes

Status: partly fixed

**How it showed.** Forty histories that break a promise were written by hand, and all passed: 31 in `lab/history` and 9 in `audit/`. In one a FIFO's only reader lost
1,000 saved records to one pause. The product did just that on real nodes, and no test noticed.

**Cause.** Saved bytes were owed before a clean end and before a lost writer, but not before any other error, so whatever excused the error excused the bytes.
Other excuses had no bound in time: a dead sharer's read, records lost with a machine's power, an opening that was once slow, and the matchers of known failures.
The workloads did not ask either. No FIFO had one reader that left bytes unread, no TCP peer read slowly, and no fault was aimed at a stream's copies.

**Fix.**

- A living reader is owed every saved byte before any ending (`check/owed.rs`, and `_witness` in the audit). [history.md](../docs/history.md#when-saved-bytes-are-owed) has the exceptions.
- Each of those excuses is bounded. Each descriptor's lateness is judged by itself, which uncovered a late error that a matcher had hidden.
- Limits D and E are known failures, and so count as broken promises.
- The simulator has *sieges*, the seeds from 3,000,000,000 on. The tests run 1,000; [a few of those beyond](seed-sweep.md) meet an open defect. Its finale waits for queued datagrams.
- The audit has lone, polling and interrupted readers and a slow TCP server, and plots for wrong MTUs, long pauses and restarts of the arbiter.
  On `ea31892` it now finds the lost FIFO, the door that drops bytes, and the killed worker's clean close, each in one round.

The new rule for writes whose records were lost with a machine first accused a sound run, in `machines::a_machine_loses_its_power_and_its_records…`. A relay had read such a write and passed it on,
so its only write on record was to the next stream, and it counted as misrouted. Now only a write that began before the read shows that the bytes belong elsewhere.

The new excuses were then narrowed. The wait for a verdict had covered both sides of a cut, and a reader beside its holder. A forgotten verdict had excused the bytes
of a stream that needed none. The known loss after a move had covered a gap, and a reader that had moved to the standby.

**Tests.** `lab/history/tests/checker/strictness.rs` and `audit/strictness.py`.

**What the checkers still let through.** After a forgotten verdict, only a further crash excuses a `recover` that fails, but any on a node that the stream depends on does. A run with a small budget counts as overloaded throughout, so it checks no wait.
A crashed keeper's name may be stale for 11 s. The audit does not know which inbox is which stream's, so it counts the copies of all that were held beside a reader.
Two histories in `strictness.rs` are expected to fail: one of the small budget, and one of an end that loses its bytes to a fault near its message.

`check/stalls.rs` used to excuse more than limit C does: the wait of a stream with no saved bytes, or with no reader. It no longer does, and it requires a stream that waits to refuse new calls.
Three planted histories show that. In one run in 300 the narrower rule then found a holder that refused calls with `ArbiterUnavailable` a moment before it gave an empty stream up. And one whose
standby had said that it was gone waited with an empty stream for as long as the arbiter was away. Both now end the stream with `Lost`: `no_verdict::a_winner_with_no_saved_bytes_does_not_wait_for_its_second_verdict`.

The audit now asks the same (`Harm._may_have_bytes` and `_silent_waits`), also across a cut, and its cast has a shared pipe that is empty all through the fault. Four rounds in `audit/strictness.py` show the two rules.

The audit's readers used to stop at `CutOff`, so the bytes that are kept for them were never owed. They now read on after the healing, and if nothing has died every saved byte must be read (`Stream._has_read_on`).

**Cost.** An empty shared stream whose holder fails just as the arbiter goes away now ends, as limit C says, where it used to wait.

**Loans.** Only another reader's loan now excuses a poll that finds nothing, and a borrower explains skipped bytes only once it may have been lost. One rule was too strict: a read long after the last close had a second,
though it may rightly wait two for another reader's loan. It now has three in just that case. The simulator's count of copies passed over lent writes: a loan that was made before its stream was shared has one copy
if it goes back before the standby is seeded, and to count it failed 6 of 2,000 sound runs. It now requires that a copy is being made in that very step. No reader elsewhere can use the stream before it is there.

**A second reading** of the checkers, by someone who had not written them, found these. Each now has a history in `strictness.rs`, `excuses.rs` or `audit/strictness.py`, sound and broken.

- An end in a message could be lost to any crash near it. Its sender now counts only until the message is saved, and a sharer only if it may have had the message (`check/adrift.rs`).
- Two readers that both got `Lost` excused each other, since the bytes might have stayed with the other. So [a run](bug-a-salvage-beside-an-unanswered-swap.md) passed in which saved bytes went with no node dead.
- Any fault of another sharer's node, however brief, let a reader count as its heir. Now that sharer must have been out of touch for long.
- Any wrong MTU was taken to pass a bid. It must leave 1,000 bytes.
- The audit let a move be refused for the verdict of a stream that its process had closed.

One rule was too strict, and accused seed 3071002714: a reader that is cut off from the standby of a dead holder rightly gets `CutOff`, as the bytes are kept for it. `Lost` is still a violation there.
The narrower rules fail no seed that passed before, in 110,000 plain runs and 9,000 of the other kinds.

**A third reading** followed [a loss on real nodes](bug-a-clean-end-hid-a-refused-reads-bytes.md) that both checkers had passed. Each of these has a history too.

- One read's bytes could vanish with any sharer that got `CutOff` or `Lost`, though it lived and read on. The audit also counted them as delivered if another sharer recovered them after the end.
- Any refused read explained `Skipped`, and let its sharer read behind another, even for bytes that were written a minute later.

**No known issue excuses a loss.** The audit passed the last saved bytes of a reader that had just moved, as a known issue. That matcher is gone, and the round that was its sound example is now
a broken one: `test_the_last_bytes_are_lost_to_a_fault_that_struck_just_after_a_move`. A `recover` that fails is excused only by the crash of a node that had one of the last copies,
and no longer by that of a writer's or a sharer's: `a_recovery_fails_after_the_crash_of_a_node_that_had_no_copy`.

**`Skipped` and a lost writer were one word** in a history, so a sharer's death excused calling a living writer lost, and the other way round. The core's calls are now recorded with the exact error, and each needs its own cause:
`an_end_blames_a_writer_for_a_sharers_death_or_a_sharer_for_a_writers`. Older histories, and those of real client programs, keep the common word.

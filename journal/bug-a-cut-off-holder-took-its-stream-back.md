# A holder that was cut off took its stream back

Status: fixed

**Found by** the simulator's [faults that last](faults-that-last.md), in seed 40000000048 and in fresh seeds with a long queue, of which eight in 200 showed such errors.

**How it showed.** A holder reached only the arbiter. A writer and a reader on healthy nodes got `Lost` or `Unknown`. In one run the stream changed hands 22 times.

**Cause.** The standby was nominated, and began to make its second copy. The outbid holder had lost it, so it bid in the next round at once, and won if that copy took longer than its own news of the verdict.
It could make no copy, so the other won the round after. Each change sent the ends to a node that they could not reach. A quick network hides that, unless the queue is large.

**Fix.** An outbid copy that has lost the winner bids only once some node has echoed a ping of full size. Until then it only inspects the verdict, and tells its own callers that the stream waits.
It bids as before if the winner is dead or off the roster, or no third node can be alive.

**Tests.** `rival_standbys::a_holder_that_is_cut_off_does_not_take_its_stream_back_from_the_winner`.
`polling::two_nominees_that_have_outbid_each_other_outlast_a_forgotten_verdict` had relied on this duel to reach its rounds. Each copy is now let out of its cut until it is nominated, and the rest is as it was.

**Cost.** A takeover from a winner that is lost waits one round trip more.

**Tried, and left out.** The same rule for every standby with saved bytes and a reader elsewhere cures `patient::a_sent_write_outlasts_a_cut_of_a_standby_that_has_the_arbiter_back_first`.
But four of the checks' seeds then had calls refused with `ArbiterUnavailable` for no cause that the checker knows: 4418, 1000001239, 3000000363 and 3000000600.

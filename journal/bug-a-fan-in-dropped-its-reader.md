# A reader of many streams was dropped, with its saved bytes

**Found by** an independent check of clients' records against the promises.

**How it showed.** With no fault, a Python server with 40 uploads in pieces of 4 MiB was dropped within 2 s: 151 MB were saved, and it got 63. So was a reader of 12 streams that computed for 2 s.

**Cause.** The core frees a read's bytes when it answers, which lets the next write in. The answer then lay in the client's encoder, where only the dropping of clients bounded it.

**Fix.** Those bytes go back on the core's books, as queued bytes of the same account, so writers wait as for any slow reader. That covers the streams that are kept on the reader's node.

| also considered | why not |
| --- | --- |
| Reserve each read's size when it is made | A thousand idle reads would take all the room. |
| Have the core make no claims for a client that is behind | It bounds one client, and not a user's 256. All its reads would also fire at once when it catches up. |

Those books held back only writes into queues on the same node. A second independent test lost 132 of 192 MiB from 48 FIFOs that were held elsewhere.
So a claim on another node now waits its turn while its account's untaken replies, and what its open claims may bring, would pass 1.25 quotas. A read that only waits for bytes has no open claim, and takes no room.
To shrink the claim instead would have cut a sharer's records, and a message comes whole.

A third independent test stopped 80 readers, each in one blocking read, and lost 18 of them: their queues had come to their node, where no read waited for a turn. Nor had a read that does not wait, or a straggler's.
Now every read of a user asks for room. Past 1.5 quotas of untaken replies none is served, and one that may not wait is refused as `Overloaded`. So no user's client is dropped for its replies any more.
At first nothing bounded the sum, and 250 users made a node hold 2,489 MiB. Once all users' replies pass the budget, a user who has any now gets no more.
That rule also stopped the user's healthy programs from reading bytes that were on their own node already, though such a read adds nothing to the books. What made the replies grow was the queues that came to the node.
So it now declines those. A read whose queue comes all the same, by a swap, still counts as distant, and other local reads wait only past 2.5 quotas (`quotas::untaken_replies_keep_further_queues_away_and_hold_up_no_read_of_those_that_are_here`).
That change at first exempted local reads by offset, which do add to the books, and left out the sum of all users. An independent test made a node hold 3,143 MiB.

An administrator's client is still dropped, at the budget plus one largest reply for each descriptor, which takes more reads at once on one stream than any library makes.

**Tests.** The first two of `security::fan_in`. With 9078b33a the writers got `Lost`. The next two have the streams elsewhere. `quotas::no_read_brings_more_while_replies_lie_untaken_far_beyond_the_quota` has the reads that do not wait.

**Cost.** None measured. A stalled reader can now use up its user's quota, as its queues always could, and hold up that user's other reads of distant queues.
So do 20 claims on a silent node, for 0.9 to 4 s in an independent test. `quotas::claims_on_a_silent_node_hold_up_no_read_of_another_stream` is expected to fail.

# A clean end hid the bytes of a read that was cut off

Status: fixed

**How it showed.** Found by random stories of a shared pipe in the simulator, and by a tester of the core, on real nodes, with one cut of 7 s. A sharer's node was cut off while bytes were on their way to its read, and another sharer read later bytes.
After the cut that node said that the bytes had never come. The other sharers then got a clean end, though no program had had them.

**Cause.** The grant was set aside as maybe delivered, which only the status reports. The word that it had not been delivered changed nothing, unless it could rejoin the queue.

**Fix.** Such a grant is marked as not delivered. `recover` gives it to any sharer, and until one has taken it the stream ends with `Skipped`.

It is also kept for the sharer whose read was refused, which has had no later byte. That one's next reads get it before anything else, in parts if they ask for less. It cannot rejoin the queue, since
another sharer would then see the stream out of order.

On real nodes that was not enough. A node that hears nothing closes its links, the holder took that for a crash, and dismissed the sharer with its grant in doubt. Now only a restart of its node does.

So a read can get earlier bytes than another sharer's that returned before it began, or follow that one's end. Both checkers now count such a read from the start of the refused one, up to as many bytes as that had asked for.

**A clean end needs proof.** At first a sharer that reached the end during the cut still got a clean one, since the holder cannot know yet whether the grant has arrived. If the other then closed, nobody heard of the bytes.
To hold that end back would let one sharer's fault stop all the others. So anything that is set aside now makes the end `Skipped`, also the unconfirmed grant of a sharer that has died.
That is an error for bytes that may have been used, which is the lesser harm. Both checkers now reject a clean end that comes before such bytes are read or recovered.

The bound of 256 grants that are set aside could drop one that was kept for a living sharer. It now drops only those that nobody can claim.

**Tests.** `found::returns::no_clean_end_hides_the_bytes_of_a_read_that_was_cut_off`. In `stragglers::`: `the_grant_of_a_refused_read_does_not_go_back_behind_later_bytes`,
`the_grant_of_a_refused_read_outlasts_the_other_sharers`, `the_grant_of_a_refused_read_is_kept_for_a_sharer_whose_node_has_hung_up` and `an_overtaken_grant_is_read_in_parts_and_in_order`. `no_clean_end_comes_while_a_refused_reads_grant_is_in_doubt`.

**Cost.** A loan of such bytes cannot go back. A sharer whose node crashes in a read keeps its seat until that node restarts or the bytes are recovered, as after a loss of power.

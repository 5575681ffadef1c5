# A standby that had missed a swap made a salvage of a living stream

Status: partly fixed

**How it showed.** In 48 of 2,500 runs that struck cuts and restarts of the arbiter just as a holder with two standbys swapped. After the cut, one sharer recovered bytes that another read,
or every copy made a salvage of its own: the reads got `Lost`, and each sharer recovered the same bytes.

**Cause.** A standby that has missed the swap asks the old holder's node whether it is still wanted. That node held its answer back only while it had a tombstone, which goes once the references
have moved on or the new holder is lost. Then it said that it knew nothing, though it had a copy. With no verdict to be had, the standby took the stream for dead.

**Fix.** While a handover has had no answer, its sender repeats it and tells the standbys that it names nothing. Afterwards, while it has a copy and does not miss that copy's holder,
it says that the inbox is held, so that the standby makes no salvage. Six of the 2,500 runs still fail.

**Left.** The old holder may have given its copy up by then, and remembers nothing. The new holder knows, but is not asked. The bytes are still read, once and in order; `recover` gives them too,
as maybe delivered. No fix has been tried, for lack of time: the new holder would have to tell each standby that it has gone on without, when that is back and before it has asked.

**Tests.** In `found::losses::`: `a_standby_that_missed_a_swap_makes_no_salvage_of_a_living_stream` and `a_handover_that_a_long_cut_has_held_up_goes_before_any_salvage`.
`a_standby_that_missed_a_swap_makes_no_salvage_though_the_old_holder_has_no_copy` is expected to fail.

**Cost.** None in format or speed.

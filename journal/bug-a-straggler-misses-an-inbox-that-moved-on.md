# A reader that was back from a cut missed an inbox that had moved on

Status: fixed

**How it showed.** A sharer was cut off or paused for long, and meanwhile the inbox left both nodes that it knew of. If it read as soon as it was back, it got `Lost` in place of its saved bytes.
So did a read that had waited beside a holder which was outbid meanwhile, and in seed 3060010878 one beside a standby that lost to another.

**Cause.** No tombstone is kept for a straggler, which may never be back. The new holder asks after it, but only once a second, and its search was over by then.
And a reader remembered only the first node that it had turned away from. If that was dead, it took the stream for lost, though the winner was only out of reach.

**Fix.** A holder with such a straggler publishes its address in the directory, where the search looks too. A read that has waited for a verdict always gets that search,
and a reader that waits with an outbid copy remembers the winner.

**Tests.** In `found::losses::`: `a_straggler_that_reads_as_soon_as_it_is_back_finds_an_inbox_that_has_moved_on`, `a_reader_whose_standby_has_lost_remembers_the_winner` and
`a_reader_beside_a_holder_that_is_off_the_roster_gets_its_bytes_from_a_standby_that_drains`.

**Cost.** The protocol has changed. Such a holder sends up to eight small frames a second, and a search asks the directory every 50 ms for under a second.

# A crowd of readers hears of a loss late

Status: fixed

**Found by** an independent test of the core on real nodes.

**How it showed.** The only writer of a FIFO with 8,000 readers was cut off. The last reader had its error after 9 to 12 s, where 5 s are promised.

**Cause,** by reading. Each reader asks the holder about the suspect, and then claims the end. The crowd's throttle charges each of those messages a look at every seat, so the claims alone take 3.2 s.

**No fix has been tried.** The questions change nothing, and could skip the throttle. The claims cannot, since the first of them ends the stream on both copies. The end would have to go to each node once, for all of its readers, which is a new message.

**Test.** `many_calls::and_so_do_thousands` is expected to fail.

## The fix

No new message was needed. Only the first claim of the end changes anything. While the ledger has had no command since, every further claim has the same answer, so the holder gives that at once and charges nothing, as it now does for the questions.
That test passes, and [the table of crowds](crowds.md) has the times on real nodes.

# A dead sharer blocked the drain of every node with a copy of its stream

Status: fixed

**How it showed.** Found by a tester of the fix for [a refused read's bytes](bug-a-clean-end-hid-a-refused-reads-bytes.md), on real nodes. A sharer's node died and stayed off, and the other ends closed in good order with bytes unread.
No node with a copy could be drained, nor any to which a copy was handed, until the dead one had restarted. The bug is older than that fix, which made it more common: a sharer whose daemon is killed in a read now keeps its seat.

**Cause.** The holder of a broken pipe demotes no standby while a process has a seat, so that one is left to tell the writers. A straggler's seat counted too, and that stays until its node is back.

**Fix.** A straggler's seat no longer counts. Its bytes keep a holder and a standby, as they do when the last reader was lost.

**Test.** `stragglers::a_straggler_of_a_broken_pipe_holds_up_no_drain`.

**Cost.** None.

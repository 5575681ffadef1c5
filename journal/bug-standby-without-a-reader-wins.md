# A standby with no reader won, and dropped the saved bytes

Status: fixed

**How it showed.** The node of a FIFO's only reader was paused or cut off for six seconds. The reader got none of its saved bytes, though they lay on its own node.

**Cause.** The standby bid whenever the holder was silent. It won, lost the last reader's node and dropped the queue. The deposed holder dropped the other copy.

**Fix.** While every reader is at rest on the holder's node, the holder pins the ledger. A pinned standby never bids, and the holder may drop it without a verdict.
Any other standby bids only once a reader away from the holder has answered it. Merely not to bid while every seat names the holder was not enough for the holder to go on alone:
a reader can leave, set the standby bidding, and come back. [succession.pml](../models/succession.pml) checks the pin.

**Test.** `surviving_copy::a_fifo_keeps_its_saved_bytes_through_a_pause_of_its_only_readers_node`, and `readers_on_the_holders_node_get_their_saved_bytes_after_a_fault_of_that_node`.

**Cost.** The protocol has changed. The first reader to leave the holder's node waits one round trip for the unpinning. After the crash of a holder with all its readers, no takeover makes the FIFO's name
usable after 2 s. An opening that finds that node lost has the arbiter end its lease instead, after about 5 s.

# A passed end was sought on the wrong node, and lost with no fault

Status: fixed

**How it showed.** A descriptor came out of its message, and its first write failed as `Unknown`. No node had failed: one link was slow, and the carrier's reader had moved.

**Cause.** A keeper of a passed end names the next one from what it knows, and that node's "gone" is final. Two guesses could be wrong.
The carrier named the node from which its reader confirmed the read, though the reader had read it elsewhere. And a sender named the holder that gave it its receipt, though that had got the carrier only after the read.

**Fix.** A grant remembers where it was last claimed. A ledger remembers where its last 506 passed ends were read, which is as many as one write can pass, and a node does so for 4,096 ends of carriers that have left it.
A node that is asked in error then says where to ask next. Both memories were bounded by count at first, which [lost ends](bug-passed-ends-were-forgotten.md).

**Tests.** In `found::parcels::`: `a_passed_end_is_sought_where_it_was_read_though_the_reader_confirms_from_elsewhere`, `a_passed_end_is_found_though_its_carrier_moved_on_after_it_was_read` and `…_moved_on_twice_after_it_was_read`.

**Cost.** The protocol has changed. The ledger of a stream that passes descriptors is up to 12 KB larger.

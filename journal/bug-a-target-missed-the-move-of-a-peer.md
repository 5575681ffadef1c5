# A move's target missed the move of a peer

Status: fixed

**Found by** 110 runs of the workload of `campaigns::kills_between_seal_and_settled`, five or seven at once on four cores. Six had a late error, and two of those had this cause.

**How it showed.** A writer and its reader leave one node at the same time. The reader's target dies, and the source dies before the writer has asked it anything. The writer's error came a whole deadline after the second death.

**Cause.** The source gave the reader's new address to its own copy of the writer's cargo. The target's copy went on naming the source.

**Fix.** The source tells the target at once, and again with the commit, since a target that is not yet prepared has no cargo to change.

**Test.** `news_in_moves::a_writer_that_left_with_its_reader_knows_where_that_went`, which failed before.

**The other four runs.**

- In three, a source died just after its target was prepared, which on those cores had taken 0.5 to 1.7 s, and a peer's deadline passed meanwhile. The guess that such a seal should be urgent was wrong:
  `news_in_moves::a_source_that_dies_just_before_a_peers_deadline_puts_no_loss_off` passes with no change, with errors after 4.84 s at most. So they count as [a starved node's late report](bug-a-starved-node-reports-a-loss-late.md).
- In one, [a stream ended while its writer was sealed](bug-a-sealed-writer-missed-its-streams-end.md).

# A Python duplicate took a loss for a close

Status: fixed

**How it showed.** In an independent test of the core, a reader called `fileno()` and then `dup()`, and its writer's node was killed. One stream got `WriterLost`, and the other a clean end.

**Cause.** Streams that share a `fileno()` share one descriptor of the node, which reports a loss once. The library gave that to whichever stream read first. So it did with `Skipped`,
and a duplicate that was made after its original had heard of the loss heard nothing. The Rust library has no shared descriptors.

**Fix.** The descriptor's lane keeps the loss, and each stream notes whether it has had it.

**Tests,** in `test_fileno.py`: `test_each_duplicate_after_fileno_hears_of_a_loss_once` and the one after it.

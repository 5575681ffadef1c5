# A forked child of a Rust program closed its parent's streams

Status: fixed

**How it showed.** A child that was forked without an `exec` returned from `main`. Its parent's reader had a clean end in the middle of the output.

**Cause.** The child dropped its copies of the stream and the node, and so sent `Close` and `Exit` on the connection that it shares with its parent.

**Fix.** A drop does nothing in any process but the one that joined the node.

**Test.** `endings::what_a_forked_child_drops_stays_open_in_its_parent`.

**Cost.** A program that joins its node and then goes on as its own child must end its streams with `close` or `exit`.

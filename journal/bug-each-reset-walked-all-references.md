# Losing hundreds of peers stopped a full node for seconds

Status: fixed

**How it showed.** On a core with 99,000 references, each reset or loss of a peer took 8 to 11 ms, whether or not anything named that peer. The daemon takes all such news in one turn, so a thousand peers would have had the watchdog abort it.

**Cause.** Each walked every reference, inbox and mirror.

**Fix.** `by_node.rs` indexes those three tables at the first reset or loss, and drops the index at the next sweep. A mirror is indexed by its holder and by the readers that seek it. The order of the work is as it was.

**Test.** `the_table_is_walked_once_for_all_nodes_and_changes_are_found`.

**Cost.** A single reset costs about as much again as before.

# A node that was out of descriptors kept its callers waiting

Status: fixed

**How it showed.** A program that joined such a node waited without a word, and so did the node's log. Commands ran into their timeouts.

**Cause.** The node could not accept the connection, and so could not refuse it either. It stayed in the kernel's backlog.

**Fix.** Each of the node's two Unix sockets keeps a spare descriptor. The node gives that up for a moment to accept the caller, tells it the reason, and logs that.
If another thread takes the place in that moment, callers wait until any descriptor is free again. Clients of a door still wait in its backlog, as they do at its other limits.

**Test.** `hostile::a_node_that_is_out_of_descriptors_says_so`, in `crates/cli/tests/clients`.

**Cost.** Two descriptors.

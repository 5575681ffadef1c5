# The local API, and how the library waits

Date: 2027-01-04. Commits: `5811cd1`, `f2648e2`; entry in `1cdf6f5`. Numbers: `cargo bench -p driftline --bench peers`.

**Problem.** One protocol has to serve Rust and Python, add as little as possible to a write's round trip, and let no client hurt the node.

**Frames.** The control API's postcard would have made the order of the core's enums a public protocol, and pyo3 would have made `pip install`
need Rust. A frame is a kind, some `u64`s and some bytes, which `struct` reads in two calls. A test compares Python's copy of the numbers with the
node's. Calls are numbered by their order, as the host numbers them anyway, so nothing is translated and a call in flight keeps its number in a move.

**Waiting.** A reader thread would add a wake-up to every reply, and in a profile of the daemons under a client's writes the two largest entries, 23%
together, were already the scheduler's and a lock release in the kernel. So each operation is written once as a future, and a blocking thread polls it and
reads the socket itself. `strace` shows three system calls for a blocking write (`sendmsg`, `ppoll`, `recvfrom`), with the data sent from the caller's
buffer; a large read goes into the caller's buffer, but for its first 32 KiB. The node asks for a client's writable edge only while it is behind, since a
Unix socket has one each time that its peer reads. It reads once more than it needs to, until `EAGAIN`: a client's last frame and its death can share one edge.

The first run of `cargo bench --bench peers` (two rounds, at a load average above 50, where the bare path's own rate differed by 1.7 times between them) gave a p50 of
1.28 times the bare path's at 4 KiB, 1.33 at 64 KiB, and 2.8 to 3.0 at 1 MiB and at 64 B. Many 4 KiB writes in flight were 23 times as fast as one.

**Cancelling.** A read's reply goes to its descriptor and not to its caller, so dropping a future loses nothing. The drop also cancels the call, so that an
idle sharer does not take another's bytes.

**Bounds.** The core takes one write on every stream however full the node is, so a client with many pipes could fill its memory: the node
counts each client's calls itself. Its refusals go through the core as calls that fail, for a reply that bypassed the core could follow a freeze and be
missing from the saved state.

Two first attempts were wrong. Dropping whoever holds most when frames fill their allowance, as the control API does, would have dropped honest clients
as soon as 33 of them wrote 4 MiB at once; large frames now wait, and only a stalled client is dropped. And with one bound for all calls and 4 MiB of
writes ahead on each stream, eight stalled readers stopped every other stream of the writer. Writes that queue behind others now get half the room, and the
library runs 512 KiB ahead, since the node's window is 256 KiB anyway.

**Left open.** References and the budget are the node's, with no quota for each user. A client can use up the references by passing descriptors in
messages that nobody reads.

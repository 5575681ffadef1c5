# The interface for a balancer

Date: 2027-01-04. Commits: `1bee504`, `3df88cc`. Numbers: the command was not recorded.

**Problem.** A balancer outside Driftline needs loads, events and many moves at once, in whatever language its authors use.

- *The control socket.* It is fast, but its encoding is positional and changes with the protocol's version.
- *An HTTP API.* It needs its own way to know who asks. On the control socket the kernel says so.
- **The commands, with JSON.** They have that already, and reach every node through the local one. A round costs a few process starts, where loads are averaged over seconds.

Only the last was built. Nothing was added to an idle daemon: the feed is made in the command, from one subscription a node and the roster, which it reads twice a second.
Nothing is buffered for a reader that is away. The feed says instead from when to when it has missed nothing of a node, and the reader lists that node again.

A batch is not atomic. Moves are independent in the protocol, and one that failed is better planned again from a new picture than rolled back. `from` makes a move
conditional, so that two balancers, or one with an old picture, cannot drag a process from where the other has just put it.

**Measured** on seven nodes with 1,200 simulated processes, in a development build on a busy machine: after an empty node had joined, the example moved 164 processes
within 12 s, its longest batch taking 0.21 s. The nodes went from between 0 and about 19 MiB/s each to between 12.0 and 13.5. It has not been run at 2,000 nodes.

## The protocol's version

Mixed builds once stalled a soak, because a format had changed and the version had not. Golden frames would catch only the variants that someone had thought to write
down, and a schema taken from serde needs a value of every variant too. So a test digests the *text* of each serialisable type, and `cargo xtask protocol` records
the digests and raises the version. It also trips on a rename, which costs one command. It misses aliases, and framing that is written by hand.

# Two errors in a row were timed as one of 7.6 s

Status: fixed

**How it showed.** `partitions.toml` with seed 867229145 reported an error 7.6 s after its fault, and no violation. On 32 quiet cores all of six runs did: 7.45 to 7.90 s, for one to six errors of about 17,500.

**Wrong guesses.** We took it for a sharer on the smaller side that waits until the healing, and then for a starved node. But all were watches for a loss, by writers of private pipes, on one node in each run.
Eight nodes with 300 pipelines and one isolation did not show it, idle or busy.

**Cause.** Three stages of one pipeline were on the node that was cut off. The third was told of its lost reader after 3.8 s, and exited. The second had a write that the third had read, and that waited for a second copy.
It was told 4.0 s after that exit. Its own peer was never out of its reach, so no rule counted from the cut, and that was right. But the figure in the report did count from there, for want of a better start.

**Fix.** A writer's watch is timed from the moment at which it was surely without a reader, as its writes already were.

**Test.** `facts::a_writers_loss_is_timed_from_the_close_of_its_reader_on_the_same_node`.

**What is left.** A write between two processes of an isolated node cannot be saved, and waits until the healing unless it has a timeout. That is [why `run` waits there](bug-run-waits-in-silence-on-an-isolated-node.md).

# A drain of the node of `run` dropped saved writes from its output

Status: fixed

**How it showed.** With output that came every 10 ms or so, 33 lines were missing after 600 drains of the node of `run`. Every status was 0, and nothing was said. Found by a tester of the clients, on real nodes.

**Cause.** `run` leaves its streams with a stand-in and exits as a process of that node, while its other threads have reads in progress. An exit throws away the bytes that such a read brings.
A stage's report, or a token of make's, could go the same way.

**Fix.** `run` first has those reads called off, with `Stream::refuse_reads`, and waits until each thread has its result. It exits only then.

**Test.** `drains::no_line_of_a_sparse_output_is_lost_while_run_leaves_its_node`, in `crates/cli/tests/programs`.

**Cost.** One more method in the blocking library.

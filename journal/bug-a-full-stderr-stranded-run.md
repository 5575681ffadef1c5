# A full stderr kept `run` from coming back after a drain

Status: fixed

**How it showed.** `driftline run 'seq 3000000' 2>&1 | less` ended with status 125, and without most of its output, ten minutes after its node had been drained for 3 s. Found by a tester of operations, on real nodes.

**Cause.** The thread that leaves a drained node, and fetches the streams again, also wrote the notes. It waited at the full pipe until the stand-in gave up. An earlier note held up the drain itself.

**Fix.** `run` and `sh` queue their notes for a thread of their own, and wait for it before they exit. After a signal that ends a command they wait a second at most.

**Test.** In `crates/cli/tests/programs`: `drains::run_leaves_its_node_and_comes_back_though_nobody_reads_its_stderr`, `drains::an_interrupt_ends_run_though_nobody_reads_its_stderr`.

**Cost.** One more thread. Notes wait in memory while stderr is full: with `--verbose`, a line for each move.

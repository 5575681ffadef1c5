# After an interrupt, a recipe outlives the deletion of its target

Status: partly fixed

**How it showed.** `make SHELL=driftline` got Ctrl-C while its node was drained. A recipe that appended to its target every 0.1 s made it again after make had deleted it, in 3 runs of 4,
and the next `make` called the fragment up to date. It happened once with no drain too, on busy cores. Found by a tester of operations, on real nodes.

**Cause.** Make deletes its targets first, and waits for its children afterwards. The signal takes time to reach the recipe's node, and a `run` that waited after a drain looked for one only every 200 ms.

**Fix.** A signal now ends that wait at once.

**Open.** The signal's trip remains, and no wait in `driftline sh` can come before make's deletion. If the drained node has been stopped too, nothing can carry the signal: `run` warns, and the stages run on for up to ten minutes.

**Test.** In the crate `cli`, `an_interrupt_ends_a_pause_at_once`. Expected to fail: `drains::an_interrupt_ends_the_stages_though_the_node_of_run_is_stopped`.

**Cost.** None.

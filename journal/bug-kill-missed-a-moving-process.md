# `driftline kill` missed a process that moved

Status: fixed

**How it showed.** Under `--churn 20`, up to half of all kills failed with `does not run on this node`, and the process lived on. Found by a tester of operations, on real nodes.

**Cause.** The command found the process, and asked that node once. Its look can also miss a process that moves between the answers of two nodes.

**Fix.** It follows the process to the node that the refusal names, or else looks for it again. A look that finds nothing is made twice. `run` ends its stand-in in the same way.

**Test.** In `crates/cli/tests/programs`: `moves::kill_follows_a_stage_that_moves`.

**Cost.** An id that names no process takes two looks to refuse.

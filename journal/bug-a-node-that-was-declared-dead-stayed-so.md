# A living node that was declared dead stayed so

Status: fixed.

**Found by** an independent test of the operator's tools. `declare-dead` took a node that was only cut off, with no `--discard`. It rejoined, and `status` was healthy. At its next cut its readers lost all their saved bytes.

**Causes.** The command asked for `--discard` only if some node missed that run. And nothing ever took a declaration back.

**Fix.** Any death that is not proved needs `--discard`. A run that enters the roster again is no longer held dead, by the core or by jobs' keepers. What was given up meanwhile stays lost.
To stop such a daemon would have made the declaration true, but would have killed its programs.

**Test.** `declaring::a_node_that_was_wrongly_declared_dead_keeps_its_later_bytes`.

**Cost.** None.

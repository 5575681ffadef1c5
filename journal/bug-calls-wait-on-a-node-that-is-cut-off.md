# Calls wait on a node that is cut off

Status: partly fixed

**How it showed.** In an independent test of the core, `dup` of a plain pipe's end waited for all 20 s of a cut, also after a read on that node had reported the loss.

**Cause.** A duplicate is confirmed once a second node has its seat. It was refused only if its stream waited for a verdict, which takes a standby that has been missed. This pipe had none yet.

**Fix.** A holder notes since when it has owed an answer and had no standby. After 2 s of that, if the nodes that it asks are silent, duplicates are refused whole. Clients get `CutOff`, with that reason.
The history has a failure of its own for it, which needs the same excuse as the wait did.
That rule first left out half of the excuse, a node that is alone, so it failed true refusals over 7.5 s into a cut (seeds 23000000251 and 5000000314).

**Test.** `alone::a_duplicate_is_refused_in_time_and_its_original_reads_on`. An older test had a duplicate wait for a paused node, to show that its seat is kept meanwhile. It now holds the offer of a copy back instead.

**Writes.** A write between two processes of such a node waited past its timeout, and so did a close behind it. The reader may have had its bytes, so it cannot be refused.
Once its timeout has passed and the node finds no other, it now fails as unknown, and the close returns (`alone::one_with_a_timeout_does_and_so_does_a_close_behind_it`).
At first a brief cut could do that too, to a write that had moved or had long waited for its reader (seed 810000986). The holder itself must now have been alone for 2 s.

**Still open.** A write with no timeout waits until the healing. To fail it too was tried. The wait ended in time, but so does every pipeline on one node of a cluster of two whenever the other reboots:
`alone::such_a_pipe_outlasts_a_reboot_of_the_only_other_machine` failed, so that was taken back.
To refuse it whole, a reader would have to wait for the mirror before every read. That was not built, and a refused write ahead ends its stream too. `alone::a_write_between_two_of_its_processes_ends_in_time` is expected to fail.

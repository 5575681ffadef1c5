# A starved node loses an end that has moved

Status: fixed

**How it showed.** The source of a move dies or is filtered just at the commit. The target, or the holder of one of the process's streams, is starved of CPU for over 4 s. The stream was lost, though both its ends lived.

**Cause.** The other end still named the source, and gave the stream up when the mesh lost that node. A starved target had not yet said that it runs the process. A starved holder was told of the loss before it read the attach that had waited for it.

**Fix.** The target tells the other ends in the very step in which it becomes prepared. One that then loses the source asks the target instead, unless that is out of reach too. No error is put off for a target that never got the process,
since such a one has said nothing. If the target answers that it does not have the end, that counts as the loss of the source, so a reader that has resumed there keeps its claim to the saved bytes.

A node that has stood still for 2.5 s takes the frames of other nodes before it acts on a loss (`catching_up.rs`). That ends when none has come for 5 ms, and after 50 ms at the latest.
To do so after every stall was tried, and put errors off into the next one.
At first each further stall began the 50 ms anew, so a node that ran for less than that between stalls could put a loss off for ever. Each loss now keeps its own time: `catching_up::tests`.

The word has to arrive. If the link from the target holds it up for the whole 4.4 s as well, the other end cannot tell this from a process that died with its source.
A listener's desks are not told. If its only sharer is the one that moves, connections are refused from the source's loss until the target runs it, as they may be under a fault.

**Tests,** in `found::slowness::`: `a_stream_outlives_the_source_of_a_move_though_the_target_is_starved`, `a_stream_outlives_a_filter_on_the_source_of_a_move_though_its_peer_is_starved`
and `every_kind_of_end_is_awaited_from_a_starved_target`. The other side: `a_target_that_dies_with_the_source_puts_no_error_off`, `a_reader_that_never_ran_on_its_target_still_gets_its_saved_bytes`.

**Cost.** Two new messages, and two fields in a seat. A move sends one more small frame for each end on a third node, and waits for none of them. An error comes up to 50 ms later on a node that has just stood still.

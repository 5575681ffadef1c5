# Six planted bugs escaped their scenarios

Status: fixed

**How it showed.** `cargo xtask planted --seeds 10000`, at `c85ebf10`, found that the scenarios of 6 of its 152 bugs passed with the bug planted. They had been caught at `c12c3ef`.

**Cause.** Later fixes gave each of those stories a second way to its right outcome, so that it no longer needed the rule that it was named for.

**Fix and tests.** Each bug has a new scenario, which asks for what only its own rule gives. The old scenarios stay.

| bug | what only its rule gives | scenario |
| --- | --- | --- |
| `move-restarts-the-deadline` | A writer that moves is told as soon as one that stays. | `found::deadlines::a_writer_that_moves_during_a_cut_is_told_as_soon_as_one_that_stays` |
| `holder-never-gives-up` | The holder frees the inbox, whatever its ends do. | `asking::a_holder_with_no_verdict_and_nothing_to_keep_gives_its_inbox_up` |
| `epochs-forgotten` | An old loss is remembered of a peer that is no hub. | `mesh::a_loss_of_long_ago_does_not_end_a_new_watch_of_a_peer_that_was_forgotten` |
| `superseded-for-good` | A new watch begins with no suspicion. | `mesh::a_node_that_was_taken_for_superseded_and_has_answered_is_not_suspected_anew` |
| `target-gets-no-copy` | The bytes come during the cut. | `surviving_copy::a_last_reader_gets_its_bytes_while_the_node_that_it_has_just_moved_to_is_still_cut_off` |
| `standby-ignores-an-overdue-answer` | The failover takes 2.1 s, and 3.5 s without the rule. | `surviving_copy::a_holder_is_replaced_well_before_the_deadline_when_a_large_write_is_stuck` |

**Cost.** None; only tests changed.

# Second reading of the tests that changed after c7121f03

Each author's changed tests were read by a tester, and the testers changed further tests. A third reader has now read those diffs, and ran nothing.
The questions were whether each test is as strict about the outcome, and whether a fault test's limit, timing or workload was eased.

Most are as strict. Those in the first table are not, or had their timing or workload eased. None of them has been made good yet, unless its row says so.

## The later changes: weaker or eased

| test | verdict |
| --- | --- |
| `jobs::attaching::a_plain_run_has_bashs_status_…` reads stderr from a file (020ac0b4) | **Weaker, and changed because it failed,** 9 times in 24. The test was right: a caller that reads stderr from a pipe can meet its end first, and then never learns that a background writer was lost. The status is 0, so that loss is silent. The product is unchanged, and no test has the pipe now. The expected failure in `closings::` has only a line that closes its own stderr. |
| `services::register`: one story of six faults became three of two (52248885) | **Workload eased,** as the story came close to its time limit. Every fault and check stays, and each story now starts from a backup that is surely stale, which is stricter. But no state passes through more than two faults, and `SERVICES_SEED` can no longer pair them otherwise. |
| `jobs::a_pair_that_gives_way_hands_over_…` gives `--grace 1m` (29ca7c36) | **Timing eased after a failure.** The job was killed after the default 10 s, while it wrote 2 MB on busy cores. The grace is only staging, and the status and every byte are still asserted. But nothing shows that the cores, and not a stall after the keeper's replacement, took those 10 s. |
| The same test's new staging (703858d5) | As strict about the bytes, and it adds that a part must not pass for the whole. It is another case than at c7121f03, where both pairs read live streams. That one has no test on real nodes. The new one was not run against the code before its fix. |
| `naming::a_writer_that_has_given_up_…` waits 7 s (f835f26b) | Stricter than the author's 602 s, and **weaker than the 1 s of c7121f03.** Within 5 s the next run's reader gets the old end. That is the price of the new rule. |
| `naming::that_end_outlives_the_drain_…` (f835f26b) | **Weaker.** It asserts that the copy has left within 2 s, and no longer that the drain ends. The reader comes at once, since the end is kept for only 5 s. |
| The other `naming::` scenarios (f835f26b) | They follow the rule of 5 s, and the later reader is an expected failure again. The reversed test has a successor for each half of the new rule. Neither has a writer whose node crashed before the next came. |
| The checker's `may_be_taken` (f835f26b) | A wider excuse, but no wider than the rule: only a FIFO that has had no reader, within 5 s of a writer's life. That commit plants no refusal beyond that time. |

The reader also met these among the mesh author's changes (8bdbbb3a). That was not a reading of all of them.

| test | verdict |
| --- | --- |
| `rival_standbys::a_standby_that_has_lost_touch_…`: the outage lasts 3 s after the cut, not 1 s | **Timing eased until it passed;** 2 s failed too. The author's reason is that a bid sent before the cut can be noticed may still win. The old mesh passed at 1 s, and nobody has shown that the test still catches [its bug](bug-a-standby-without-readers-outbids-one-with-them.md). |
| `mesh::a_peer_is_not_lost_for_waiting_its_turn_…` | **Limit raised** from 2,600 packets to 7,700. It now also forbids a report. |
| `starved_nodes::` | **Weaker at the default.** Standstills of over 4.4 s run under a `give-up` of 40 s, as the rule has changed. A holder keeps its role through stalls of 4 s, not 8 s; at 8 s a new test asserts only that nothing is lost. |
| `overlapping::a_move_across_a_full_queue_is_only_delayed` | **Eased** from 6 s to 3 s. At 6 s a new test also accepts a whole refusal. |
| Filters and a wrong MTU behind a queue, in `mesh_links::` | The report is due in 5 s, but the loss only within 10 s of the queue's end, or after 10 minutes. Two of them had required the loss in 5 s, and passed. |

## The later changes: as strict

| test | verdict |
| --- | --- |
| `pids::a_stage_stays_while_it_has_a_sandbox_…` (4f25de65) | Stricter. It has one stage and several, the first thread and another, and asserts the answer about a pid. |
| The sandboxes in `state::` (4f25de65) | As strict for the new rule: each asserts the refusal's reason and status 0, where one had accepted any status but `SIGSYS`. A sandbox that is entered after moves is still covered. |
| `sockets::passing::a_program_whose_sockets_are_unheard_…`, and `loses_its_anchor_unsealed` (4f25de65) | The assertions are the same. A foreign CRIU now stages what a sandbox no longer can. |
| The arbiter's `or_until_an_administrator_reopens_it` (52248885) | As strict. It still compares the whole list, with one more record. |
| Two tests of stamps (8fa06c45) | Deleted with the mechanism. |
| The tokio scatterer ends with `exit` (bb5be3f0) | Only the program changed, as the upgrade step asks. |
| `sockets::sharing::` (d4792f62, 346177ea), `endings::so_is_a_socket_whose_writing_was_closed` (d3b9fdc6) | Additions. No older assertion changed. |
| `jobs::saved_output_outlives_the_death_of_a_standby_…` picks its victim (read as a patch) | The assertions and times are the same, and the victim is the standby that the job's streams share, as before. The output now has a third copy, so its bytes no longer rest on the holder alone. |

## The testers' verdicts on the authors' changes

| tests | verdict |
| --- | --- |
| `naming::a_writer_that_has_given_up_…` at 602 s | **Not as strict, and it hid a regression.** Mended, as above. |
| Services' `seeded::` | **Less strict:** it has no clock that is ahead. Two tests in `partitions::` still do. |
| `habits::crossed::as_an_ordinary_user_where_each_node_has_its_own_tmp` | **Weaker:** `--tmp=caller` pins every stage, so those lines no longer run on other nodes. |
| `files::so_does_one_that_works_the_names_…`, two deleted `habits::` tests, three idioms | **Weaker,** by the new rule. `machines::a_line_that_names_its_callers_file_…` restores the case that they lost. |
| `jobs::successors_that_lack_a_restarted_arbiter_…` | **Less strict.** The test of a pair that gives way and a unit test make up for it. |
| Services' endings with a waiting worker (76 to 60) and a full log (72,000 to 48,000) | **Smaller workloads,** as they timed out once a worker blocked sooner. The outcome is as strict. The second no longer proves that every buffer is full. |
| Two tests of an old target after an interrupt | **Weaker by default:** they need a named target. |
| The metrics in `serving.rs` | Slightly weaker: a member's metric is looked for in the source, and not in a scrape. |
| `callers::a_brief_use_is_ordered_…` | It asserts only the cure, and not the difference. |
| `close_on_drop` in the tests' rig | Sound, but few tests then meet the default rule. |
| `sockets::local::` | As strict on refusals. A datagram to a vacant port no longer moves under a NAT rule, which is a known issue. |
| Skips where the kernel has no `MSG_OOB` | Honest: only where it answers `EOPNOTSUPP`. |
| `recopying::`, pauses, pids, start times, overruns, temporary directories, clean ends of sockets, and services' other tests | As strict, or their subject is gone. |
| The musl wrapper, and a Unix server's small buffer | Stricter. |

## After 93ff0a8e

| change | verdict of a reader who did not write it |
| --- | --- |
| The checker counts a verdict as forgotten until a move's other side could ask for it (7e4094cd) | It excuses more, and was made for a failing seed. It is within limit B: only while the two nodes are parted, and only if the arbiter forgot before that side could ask. |
| Two scenarios stage their resets (a447cb6d) | As strict, and they now try both sides. |
| A race of two bids is staged (f2f426f7) | **Narrower** in 4 of 128 cases. The other order is a known issue with a test of its own. |

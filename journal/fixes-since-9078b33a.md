# What became of the bugs of 9078b33a

A row for each bug that was known at that release and has been worked on, and for each that independent tests have found since. Where a bug has two rows, the later one holds.
What is left of them, and every bug that there was no time to try, is in the [known issues](../README.md#known-issues).

## Streams

| bug | state | test | file |
| --- | --- | --- | --- |
| A cut-off sharer got `Lost` too soon | partly (left: the arbiter forgets too) | `census::so_they_may_if_they_came_and_went_while_the_sharers_node_was_cut_off` | [journal](bug-sharers-were-cut-off-from-a-stream-that-had-ended.md) |
| Seed 5811000588 | a false alarm; the checker is mended | `a_reader_whose_message_failed_as_unknown_loses_bytes_that_were_saved_for_it_alone` | [journal](bug-some-fresh-seeds-fail.md) |
| Untaken replies held up local reads | fixed below 2.5 quotas | `quotas::untaken_replies_keep_further_queues_away_and_hold_up_no_read_of_those_that_are_here` | [journal](bug-a-fan-in-dropped-its-reader.md) |
| An exiting process held up a drain | partly (the core only; not writes ahead) | `draining::a_process_that_exits_with_a_write_that_is_not_saved_holds_up_no_drain` | [journal](bug-an-exiting-process-holds-up-a-drain.md) |
| A tangle of pipes | fixed up to 32 pipes | `found::leftovers::a_tangle_of_pipes_that_carry_each_others_readers_is_soon_broken` | [journal](bug-a-tangle-of-unreadable-pipes-lasts-minutes.md) |
| Stalled borrowers | partly | `loans::a_read_does_not_wait_for_each_of_several_stalled_borrowers` | [journal](bug-stalled-borrowers-hold-a-read-up-in-turn.md) |
| A kept loan was read without its ends | fixed | `loans::but_not_without_the_ends_that_came_with_them` | [journal](bug-a-cut-destroyed-a-loan-on-its-way-back.md) |
| A sole listener was called ready | fixed | `listening::a_listener_is_readable_only_while_a_connection_waits` | [journal](bug-a-listener-was-ready-with-no-connection.md) |
| A move failed a waiting connect | fixed | `listening::a_waiting_connection_moves_to_a_node_whose_backlog_is_full` | [journal](bug-a-move-failed-a-waiting-connect.md) |
| A third copy held up a drain | fixed | `recopying::a_third_copy_that_no_node_can_replace_holds_up_no_drain` | [journal](bug-a-merge-of-shared-fifos-deadlocked.md) |
| A merge hung while a third node reached only the arbiter | fixed | `recopying::a_merge_goes_on_while_the_only_third_node_is_cut_off_and_gets_its_copies_afterwards` | [journal](bug-a-merge-of-shared-fifos-deadlocked.md) |
| A polling sharer never got bytes | fixed | `loans::a_read_that_does_not_wait_gets_a_loan_that_comes_back_at_once_and_waits_for_no_other` | [journal](bug-a-polling-sharer-got-nothing.md) |
| Regressions: a first poll missed a connection; a drain let one FIFO grow; all users' replies lost their bound | fixed | `listening::a_first_poll_finds…`, `draining::a_queue_does_not_grow…`, `quotas::but_they_hold_up…` | those of their fixes |
| A FIFO forgets an early writer | open | `naming::a_fifo_ends_though_its_writer_closed_before_its_reader_opened` | [journal](bug-a-fifo-forgets-an-early-writer.md) |
| Stopped readers were dropped when their FIFOs came to their node | fixed | `security::fan_in::so_does_one_whose_streams_then_come_to_its_node` | [journal](bug-a-fan-in-dropped-its-reader.md) |
| Paused threads caused `EDQUOT` | partly | `shut_out::nor_does_a_reader_whose_other_threads_pause` | [journal](bug-writes-waited-in-silence-for-memory.md) |
| A merge of shared FIFOs deadlocked | fixed | `recopying::a_merge_beyond_the_budget_ends_in_any_cluster_and_leaves_no_third_copy` | [journal](bug-a-merge-of-shared-fifos-deadlocked.md) |
| A cut destroyed a loan on its way back | fixed | `loans::a_borrower_that_is_cut_off_as_it_gives_back_reads_those_bytes_afterwards` | [journal](bug-a-cut-destroyed-a-loan-on-its-way-back.md) |
| A cut freed an unmodified sharer's saved bytes | fixed | `fifos::a_sharer_that_is_cut_off_from_both_copies_is_told_so_and_gets_its_bytes_when_they_are_back` | [journal](bug-a-cut-freed-the-bytes-of-an-unmodified-sharer.md) |
| Passed ends were lost in a brief cut | fixed | `deliveries::` | [journal](bug-passed-ends-were-forgotten.md) |
| One death lost saved bytes in a cluster of two | fixed | `census::in_a_cluster_of_two_the_loser_keeps_its_bytes_for_recovery` | [journal](bug-one-death-lost-bytes-in-a-cluster-of-two.md) |
| A standby without readers outbid one with them | fixed | `rival_standbys::` | [journal](bug-a-standby-without-readers-outbids-one-with-them.md) |
| Rare orders of faults lost a shared stream's bytes | fixed | `stories_that_have_failed_pass` | [journal](bug-some-varied-stories-lose-their-bytes.md) |
| A new copy can take over 5 s | open; a third copy for every exposed stream cured its case in the simulator, but broke 32 scenarios and was not landed | `recopying::so_it_does_on_a_link_of_half_the_speed` | [journal](bug-a-new-copy-took-too-long.md) |
| `connect` gave a socket that nobody had accepted | fixed | `late::a_caller_gets_no_socket_that_nobody_has_accepted` | [journal](bug-connect-gave-a-socket-that-nobody-had-accepted.md) |
| A paused reader of streams that other nodes hold was dropped | fixed | `security::fan_in::so_does_one_whose_streams_are_kept_on_other_nodes` | [journal](bug-a-fan-in-dropped-its-reader.md) |
| A read by offset after a loan aborted the daemon | fixed | `loans::a_read_by_offset_ends_its_readers_loan` | [journal](bug-a-read-by-offset-after-a-loan-aborted-the-daemon.md) |
| An idle borrower destroyed a datagram in silence | partly | `loans::a_datagram_that_its_borrower_forfeits_is_reported_and_can_be_recovered` | [journal](bug-an-idle-borrower-keeps-a-message-with-an-end.md) |
| No drain ended while the arbiter was down | partly | `draining::a_node_without_names_is_drained_while_the_arbiter_is_down` | [journal](bug-drains-that-wait-for-others.md) |
| A filter that gave way to a wrong MTU put an error off | fixed | `idle_paths::a_filter_that_gives_way_to_a_wrong_mtu_does_not_put_the_loss_off` | [journal](bug-a-fault-that-changes-puts-an-error-off.md) |
| Four seeds were unpinned with no cure, and the test of the memory quota was narrowed | open | | [journal](bug-some-fresh-seeds-fail.md) |
| The checker could not tell `Skipped` from a lost writer | partly | `sharing::an_end_blames_a_writer_for_a_sharers_death_or_a_sharer_for_a_writers` | [journal](bug-checkers-passed-lost-bytes.md) |
| `recover` gave bytes that had been used | fixed | `open_calls::only_the_unused_part_of_such_a_loan_is_left_for_recovery` | [journal](bug-recover-gave-bytes-that-had-been-used.md) |
| A duplicate that nobody had counts as a lost writer | open | `found::traced::` | [journal](bug-some-fresh-seeds-fail.md) |
| Overload gives living nodes up | open | `narrow_networks::`, `starved_nodes::` | [journal](bug-a-few-nodes-flooded-a-narrow-network.md) |
| Large writes deadlocked at the bounds on memory | partly | `shut_out::` | [journal](bug-writes-waited-in-silence-for-memory.md) |
| Calls waited in silence on a node that was cut off | partly | `alone::` | [journal](bug-calls-wait-on-a-node-that-is-cut-off.md) |
| Sharers got `CutOff` for ever in a healthy cluster | fixed | `census::` | [journal](bug-sharers-were-cut-off-from-a-stream-that-had-ended.md) |
| A drained `run` died for want of the arbiter | partly | `patient::` | [journal](bug-a-drained-run-died-without-the-arbiter.md) |
| A wrong MTU stopped moves and ended streams | partly | `networks::nor_does_a_wrong_mtu_where_links_or_tunnels_use_tcp` | [journal](bug-tcp-did-not-cross-a-wrong-mtu.md) |
| GRO could join heartbeats to data | fixed | `datagrams_are_never_joined` | [journal](bug-the-kernel-could-join-heartbeats-to-data.md) |
| Some fresh seeds of the simulator fail | open | `found::traced::` | [journal](bug-some-fresh-seeds-fail.md) |
| A passed end died with its sender | fixed | `deliveries::a_socket_works_though_the_process_that_passes_it_is_killed_before_the_receipt` | [journal](bug-an-end-died-with-its-sender.md) |
| A poll called a passed pipe empty | fixed | `passed_readers::a_poll_finds_the_bytes_of_an_end_that_has_only_just_been_passed` | [journal](bug-a-poll-calls-a-passed-pipe-empty.md) |
| The first rule for deadlocks let slow readers cause `EDQUOT` | fixed | `shut_out::readers_that_only_pause_cause_no_error` | [journal](bug-writes-waited-in-silence-for-memory.md) |
| The second rule for deadlocks let a slow sharer cause `EDQUOT` | fixed, by giving up the refusal at `shared-budget` | `shut_out::nor_do_sharers_elsewhere_that_pause_at_the_shared_budget` | [journal](bug-writes-waited-in-silence-for-memory.md) |
| A write outlasted its timeout after `receive_at` | fixed | `patient::a_sent_write_does_not_outlast_its_timeout` | [journal](bug-a-drained-run-died-without-the-arbiter.md) |

Older tests that were changed:

- The checker (`owed.rs`) excuses `Lost` for an end whose message failed as unknown before the write began, if another sound reader was there for that write (seed 5811000588). It had that rule only for a reader in another process. A second reader checked it, and it was narrowed as advised: that reader must have been alive.
- `draining::an_exiting_process_holds_up_a_drain_only_until_its_reader_reads` expected the wait that was the bug. It is now `writes_that_no_budget_holds_keep_a_drain_waiting_only_until_their_reader_reads`, with a full node.
- `quotas::no_read_brings_more_while_replies_lie_untaken_far_beyond_the_quota` expected a local read to wait at 1.5 quotas, which was the regression. Its local case now has three quotas; `but_they_hold_up_a_read_by_offset…` keeps 1.5 for reads by offset, and the sum of all users.
- Seed 3000000643 is newly pinned as expected to fail (the known wrong MTU on a congested path), with no cure.
- Four expected failures became ordinary tests: the census (it also reads the bytes now), the exiting process, the tangle and the stalled borrowers.
- `shut_out::nor_does_a_reader_whose_other_threads_pause` (was expected to fail) now names its threads, as the libraries do. `quotas::pipelines_on_one_node…` passes unchanged, and has a new expected failure beside it.
- `recopying::small_writes_for_waiting_readers_stay_within_the_reserve` and `shut_out::nor_do_sharers_elsewhere_that_pause_at_the_shared_budget` expected awaited writes to wait at the budget, which was the deadlock. They now lose the offers of a third copy, and assert what they did. New beside them: `writes_beyond_the_budget_outlive_any_second_death_five_seconds_after_the_first`.
- `open_calls::a_borrower_that_is_cut_off_as_it_returns_a_loan_reads_on_and_leaves_that_for_recovery` expected the borrower to miss its bytes, which was the bug. It is now `a_loan_that_its_borrower_returns_in_a_cut_is_read_there_or_recovered_but_not_both`.
- `loans::a_loan_that_has_brought_an_end_goes_back` (expected to fail) became `a_loan_goes_back_with_its_end`, with the call that the libraries now make. Python's `test_a_message_that_an_idle_sharer_cannot_give_back_ends_nothing_cleanly` keeps only its empty message, since one with a stream goes back.
- `found::leftovers::a_tangle_of_pipes…` (expected to fail) tries 32 sets of identifiers, since its failure depends on them: new inbox ids made the one old case pass with no cure. A cure must now pass all 32.
- `fifos::`, the sharer that is cut off: it expected the program to get nothing, which was the bug.
- Two tests of limit J in `stranded::` expected `CutOff` in a whole cluster, which was a bug. They keep a third machine off now.
- `draining::a_drain_waits_for_the_arbiter_and_then_ends` loses the new direct word to one node, and asserts what it did.
- `found::holders::`: a duplicate that waited for a paused node is refused now, so the test holds the offer of a copy back instead.
- Seed 3621 is unpinned, with a cure.
- The checker's rule for `NoSecondNode` (new since 9078b33a) also accepts a caller whose node is alone, as the rule for the wait that it replaces does. Planted: `excuses::a_duplicate_lacks_a_second_node_though_its_own_is_not_cut_off`.
- `faults::a_dead_writers_reader_gets_every_saved_byte_then_the_loss_then_the_end` expects the history's new, exact word `LostWriter`, which is stricter.
- `recopying::a_full_backlog_outlives_a_second_death_five_seconds_after_the_first` shares its unchanged body with an expected failure on a slower link.
- Two expected failures became ordinary tests, with their bodies unchanged: the poll in `passed_readers::`, and the third of `security::fan_in::`.
| An ended program's writes ahead held up a drain | fixed | `declaring::a_program_that_ends_with_a_write_ahead_holds_up_no_drain` | [journal](bug-an-exiting-process-holds-up-a-drain.md) |
| Seed 3000000643 | open; traced, and two fixes failed | `each_pinned_seed_still_fails` | [journal](bug-congestion-hides-a-filter.md) |
| `start_and_fill_the_quota` was looser | fixed | five `jobs::` tests | [journal](second-reading-after-528560fc.md) |
| A death during `duplicate` counts a lost writer too many | open; an attempt counted one too few | `found::traced::a_duplicate_that_no_process_ever_had_is_no_lost_writer` | [journal](bug-fixed-seeds-fail-on-channels.md) |
| A FIFO forgets an early writer | open; an attempt gave a later reader a wrong end | `naming::a_fifo_ends_though_its_writer_closed_before_its_reader_opened` | [journal](bug-a-fifo-forgets-an-early-writer.md) |
| A write with no timeout waits on a cut-off node | open; an attempt ended pipelines at a neighbour's reboot | `alone::a_write_between_two_of_its_processes_ends_in_time` | [journal](bug-calls-wait-on-a-node-that-is-cut-off.md) |
| Partly read writes deadlock at the quota | open; an attempt broke seven scenarios | `quotas::and_though_their_last_stages_read_a_write_in_parts` | [journal](bug-pipelines-deadlock-at-the-quota.md) |
| Drains wait for dead nodes | open; two attempts at one case were unsafe by argument | `stragglers::a_standby_is_drained_though_its_reader_died_in_a_message_on_a_node_that_is_back` | [journal](bug-drains-that-wait-for-others.md) |
| Passing an end waited for a verdict in silence | fixed, in the simulator | `open_calls::a_write_that_passes_one_of_its_ends_is_refused_and_can_be_made_again` | [journal](bug-a-pass-waited-for-a-verdict-in-silence.md) |
| (since 9078b33a) A cancelled shutdown left its writer no window in a drain | fixed (by reading, a dropped `exit` still can) | `declaring::a_writer_whose_shutdown_was_cancelled_keeps_its_window_in_a_drain` | [journal](bug-an-exiting-process-holds-up-a-drain.md) |

## Moves

| bug | state | test | file |
| --- | --- | --- | --- |
| A thread got the registers of an earlier wait | fixed | `signals::repeated_waits::` | [journal](bug-a-wait-got-an-earlier-ones-registers.md) |
| Pages went back to older values | fixed | twin: `writes_are_carried_after_mremap_has_joined_a_neighbour`, `so_they_are_if_that_was_in_a_move_that_was_called_off` | [journal](bug-pages-went-back-to-older-values.md) |
| The calls of an ended thread were missed | fixed | `ways::rounds::the_calls_of_a_thread_that_has_ended_are_not_missed` | [journal](bug-a-move-missed-the-calls-of-an-ended-thread.md) |
| A file in `$TMPDIR` came back partly zeroed | fixed | `scratch_copy::tests::a_file_that_is_cut_and_written_at_any_step_of_the_rounds_is_whole_after_the_last` | [journal](bug-a-move-zeroed-part-of-a-file.md) |
| A crashed child reported success | fixed | `carried::by_criu::a_child_that_has_ended_keeps_its_status_through_many_moves` | [journal](bug-a-crashed-child-reported-success.md) |
| A removed file was parted from its writer | fixed | `carried::by_criu::a_removed_file_moves_only_once_no_other_process_has_it_open` | [journal](bug-a-move-split-a-removed-file.md) |
| CRIU dropped what a twin had refused | fixed, mostly by refusals | `carried::by_criu::` | [journal](bug-criu-dropped-what-a-twin-refused.md), [journal](bug-tmpdir-lost-its-extended-attributes.md) |
| Timers and the raw clock | partly: the raw clock and `timer_getoverrun` are open | `carried::by_criu::a_timerfd_keeps_its_deadline_and_its_ticks_by_either_way`, `signals::transfers::` | [journal](bug-timers-rang-early-after-a-move.md), [journal](bug-a-clock-went-back-in-a-move.md) |
| Socket timeouts and short reads | fixed | `signals::transfers::` | [journal](bug-the-rest-of-a-call-lost-its-error-deadline-or-count.md) |
| A twin lacked pages; two outputs were no prefix of bash's | partly: `execve` is fixed; the two outputs were never explained | `ways::rounds::a_program_that_begins_during_a_move_has_all_its_pages_though_the_old_ones_are_being_read` | [journal](bug-a-twin-lacked-pages-after-execve.md) |
| `Text file busy` | partly: one untraced failure | `ways::rounds::no_other_copy_of_a_program_keeps_a_file_busy_that_it_has_let_go_of` | [journal](bug-a-twin-kept-files-busy.md) |
| `EFAULT` from `mremap` | open | `known_issue_a_mapping_made_during_a_move_does_not_join_an_older_one` | [journal](twins.md) |
| The monotonic clock went back | fixed | `ways::rounds::a_clock_that_is_being_read_as_the_program_stops_does_not_go_back` | [journal](bug-a-clock-went-back-in-a-move.md) |
| Files without a name lost attributes | fixed | `carried::so_do_files_without_a_name_anywhere` | [journal](bug-a-move-changed-files-without-a-name.md) |
| A node that is not root hides owners | partly: static programs are open | `carried::a_stage_of_a_node_that_is_not_root_sees_who_owns_a_file` | [journal](bug-a-node-that-is-not-root-hides-owners.md) |
| The reported freeze left out the wait for the old copy | fixed | `ways::rounds::the_wait_for_the_old_copy_is_reported_as_part_of_the_freeze` | [journal](bug-a-twin-kept-files-busy.md) |
| The monotonic clock fell behind the time of day | fixed | `ways::rounds::the_monotonic_clock_keeps_step_with_the_time_of_day` | [journal](bug-a-clock-went-back-in-a-move.md) |
| `..` of a removed directory led elsewhere | fixed, by a refusal | `carried::by_criu::a_removed_directory_keeps_a_program_with_its_parent` | [journal](bug-a-removed-directory-got-another-parent.md) |
| `move` gave up on a copy of over 60 s | fixed | `ways::move_waits_for_a_copy_that_takes_over_a_minute` | [journal](bug-move-gave-up-on-a-long-copy.md) |
| The wait for the old copy took 0.1 s even for a small program | fixed | `ways::rounds::the_closing_of_the_witness_is_no_part_of_that_wait` | [journal](bug-a-twin-kept-files-busy.md) |
| Sources dated 1970, and fragments kept | fixed, unless make cannot be asked | `interrupts::so_is_one_that_the_recipe_itself_rewrites_meanwhile` | [journal](bug-a-recipe-outlives-the-deletion-of-its-target.md) |
| `exit 130` was taken for a kill | fixed | `callers::a_recipes_shell_dies_only_if_the_recipe_has` | [journal](bug-ctrl-c-did-not-stop-a-script.md) |
| Two stages had one `$$` | partly: later processes and jobs are open | `callers::the_pid_of_a_line_follows_from_its_callers` | [journal](bug-two-stages-had-one-pid.md) |
| A move cut a peek short | fixed | `sockets::connections::so_does_one_with_a_timeout_and_one_that_a_handler_ends_keeps_its_count` | [journal](bug-a-move-cut-a-peek-short.md) |
| A moved `sendfile` blocked handlers | fixed | `signals::a_moved_sendfile_lets_handlers_run_while_its_reader_stalls` | [journal](bug-a-move-repeated-bytes-of-a-sendfile.md) |
| A shared epoll on a `signalfd` pinned a stage | fixed | `state::nor_that_of_a_signalfd_in_an_epoll_that_a_child_has_inherited` | [journal](bug-criu-dropped-what-a-twin-refused.md) |
| An orphan in another session pinned a stage | partly: fixed for twins | `callers::a_stage_moves_with_an_orphan_in_a_session_of_its_own` | [journal](bug-a-program-waited-for-processes-that-were-not-its-own.md) |
| `cargo` moved too seldom for `scripts/real-programs` | fixed | that script | [journal](bug-a-twin-kept-files-busy.md) |
| A fragment stayed if the dry run missed its rule | fixed | `interrupts::a_new_target_is_set_aside_if_the_dry_run_shows_only_other_rules` | [journal](bug-a-recipe-outlives-the-deletion-of-its-target.md) |
| A recipe with a trap began its target again | fixed | `interrupts::so_is_one_that_a_shell_with_a_trap_begins_a_third_time` | [journal](bug-a-recipe-outlives-the-deletion-of-its-target.md) |
| Starved daemons held up every move | fixed | `moves::a_daemon_does_not_keep_reading_the_table_of_mounts` | [journal](bug-starved-daemons-held-up-every-move.md) |
| `Text file busy` by chance in a test | fixed in the tests: a reader of `/proc` does that to any process | `ways::rounds::whoever_reads_a_plain_process_in_proc_keeps_its_file_busy_past_its_end` | [journal](bug-a-twin-kept-files-busy.md) |
| A stale signal frame pinned a stage | partly: open for code without unwinding tables | `ways::rounds::it_does_not_wait_for_one_that_has_returned_and_whose_signal_is_blocked` | [journal](bug-a-clock-went-back-in-a-move.md) |
| A handler with `SA_RESETHAND` was missed | fixed | `ways::rounds::so_it_does_for_a_handler_that_runs_only_once` | [journal](bug-a-clock-went-back-in-a-move.md) |
| A throttle spent its time on stopping | fixed | `files::stdin::a_move_cuts_no_long_read_short` | [journal](bug-a-throttle-spent-its-time-on-stopping.md) |
| A trap wrote a backdated target once more | fixed | `interrupts::so_it_is_after_a_shell_with_a_trap_has_written_it_once_more` | [journal](bug-a-recipe-outlives-the-deletion-of-its-target.md) |
| A phony name with a colon hid a fragment | fixed | `interrupts::so_is_one_whose_name_is_that_of_a_phony_target_up_to_a_colon` | [journal](bug-a-recipe-outlives-the-deletion-of-its-target.md) |
| A move gave a blocked read another connection | partly, by a refusal | `signals::closed_waits::` | [journal](bug-a-move-gave-a-wait-another-file.md) |
| Writing `/dev/null` pinned a stage | fixed | `files::a_stage_moves_that_has_written_to_a_device_on_a_local_tmpfs` | [journal](bug-writing-dev-null-pinned-a-stage.md) |
| A write was taken for a dead thread's | fixed | `whole_writes::a_write_is_not_taken_for_that_of_a_dead_thread_with_the_same_id` | [journal](bug-a-write-was-taken-for-a-dead-threads.md) |
| A pipe without a reader kept a stage from CRIU | fixed | `carried::a_pipe_without_a_reader_moves_by_criu` | [journal](a-twins-kernel-state.md) |
| A move emptied a FIFO between two readers | fixed | `carried::a_fifo_keeps_its_bytes_between_two_readers` | [journal](bug-a-move-emptied-a-fifo.md) |

Older tests that were changed:

- `ways::rounds::nor_the_file_of_a_first_process_that_has_ended`: same workload. It still writes the file at once, and first asserts by pidfd that every process that ran it has ended. It fails 8 of 8 without the product's wait.
- `carried::a_pipe_without_a_reader_moves_by_criu` is no longer expected to fail, and also checks the size and bytes. `likeness::a_pipe_without_a_reader_is_not_left_to_criu` demanded the refusal; as `…_outlasts_a_fallback_to_criu` it demands the same size and bytes after a move.
- `Sandbox::processes` skips processes that work in another sandbox.
- `ways::rounds::it_does_not_wait_for_one_that_has_returned_and_whose_signal_is_blocked` is no longer expected to fail. Its program, which `a_move_waits_for_a_handler_…` shares, sets its handler and its alarm anew at each signal, so that it also works with `SA_RESETHAND`.
- No longer expected to fail, and as strict or stricter: `callers::run_exits_if_its_line_has_handled_an_interrupt_and_exited_with_130`, `callers::a_stage_moves_with_an_orphan_in_a_session_of_its_own`, `interrupts::so_is_one_that_the_recipe_itself_rewrites_meanwhile`, `carried::a_stage_of_a_node_that_is_not_root_sees_who_owns_a_file`, `ways::rounds::a_move_waits_for_a_handler_…`, `signals::a_moved_sendfile_lets_handlers_run_…`.
- `interrupts::a_new_file_that_stays_in_place_is_no_target_without_prerequisites` and `an_unheard_fragment_is_found_outside_the_working_directory` (both were expected to fail) were rewritten: they demanded that a file be invalidated which was not the rule's target. Now that same file, with the same steps, is the target.
- `state::nor_that_of_a_signalfd_…` has its form of 9078b33a again (a move), now by both ways. `state::such_a_program_moves` was the same test, and is gone.
- `signals::a_process_that_was_stopped_stays_so_and_then_sleeps_on` waits while the state is `R`, which a stopped process shows between its tracer's leaving and its next turn on a core. It failed so once on starved cores. One that really ran would show `S`, and fail.
- `likeness::programs_that_change_their_state_at_random_see_no_move`: its body became `compare_with_unmoved`, which a second program shares.
- `ways.rs`: the helper that finds a program's twin also compares its network, since it could take another test's process. No assertion changed.
- `likeness::what_a_twin_would_lack_goes_by_criu_with_the_reason` lost its thread with a directory of its own, which CRIU drops. `carried::by_criu::what_a_thread_has_apart_from_the_others_keeps_its_program_where_it_is` demands the refusal.
| A lock that names a pid excluded no other stage | partly (left: other machines, `/proc`, static programs) | `pids::` | [journal](bug-a-pid-file-excludes-no-other-stage.md) |
| The warden's reads kept an ended child's file busy | fixed up to 32 MiB | `ways::rounds::a_child_whose_file_may_be_written_is_read_only_while_it_cannot_end` | [journal](bug-a-twin-kept-files-busy.md) |
| A move's early stops waited for a long read of stdin | fixed | `files::stdin::nor_does_it_wait_for_the_end_of_one_or_let_a_handler_cut_it_short` | [journal](bug-a-throttle-spent-its-time-on-stopping.md) |
| A test raced the move whose twin it was to kill | fixed | `ways::a_program_runs_while_its_twin_is_built_and_moves_by_criu_if_that_dies` | [journal](bug-a-test-missed-the-twin.md) |
| Regression: protection keys kept Node.js from moving | fixed | `carried::protection_keys_keep_their_numbers_their_memory_and_each_threads_rights` | [journal](bug-protection-keys-kept-node-js-from-moving.md) |
| CRIU ended a removed FIFO, and forgot a closed peer for datagrams | fixed, by refusing | `carried::by_criu::a_move_ends_no_removed_fifo`, `a_pair_for_datagrams_stays…` | [journal](bug-criu-changed-a-removed-fifo-and-a-pair-for-datagrams.md) |

## `run` and make

| bug | state | test | file |
| --- | --- | --- | --- |
| Joined stdio lost output, hung and crashed programs; blocks of 8 KiB | fixed | `stdio::a_kill_or_a_raw_call_finds_no_block_held_back` | [journal](bug-joined-stdio-lost-output.md) |
| A signal failed a write for which a pipe had room | fixed | `interrupted_writes::` | [journal](bug-a-full-node-failed-writes-that-a-pipe-takes.md) |
| Ctrl-C of `run` did not stop its script | fixed | `callers::run_dies_of_the_signal_that_has_ended_its_stages` | [journal](bug-ctrl-c-did-not-stop-a-script.md) |
| A log that was opened twice lost stdout | fixed | `callers::each_opening_of_a_log_gets_its_own_bytes` | [journal](bug-run-wrote-through-the-wrong-descriptor.md) |
| Parallel commands tore and mixed their output | partly | `callers::commands_that_share_a_pipe_do_not_tear_each_others_lines` | [journal](bug-commands-mixed-their-output-in-a-shared-pipe.md) |
| An output was no pipe to some programs | partly | `callers::a_static_program_is_told_that_its_outputs_are_pipes` | [journal](bug-an-output-was-no-pipe-to-some-programs.md) |
| Ordinary lines failed for their temporary files, or lost them | partly | `temporary::`, `habits::crossed` | [journal](bug-ordinary-lines-failed-for-their-temporary-files.md) |
| After Ctrl-C make can keep a fragment, or a source is dated 1970 | open | `interrupts::so_is_one_that_the_recipe_itself_rewrites_meanwhile` | [journal](bug-a-recipe-outlives-the-deletion-of-its-target.md) |
| An ordinary user's make hung, on NFS and elsewhere | fixed | `builds::an_ordinary_users_recipe_runs_and_moves` | [journal](bug-an-ordinary-users-recipe-never-started.md) |
| The preloaded library took other libraries' names | partly | `preload::it_leaves_a_library_its_own_names` | [journal](bug-the-preloaded-library-took-others-names.md) |
| A program waited for orphans that were not its own | fixed | `callers::a_program_has_only_its_own_children` | [journal](bug-a-program-waited-for-processes-that-were-not-its-own.md) |
| A closed stdout gave status 0 | fixed | `callers::a_descriptor_that_the_caller_has_closed_is_closed` | [journal](bug-run-wrote-through-the-wrong-descriptor.md) |
| A signal failed calls that the seccomp filter reports | partly | `interrupted_calls::` | [journal](bug-a-signal-failed-calls-that-the-filter-reports.md) |
| Without root, a static reader of its own output went unnoticed; two stages can have one `$$` | partly | `callers::a_node_that_is_not_root_ends_any_program_that_follows_its_own_output` | [journal](bug-a-line-still-differs-from-bash-in-small-ways.md) |
| A file on stdin was stale, cut short or another machine's | fixed | `files::stdin::` | [journal](bug-a-served-stdin-was-not-the-callers-file.md) |
| A write that `run` could not make succeeded | fixed | `callers::a_write_fails_if_its_reader_leaves_without_it` | [journal](bug-commands-mixed-their-output-in-a-shared-pipe.md) |
| A plain `run` that lost a background writer gave 0 | partly | `closings::a_shell_that_waits_for_the_output_hears_that_a_background_writer_was_lost` | [journal](bug-a-job-that-lost-a-background-writer-succeeded.md) |
| A read that had given up took the caller's input | fixed | `demand::a_read_or_a_poll_that_has_timed_out_takes_no_later_bytes` | [journal](bug-a-read-that-had-given-up-took-the-callers-input.md) |
| A pipe that a line had closed did not end | fixed | `closings::a_pipe_that_a_living_line_has_closed_ends` | [journal](bug-a-closed-pipe-did-not-end.md) |
| What a stage left in its `$TMPDIR` was destroyed | partly | `temporary::a_line_that_fails_for_a_name_loses_no_file` | [journal](bug-what-a-stage-left-was-destroyed.md) |
| A file that was moved to `/tmp` landed on another machine | fixed | `temporary::a_line_that_names_the_directory_itself_or_works_in_it_has_the_callers` | [journal](bug-what-a-stage-left-was-destroyed.md) |
| `run` failed if its caller ignored `SIGCHLD` | fixed | `callers::its_caller_may_ignore_sigchld` | [journal](bug-a-line-still-differs-from-bash-in-small-ways.md) |
| A FIFO whose reader comes back breaks a line | fixed | `closings::a_fifo_whose_reader_has_come_back_takes_more` | [journal](bug-a-line-still-differs-from-bash-in-small-ways.md) |
| `timeout make` left a fragment | fixed | `interrupts::a_sigcont_after_the_interrupt_leaves_no_fragment` | [journal](bug-timeout-left-make-a-fragment.md) |
| A killed shell left make a fragment | partly | `interrupts::nor_is_one_from_a_recipe_whose_shell_is_killed` | [journal](bug-a-killed-shell-left-make-a-fragment.md) |
| A failed handover destroyed a stage's files | fixed | `temporary::what_no_caller_takes_is_kept_on_the_stages_machine` | [journal](bug-what-a-stage-left-was-destroyed.md) |
| `ulimit -f` cut a static program's output | fixed; a limit of 0 is open | `short_writes::a_limit_on_the_size_of_files_is_not_for_a_static_programs_output` | [journal](bug-a-limit-on-file-size-repeated-output.md) |
| A full disk gave `SIGPIPE` | fixed | `callers::a_program_gets_the_error_of_a_full_disk` | [journal](bug-a-line-still-differs-from-bash-in-small-ways.md) |
| A longer `$TMPDIR` broke Unix sockets (a regression) | fixed | `temporary::its_own_directory_leaves_room_for_the_name_of_a_socket` | [journal](bug-what-a-stage-left-was-destroyed.md) |
| A later stage missed a handed-over file in silence | fixed | `temporary::a_line_that_gets_such_a_path_unseen_fails`, `temporary::a_later_stage_fails_for_a_name_that_an_earlier_one_has_left` | [journal](bug-what-a-stage-left-was-destroyed.md) |
| Ctrl-C was swallowed during a handover | fixed | `temporary::an_interrupt_during_the_handover_ends_run_after_that` | [journal](bug-what-a-stage-left-was-destroyed.md) |
| A loss goes unexplained once a line's stderr has ended (the cost of fixing that hang) | partly | `closings::it_does_on_its_own_standard_error` | [journal](bug-a-closed-pipe-did-not-end.md) |
| A stage missed its neighbour's temporary file, or lost one that it made there (a regression) | fixed | `temporary::so_does_a_stage_that_uses_a_path_of_its_neighbours` | [journal](bug-what-a-stage-left-was-destroyed.md) |
| `.ONESHELL` skipped lines with `@` | partly | `builds::every_line_of_a_recipe_for_one_shell_runs` | [journal](bug-oneshell-skipped-lines.md) |
| Node.js took a stream for a file | fixed | `preload::a_program_that_asks_by_the_number_of_the_call_sees_pipes` | [journal](bug-node-took-a-stream-for-a-file.md) |
| `run` outlived a signal if its socket was full | fixed | `short_writes::so_it_does_if_that_was_to_a_socket` | [journal](bug-commands-mixed-their-output-in-a-shared-pipe.md) |
| A lock on stdout excluded nobody | fixed for `flock` | `output_locks::` | [journal](bug-a-lock-on-an-output-excluded-nobody.md) |
| A stage kept an old `/etc/hosts` | partly | `hosts::a_stage_follows_changes_of_its_machines_hosts_file_and_still_moves` | [journal](bug-a-stage-kept-an-old-hosts-file.md) |
| `/dev/stdin` had mode 666, and led to `/` | partly | `files::stdin::it_has_its_own_mode_and_owner` | [journal](bug-dev-stdin-differed-from-its-file.md) |
| A stage with the caller's `/tmp` missed its neighbour's file | partly | `temporary::so_does_one_that_has_the_callers_directory_unless_that_path_was_handed_over` | [journal](bug-what-a-stage-left-was-destroyed.md) |
| A dead temporary path failed every later line (a regression) | fixed | `temporary::a_path_in_a_directory_that_has_ended_empty_acts_as_one_in_the_callers` | [journal](bug-what-a-stage-left-was-destroyed.md) |
| Two stages open one PostgreSQL directory | open | `callers::a_line_finds_that_the_pid_of_another_lives` | [journal](bug-a-pid-file-excludes-no-other-stage.md) |
| A worker's temporary files were destroyed | partly | `serve::a_workers_temporary_files_are_in_the_callers_directory_or_else_are_kept` | [journal](bug-a-workers-temporary-files-were-destroyed.md) |
| `gcc -flto=2` failed | fixed | `temporary::gcc_links_in_parallel_though_the_caller_has_temporary_files` | [journal](bug-ordinary-lines-failed-for-their-temporary-files.md) |
| A recipe hung under `fakeroot` | fixed | `builds::under_fakeroot_a_recipe_runs_here_and_a_line_is_refused` | [journal](bug-a-recipe-hung-under-fakeroot.md) |
| A script that a recipe passed on lost its minus signs (a regression) | fixed | `builds::every_line_of_a_recipe_for_one_shell_runs` | [journal](bug-oneshell-skipped-lines.md) |
| A move made a reopened stdout the caller's for `flock` (a regression) | fixed | `output_locks::a_lines_own_opening_stays_its_own_in_a_move` | [journal](bug-a-lock-on-an-output-excluded-nobody.md) |
| A backup of `/etc/hosts` pinned every stage | fixed | `hosts::a_stage_follows_changes_of_its_machines_hosts_file_and_still_moves` | [journal](bug-a-stage-kept-an-old-hosts-file.md) |
| A name from `mktemp -u` failed a later line with status 0 (a regression) | fixed | `temporary::a_path_in_a_directory_that_has_ended_empty_acts_as_one_in_the_callers` | [journal](bug-what-a-stage-left-was-destroyed.md) |
| A loss was written into the caller's data file (a regression) | fixed | `closings::but_not_in_a_file_of_its_own_that_has_that_number` | [journal](bug-a-closed-pipe-did-not-end.md) |
| `.ONESHELL` was guessed from the makefile, wrongly both ways (two regressions) | fixed | `builds::so_it_does_if_only_an_included_file_names_it` | [journal](bug-oneshell-skipped-lines.md) |
| A worker that looks for `TMPDIR` loses its files | open | `serve::a_worker_that_only_looks_for_tmpdir_has_the_callers` | [journal](bug-a-workers-temporary-files-were-destroyed.md) |
| A hosts file that becomes a link pins stages | open | `hosts::a_stage_moves_after_that_file_has_become_a_link` | [journal](bug-a-stage-kept-an-old-hosts-file.md) |

Older tests that were changed:

- (newest) `Job::finish` in programs/main.rs dropped a whole line that had a note of `--verbose` in it, with the start of the program's own line. `shell::stages_run_as_the_caller_and_gain_nothing_by_moving` failed so under load. It now takes out only the note.
- (new) `temporary::a_large_file_is_judged_only_when_the_last_process_has_ended` took a large file's arrival for the daemon's end. It is now `a_large_file_is_there_at_once_and_ends_as_the_last_process_leaves_it`, which compares contents at both times.
- (new) `temporary::a_file_that_comes_again_stays_the_one_that_the_caller_has_open` and `a_name_that_the_daemon_has_removed_goes_too` wait for the lock to go: removals are now applied last, so that a lock never goes before what it guards has come.
- (new) `temporary::it_does_while_the_daemon_lives` waits for each change, and passes; its old demand, no lag at all, is `it_does_at_once`, expected to fail.
- (new) `shell::stages_have_the_callers_directory_environment_and_stderr` expects the new path of `$TMPDIR`.
- `coalescing::` went with the joining of stdio; `stdio::` has what still applies.
- `drains::saved_writes_outlive_a_writer_that_has_moved_beside_run` buffers its writes: it needs them to return while the caller's pipe is full.
- `files::a_warden_that_is_far_behind_misses_no_write_of_its_stage` writes once before the warden is stopped, since a `stat` of an output now waits for the warden.
- `temporary::` runs on nodes that do not share `/tmp`, since only there has a stage its own directory.
- Tests that found a warden as a program's parent look one step further (`confinement`, `fifos`, `files`, `signals`, `ways`, `security::users`). `likeness`'s case of an adopted orphan makes itself a subreaper.
| `O_DSYNC` and `syncfs` did not reach the caller's file | partly (left: `sync`, and a static `syncfs`) | `output_locks::each_kind_of_sync_fails_with_the_callers_disk_and_a_plain_write_does_not` | [journal](bug-a-lock-on-an-output-excluded-nobody.md) |
| A move hid a failed `fsync` | fixed | `output_locks::a_move_hides_no_failure_of_a_sync` | [journal](bug-a-lock-on-an-output-excluded-nobody.md) |
| A move swapped two openings of an output | fixed | `output_locks::each_opening_stays_what_it_was_in_moves_of_either_way` | [journal](bug-a-lock-on-an-output-excluded-nobody.md) |
| `>>log 2>>log` is one opening to `flock` | open | `output_locks::two_openings_of_one_log_have_a_lock_each` | [journal](bug-a-lock-on-an-output-excluded-nobody.md) |
| A worker that names `TMPDIR` lost its files | partly (kept, but not in the caller's directory) | `serve::the_files_of_a_worker_that_only_looks_for_tmpdir_are_kept` | [journal](bug-a-workers-temporary-files-were-destroyed.md) |
| A worker hung under `fakeroot` | fixed, by refusal | `serve::it_is_refused_under_fakeroot` | [journal](bug-a-recipe-hung-under-fakeroot.md) |
| A stored temporary path led to another directory (a regression) | fixed | `temporary::but_it_never_leads_to_another_directory_than_it_stood_for` | [journal](bug-what-a-stage-left-was-destroyed.md) |
| The caller missed a file that a line had made by a stored path | fixed | `temporary::so_does_one_that_is_made_with_its_parents` | [journal](bug-what-a-stage-left-was-destroyed.md) |
| The caller cannot make a file at a path from a line's `mktemp -u` | open | `temporary::so_it_does_for_the_caller` | [journal](bug-what-a-stage-left-was-destroyed.md) |
| A stage missed a path in its neighbour's own directory | partly (left: another command's) | `temporary::it_fails_where_the_callers_directory_is_shared_too` | [journal](bug-what-a-stage-left-was-destroyed.md) |
| `.ONESHELL` skipped lines if a makefile set `_` (a regression) or exported them | fixed, where the kernel counts reads | `builds::so_it_does_if_the_makefile_sets_the_underscore` | [journal](bug-oneshell-skipped-lines.md) |
| Signals 32 and 33 were ignored in stages | fixed | `callers::the_c_librarys_own_signals_are_ignored_only_if_the_caller_ignores_them` | [journal](bug-two-signals-were-ignored-in-stages.md) |
| Under musl the preloaded library took others' names | partly (left: a library that uses `dlsym`) | `preload::so_it_does_under_musl` | [journal](bug-the-preloaded-library-took-others-names.md) |
| `kill 0` spared the other stages | partly (left: in a script) | `callers::a_kill_of_the_process_group_ends_every_stage` | [journal](bug-kill-0-spared-the-other-stages.md) |
| A user's `cp -p` to an output fails | open | `callers::an_ordinary_user_can_copy_a_file_with_its_mode_to_stdout` | [journal](bug-a-line-still-differs-from-bash-in-small-ways.md) |
| `RWF_NOWAIT` fails on an output | open | `callers::a_write_can_ask_not_to_wait` | [journal](bug-a-line-still-differs-from-bash-in-small-ways.md) |
| A lock by `fcntl` on an output excludes no other command | open; a fix was tried and taken back | `output_locks::a_lock_by_fcntl_excludes_others_too` | [journal](bug-a-lock-on-an-output-excluded-nobody.md) |
| A watched neighbour missed a path that had been handed over (a regression) | fixed | `temporary::and_still_finds_what_an_earlier_line_has_handed_over` | [journal](bug-what-a-stage-left-was-destroyed.md) |
| A nested command fails for a stored path into an emptied directory (a regression) | open; the fix that caused it ended a loss of files | `temporary::a_command_inside_a_line_can_use_such_a_path` | [journal](bug-what-a-stage-left-was-destroyed.md) |
| A musl wrapper bypassed the preloaded library (a regression) | fixed | `preload::but_it_stays_in_front_of_one_that_only_wraps_a_call` | [journal](bug-the-preloaded-library-took-others-names.md) |

## Sockets, services and the libraries

| bug | state | test | file |
| --- | --- | --- | --- |
| One client's bytes go to another | fixed | `sockets::servers::a_move_gives_no_clients_bytes_to_an_earlier_connection` | [journal](bug-a-move-gave-a-clients-bytes-to-an-earlier-connection.md) |
| A moved `recv` swallows a reset | fixed | `sockets::connections::a_reset_during_the_rest_of_such_a_call_is_left_for_the_next` | [journal](bug-the-rest-of-a-call-lost-its-error-deadline-or-count.md) |
| A worker's failed child ends its connection cleanly | fixed on root's nodes, partly on others | `sockets::servers::each_of_many_children_at_once_ends_only_its_own_connection` | [journal](bug-a-failed-child-ended-its-connection-cleanly.md) |
| A short `MSG_WAITALL` drops a reset at a declared path | fixed | `sockets::unix::a_peers_crash_is_a_reset_also_after_a_receive_that_got_only_a_part` | [journal](bug-a-clients-close-killed-a-unix-server.md) |
| A Unix server reads a clean end when its client's anchor is lost | partly: the client now fails; no fix exists for the server, which sees what the plain kernel shows at any client's death | `sockets::losses::each_is_to_a_unix_server_what_any_clients_death_is` | [journal](bug-a-unix-clients-sends-succeeded-in-vain.md) |
| After a move `localhost` is another machine's server | partly | `sockets::local::` | [journal](bug-localhost-became-another-machines-server.md) |
| Sends succeed in vain | fixed | `sockets::endings::a_send_that_a_unix_server_has_refused_never_ends_in_success` | [journal](bug-a-unix-clients-sends-succeeded-in-vain.md) |
| Scaling down kills an upload, and a closed listener gets a connection | fixed | `sockets::servers::a_worker_that_is_no_longer_wanted_reads_an_upload_whose_answer_it_has_ended`, `a_worker_that_has_closed_its_listener_is_given_no_connection` | [journal](bug-a-node-did-not-know-what-a-server-had-closed.md) |
| A failed `serve` ends a service | fixed (a remainder is in the known issues) | `services::partitions::a_machine_that_is_cut_off_neither_makes_nor_changes_one` | [journal](bug-a-failed-serve-ended-a-running-service.md) |
| A removed service runs on | fixed | `services::partitions::a_removal_reaches_copies_that_were_all_cut_off` | [journal](bug-a-removed-service-ran-on.md) |
| A service's log grows a daemon without bound | fixed | `security::services::made_up_messages_to_its_leader_do_not_grow_a_node` | [journal](bug-a-services-log-grew-a-daemon.md) |
| A full quota resets every door | fixed | `security::services::a_full_quota_and_a_bystanders_death_reset_nobodys_connection` | [journal](bug-a-full-quota-reset-every-door.md) |
| A client's close kills a server | fixed | `sockets::endings::each_is_the_kernels_at_a_declared_path` | [journal](bug-a-clients-close-killed-a-unix-server.md) |
| An epoll never hears of a declared connection | fixed, but for a child's copy under `--port` | `sockets::unix::an_epoll_and_a_child_that_had_a_socket_…` | [journal](bug-epoll-never-heard-of-a-declared-connection.md) |
| A move resets the clients of a second listener | fixed | `sockets::servers::silent_connections_at_a_second_listener_move_too` | [journal](bug-a-move-reset-the-clients-of-a-second-listener.md) |
| An anchor gets two endings wrong as it begins | fixed | `sockets::endings::a_unix_server_reads_a_clean_end_if_both_had_shut_down_before_the_move`, `a_tcp_server_is_reset_if_the_node_dies_before_its_anchor_has_the_connection` | [journal](bug-an-anchor-got-two-endings-wrong.md) |
| Late reset at a declared path | fixed | `sockets::unix::a_new_connection_is_reset_in_time_while_the_arbiter_is_down` | [journal](bug-a-declared-connection-was-reset-late.md) |
| Doors that stay down or reset late | open | see the known issues | [journal](services.md), [journal](restarting-doors.md) |
| `the_death_of_the_terminating_node…` fails by chance | fixed | `sockets::connections::as_many_are_saved_if_a_large_write_follows_a_short_one` | [journal](bug-a-write-that-was-read-in-part-held-the-window.md) |
| Regression: a signal interrupts a failing exit | fixed | `sockets::servers::no_signal_keeps_a_failing_child_from_exiting_or_its_connection_from_being_reset` | [journal](bug-a-failed-child-ended-its-connection-cleanly.md) |
| Regression: a helper's SIGTERM resets a download | fixed, by undoing that part | `sockets::servers::a_helper_that_fails_or_is_terminated_resets_no_answer_that_is_still_on_its_way` | [journal](bug-a-failed-child-ended-its-connection-cleanly.md) |
| Regression: a lookup pins a stage | fixed | `sockets::local::a_stage_that_has_called_its_machines_own_server_…` | [journal](bug-localhost-became-another-machines-server.md) |
| Regression: a timer fails lookups | fixed where the preloaded library reaches | `sockets::local::no_signal_fails_a_lookup` | [journal](bug-localhost-became-another-machines-server.md) |
| A move by CRIU passes for a crash | fixed | `sockets::servers::a_move_by_criu_takes_neither_a_zombie_nor_its_own_helpers_for_a_crash` | [journal](bug-a-move-by-criu-passed-for-a-crash.md) |
| A drain leaves a service on no disk | fixed | `services::drains::a_drain_waits_for_a_node_that_cannot_save_its_copy` | [journal](bug-a-drain-left-a-service-on-no-disk.md) |
| A recruit replaces a node's own copy | fixed | `security::services::a_drained_home_keeps_its_own_word_for_the_service` | [journal](bug-a-recruit-replaced-a-homes-own-copy.md) |
| A worker's deadline is a time of day | fixed | `a_workers_state_has_the_time_that_is_left_and_no_reading_of_a_clock` | [journal](bug-a-workers-deadline-travelled-as-a-time-of-day.md) |
| An interrupted `serve` succeeds | fixed | `services::endings::serve_dies_of_a_signal_unless_that_is_the_end_of_its_work` | [journal](bug-an-interrupted-serve-succeeded.md) |
| A Python duplicate takes a loss for a close | fixed | `test_each_duplicate_after_fileno_hears_of_a_loss_once` | [journal](bug-a-python-duplicate-took-a-loss-for-a-close.md) |
| Python hides bytes that it has read ahead | fixed | `test_other_sharers_hear_of_lines_that_a_text_file_has_read_ahead` | [journal](bug-python-hid-bytes-that-it-had-read-ahead.md) |
| A refused write ahead says to try again for ever | fixed | `endings::a_write_ahead_that_was_refused_says_only_once_to_try_again` | [journal](bug-a-refused-write-ahead-said-to-try-again-for-ever.md) |
| A move takes inherited streams away | fixed | `moves::a_step_that_has_started_a_child_moves_and_still_gets_what_it_has_inherited` | [journal](bug-a-move-took-inherited-streams-away.md) |
| A move kills a program that writes ahead | fixed | `security::fan_in::a_program_that_writes_ahead_to_many_streams_outlives_a_move` | [journal](bug-a-move-killed-a-program-that-wrote-ahead.md) |
| A move cuts a compressed file short | fixed | `python::it_stays_while_it_writes_a_compressed_file` | [journal](bug-a-move-cut-a-compressed-file-short.md) |
| An exit hides a failed write | fixed | `endings::an_exit_reports_a_write_ahead_that_has_failed_before_it` | [journal](bug-an-exit-hid-a-failed-write.md) |
| A dropped opening ends a FIFO | fixed | `asynchronous::a_dropped_opening_of_a_fifo_goes_to_the_next_or_is_lost` | [journal](bug-a-dropped-opening-ended-a-fifo.md) |
| A reader of many streams is dropped | partly | `security::fan_in::a_users_reader_that_takes_no_replies_for_a_while_gets_every_byte` | [journal](bug-a-fan-in-dropped-its-reader.md) |
| A failing sharer hides the lines that it had read ahead | fixed | `test_they_hear_of_lines_that_a_failing_sharer_has_read_ahead` | [journal](bug-a-failing-sharer-hid-its-unused-bytes.md) |
| A Python duplicate's shutdown ends its original | fixed | `test_a_duplicates_shutdown_for_reading_leaves_its_original_every_byte` | [journal](bug-a-python-duplicate-ended-its-original.md) |
| Regression: a transport hangs in a `send` that fails | fixed | `test_a_transport_that_joins_its_writes_sends_every_byte` | [journal](bug-asyncio-tore-messages.md) |
| A stream passed after `readline` has a gap | fixed | `test_a_stream_is_not_passed_while_readline_holds_its_bytes` | [journal](bug-a-passed-stream-lacked-what-readline-held.md) |
| A dropped `recover` loses its bytes | fixed | `asynchronous::a_dropped_recovery_leaves_no_clean_end` | [journal](bug-a-dropped-recovery-loses-its-bytes.md) |
| Messages that asyncio sends are torn | fixed | `test_a_large_message_that_asyncio_sends_first_stays_whole` | [journal](bug-asyncio-tore-messages.md) |
| An interrupted read makes an empty stream readable | fixed | `test_an_interrupted_read_does_not_make_a_stream_readable` | [journal](bug-an-interrupted-read-made-a-stream-readable.md) |
| An idle Python sharer closes passed streams cleanly | fixed | `test_a_message_that_an_idle_sharer_cannot_give_back_ends_nothing_cleanly` | [journal](bug-python-hid-bytes-that-it-had-read-ahead.md) |
| A move kills a tokio program that writes ahead | fixed | `security::fan_in::so_does_one_on_tokio` | [journal](bug-a-move-killed-a-program-that-wrote-ahead.md) |
| A drain or a removal drops a retired worker's stderr | partly | `services::endings::and_though_the_service_is_removed` | [journal](bug-a-retired-workers-stderr-was-dropped.md) |
| A failed `serve` on a node that joined later deletes a service | fixed | `services::partitions::and_on_nodes_that_no_command_has_told` | [journal](bug-a-failed-serve-ended-a-running-service.md) |
| A removal that only cordoned nodes saved has no effect | fixed | `services::partitions::a_removal_that_only_cordoned_nodes_have_reaches_its_copies` | [journal](bug-a-removed-service-ran-on.md) |
| A removed service answers again from old disks | fixed | `services::partitions::copies_that_missed_a_removal_start_no_worker_beside_silent_nodes` | [journal](bug-a-removed-service-ran-on.md) |
| A killed stage's connection ends cleanly before its adopter exits | fixed | `sockets::connections::so_it_is_while_its_adopter_has_yet_to_pass_that_on` | [journal](bug-a-killed-stage-closed-its-connection-before-its-adopter-knew.md) |
| A child dies before its parent has closed its connection | partly | `sockets::servers::so_it_is_if_the_child_is_faster_than_its_parent` | [journal](bug-a-failed-child-ended-its-connection-cleanly.md) |
| An attached service outlives `serve` on a drained node | fixed | `services::drains::one_ends_with_its_caller_on_a_drained_node` | [journal](bug-a-drained-caller-was-out-of-its-services-sight.md) |
| SIGTERM freezes a door for a minute | fixed | `services::restarts::a_door_serves_while_its_daemon_waits_for_a_node_without_the_arbiter` | [journal](bug-sigterm-froze-a-door.md) |
| Joining a paused node hangs | fixed | `endings::joining_a_paused_node_fails_in_time` | [journal](bug-joining-a-paused-node-hung.md) |
| Regression: an asyncio server of large replies hangs | fixed | `test_a_send_of_bytes_that_does_not_block_makes_no_write_of_several_mebibytes` | [journal](bug-asyncio-tore-messages.md) |
| Regression: a crashed worker waits for a stopped `serve` | fixed | `services::endings::a_crashed_worker_is_replaced_while_the_caller_is_stopped` | [journal](bug-a-retired-workers-stderr-was-dropped.md) |
| Regression: a failed `exec` stalls a server for 2 s | fixed | `sockets::servers::a_failed_exec_holds_no_server_up` | [journal](bug-a-failed-child-ended-its-connection-cleanly.md) |
| Regression: a failed background task resets a whole answer | open | `sockets::servers::nor_does_the_failure_of_a_task_that_has_only_inherited_the_connection` | [journal](bug-a-failed-child-ended-its-connection-cleanly.md) |
| A removal after a change of leader drops stderr | fixed | `services::endings::a_stopped_caller_shows_all_after_a_new_leader_and_a_removal` | [journal](bug-a-retired-workers-stderr-was-dropped.md) |
| An empty message stays with an idle sharer, or wakes nobody | fixed from Linux 5.15 on | `test_an_empty_message_goes_back_from_an_idle_sharer` | [journal](bug-an-idle-borrower-keeps-a-message-with-an-end.md) |
| A duplicate or a second pass after `readline` has a gap | partly | `test_a_duplicate_gets_what_readline_has_left` | [journal](bug-a-passed-stream-lacked-what-readline-held.md) |
| An interrupted Python `open` ends a FIFO | fixed | `test_or_else_is_lost` | [journal](bug-an-interrupted-python-opening-ended-a-fifo.md) |
| A passed stream overtakes its earlier writes | fixed | `asynchronous::a_new_sharer_writes_behind_what_was_written_ahead` | [journal](bug-a-new-sharer-overtook-earlier-writes.md) |
| A listener given away after `select` loses a connection | fixed | `test_a_listener_that_has_accepted_ahead_is_not_given_away` | [journal](bug-a-listener-was-given-away-without-its-connection.md) |
| Half a line hides other streams from `wait` | fixed | `test_half_a_line_hides_no_other_stream_from_a_wait` | [journal](bug-half-a-line-hid-other-streams.md) |
| Python drops an empty datagram, or joins messages | partly | `test_a_read_that_runs_out_of_time_joins_no_messages` | [journal](bug-python-dropped-or-joined-messages.md) |
| A dropped tokio read goes on taking bytes | partly | `asynchronous::a_dropped_async_read_takes_nothing_from_a_stream_that_is_passed` | [journal](bug-a-dropped-async-read-goes-on-taking-bytes.md) |
| A failed Python server ends an unread passed pipe cleanly | fixed | `test_an_abort_loses_the_ends_that_were_read_ahead` | [journal](bug-an-abort-closed-unread-ends-cleanly.md) |
| A move undoes `chdir` and `umask` | fixed | `moves::a_program_keeps_the_directory_and_the_umask_that_it_has_set` | [journal](bug-a-move-undid-a-programs-chdir.md) |
| `fileno()` tears two writers' lines | fixed | `test_the_lines_of_two_children_are_not_torn` | [journal](bug-pythons-fileno-tore-lines.md) |
| A move revives a broken TCP connection | fixed | `sockets::connections::a_send_to_a_peer_that_has_closed_is_answered_by_a_reset_which_no_move_undoes` | [journal](bug-a-move-revived-a-broken-connection.md) |
| A Unix server's reset after a half-close is a clean end | partly | `sockets::connections::a_close_with_bytes_unread_is_a_reset_also_after_a_half_close` | [journal](bug-a-move-revived-a-broken-connection.md) |
| A retiring worker leaves new connections unanswered | fixed | `services::faults::no_connection_waits_for_a_worker_that_retires` | [journal](bug-connections-waited-for-a-retiring-worker.md) |
| Regression: a duplicate for writing swallows what `readline` left | fixed | `test_a_duplicate_gets_what_readline_has_left` | [journal](bug-a-passed-stream-lacked-what-readline-held.md) |
| A child misses what `readline` left after a `select` | open | `test_a_descriptor_shows_what_a_later_readline_has_left` | [journal](bug-a-descriptor-lacks-what-readline-holds.md) |
| Regression: a large send buffer drops a Python process | fixed; script not rerun | none | [journal](bug-pythons-fileno-tore-lines.md) |
| Regression: a step's temporary umask becomes permanent | fixed; script not rerun | `python::it_keeps_the_directory_and_the_umask_that_it_has_set` | [journal](bug-a-move-undid-a-programs-chdir.md) |
| Regression: `dup` after writes ahead hangs | partly: it obeys the timeout | `test_a_new_sharer_writes_behind_what_was_written_ahead` | [journal](bug-a-new-sharer-overtook-earlier-writes.md) |
| A duplicate's descriptor skips what `readline` left | open, as at 528560fc | none of its own | [journal](bug-a-passed-stream-lacked-what-readline-held.md) |

Older tests that were changed:

- `test_a_duplicate_gets_what_readline_has_left` (new since 528560fc) was weakened: a duplicate's descriptor must show the bytes only once the original is closed. Its first form made a duplicate for writing swallow them.
- `asynchronous::known_issue_a_dropped_recovery_leaves_no_clean_end` and `test_an_empty_message_goes_back_from_an_idle_sharer` must now pass; the first has lost its prefix and tries five endings.
- `test_a_message_that_an_idle_sharer_cannot_give_back_ends_nothing_cleanly` closes a detached descriptor, since a plain close now gives the message back. It demands the same `WriterLost`.
- Removed `sockets::differences::a_child_that_fails_or_is_terminated_ends_its_connection_as_under_a_shell`: it demanded the false clean end. `so_is_its_failure_also_on_a_node_that_is_not_root` and `so_is_the_termination_of_such_a_child` demand a reset.
- `a_program_that_could_only_read_a_lost_unix_peer_as_a_clean_end_is_killed` is now in `sockets::endings`, and has a program with a sandbox: any other gets its reset, which `a_unix_socket_shows_…` and `a_socket_for_messages_shows_it_…` demand.
- `services::restarts::a_daemon_that_stays_away_is_a_reset_and_a_loss` is unchanged, but shares its body with the new `known_issue_that_reset_comes_within_five_seconds`.
- `services::faults::an_unused_door_serves_while_the_arbiter_is_down` has the prefix `known_issue_`, and uses `should_panic` for the same failure.
- `cases.py`: `crash`, `lost_unseen` and `lost_peer` were given parameters for new cases. `python/tests/copier.py` can also open a compressed file.
| A Python read that timed out closed passed ends | partly (left: empty messages; reads with no timeout) | `test_nor_does_it_close_the_ends_that_came_with_them` | [journal](bug-python-dropped-or-joined-messages.md) |
| A descriptor lacked what `readline` held | partly (left: what a failed read keeps) | `test_so_a_child_gets_all_that_follows_the_line` | [journal](bug-a-descriptor-lacks-what-readline-holds.md) |
| A duplicate or a pass deadlocked behind writes ahead (a regression) | partly (left: a pass) | `a_duplicate_can_read_the_echo_that_writes_ahead_wait_for` | [journal](bug-a-new-sharer-overtook-earlier-writes.md) |
| A Unix reset was lost after both sides' shutdown | fixed | `sockets::connections::and_after_a_half_close_of_both_sides` | [journal](bug-a-move-revived-a-broken-connection.md) |
| A refused large Python write had delivered a part | fixed | `test_so_does_one_that_is_refused_for_any_other_reason_that_may_pass` | [journal](bug-a-refused-large-write-had-delivered-a-part.md) |
| `writelines` timed out with lines delivered | fixed | `test_so_do_many_lines` | [journal](bug-a-refused-large-write-had-delivered-a-part.md) |
| `fileno()` joined unread messages | fixed | `test_each_of_those_ends_is_received_with_its_own_bytes` | [journal](bug-python-dropped-or-joined-messages.md) |
| A passed duplicate forgot its shutdown (a regression) | fixed | `test_that_shutdown_holds_for_whoever_it_is_passed_to` | [journal](bug-a-passed-duplicate-forgot-its-shutdown.md) |
| A step that had exited ran again | partly (left: a signal handler's call) | `python::a_step_that_has_exited_is_not_run_again` | [journal](bug-a-step-that-had-exited-ran-again.md) |
| A door led to a worker's loopback listener | fixed | `sockets::servers::a_door_leads_to_the_listener_whose_address_is_most_like_its_own` | [journal](bug-a-door-led-to-a-workers-loopback-listener.md) |
| An unbuffered `makefile` waited for a full read | fixed | `test_an_unbuffered_file_reads_what_has_come` | [journal](bug-an-unbuffered-file-waited-for-a-full-read.md) |
| A relay misjudges resets after a shutdown | open | `sockets::connections::that_reset_reaches_a_client_that_has_shut_down_both_ways` | [journal](bug-a-relay-misjudges-resets-after-a-shutdown.md) |

## Jobs and the operator's tools

| bug | state | test | file |
| --- | --- | --- | --- |
| An idle job stayed in one zone | fixed | `jobs::placing::the_keepers_of_an_idle_job_return_to_two_zones` | [journal](bug-an-idle-job-stayed-in-one-zone.md) |
| Cuts lost a job's saved output | fixed for every known order of faults; the rules are in no model | `jobs::a_keeper_that_wins_after_it_was_given_up_gets_the_others_streams`, `jobs::saved_output_outlives_*`, `jobs::a_pair_that_gives_way_hands_over_the_output_that_only_it_has` | [journal](jobs.md), [journal](bug-a-job-had-two-pairs-of-keepers.md) |
| A job that lost a background writer succeeded | fixed for jobs | `jobs::attaching::a_job_that_loses_what_a_stage_has_left_writing_fails` | [journal](bug-a-job-that-lost-a-background-writer-succeeded.md) |
| Jobs came back, repeated output or were called lost | partly: a revived keeper, if the arbiter forgets too | `jobs::a_job_that_is_removed_while_a_keeper_is_paused_stays_removed`, `jobs::attaching::*`, `jobs::two_pairs_of_keepers_*` | [journal](bug-a-removed-job-came-back.md), [journal](bug-a-second-attach-repeated-output.md), [journal](bug-a-job-had-two-pairs-of-keepers.md) |
| Keepers passed the quota of memory | fixed | `jobs::placing::a_move_takes_no_node_past_the_quota_*` | [journal](bug-keepers-and-quotas.md) |
| Jobs were stranded at a quota, and died without the arbiter | fixed | `security::jobs::jobs_at_the_quota_of_processes_*`, `jobs::jobs_that_are_removed_just_after_a_crash_*`, `jobs::a_job_waits_while_*` | [journal](bug-keepers-and-quotas.md), [journal](jobs.md) |
| `declare-dead` and SIGTERM freed saved bytes | fixed | `declaring::`, `operators::sigterm_waits_*`, `operators::a_daemon_that_stops_*` | [journal](bug-operators-commands-freed-saved-bytes.md) |
| The tools misjudged living nodes | fixed | `operators::a_name_that_two_daemons_have_*`, `operators::commands_reach_a_node_round_a_cut` | [journal](bug-the-tools-misjudged-nodes.md) |
| Reserved ids, and ways for one user to harm others | fixed | `operators::no_node_starts_where_its_reserved_ids_are_somebodys`, `security::passes::` | [journal](bug-nothing-checked-the-reserved-ids.md), [journal](bug-passes-could-be-kept-out-or-call-a-revoked-node.md) |
| A rotation killed a drained `run`, and a reload took a foreign authority | partly: not with that node off; streams with a detour were not tried again | `routines::a_run_whose_node_is_drained_outlives_the_rotation_of_that_nodes_certificate`, `security::certificates::a_reload_refuses_an_authority_that_has_not_issued_the_certificate` | [journal](bug-a-rotation-killed-a-drained-run.md), [journal](bug-a-reload-took-a-foreign-authority.md) |
| Drains that never ended | partly: waits for dead nodes stay | `daemon::drain::tests::a_refused_process_is_offered_to_every_target`, `operators::a_drain_leaves_no_job_on_one_node` | [journal](bug-a-drain-offered-a-process-to-one-node-for-ever.md), [journal](bug-a-drain-left-a-job-on-one-node.md), [journal](bug-a-starting-job-held-up-a-drain.md), [journal](bug-drains-that-wait-for-others.md) |
| Watchdogs could end a slow daemon; etcd's and FUSE's timeouts | partly: the watchdogs | `watchdog::tests::a_loop_that_waits_for_the_disk_has_hung_only_once_no_page_comes` | [journal](bug-watchdogs-ended-a-slow-daemon.md), [journal](bug-the-operators-tools-have-open-bugs.md) |
| Sizes without a unit, another protocol, `/readyz`, a bad administrator's key, `balance`'s silent source | fixed | six, listed in the journal | [journal](bug-the-operators-tools-gave-wrong-reasons.md) |
| The keepers' tests failed by chance | fixed | `jobs::a_signal_fails_no_write_that_waits_for_a_failover` | [journal](bug-the-keepers-tests-failed-by-chance.md) |
| Revocations were undone in three ways | fixed | `pki/tests/saved_files.rs`, `security::certificates::a_member_with_an_old_list_*` | [journal](bug-a-revocation-was-void-after-a-missing-newline.md), [journal](bug-an-old-register-took-revocations-back.md), [journal](bug-a-member-on-an-old-disk-let-a-revoked-node-in.md) |
| `balance` panicked | fixed | `balance::model::a_node_that_is_cordoned_during_a_sweep_is_not_asked` | [journal](bug-balance-panicked-at-a-cordon.md) |
| A job read the next job's input | fixed | `jobs::a_job_has_its_stdin_by_the_time_that_its_id_is_printed` | [journal](bug-a-job-read-the-next-jobs-input.md) |
| A living node that was declared dead stayed so | fixed | `declaring::a_node_that_was_wrongly_declared_dead_keeps_its_later_bytes` | [journal](bug-a-node-that-was-declared-dead-stayed-so.md) |
| SIGTERM dropped the bytes in a stage's pipe | fixed | `operators::sigterm_waits_for_a_stage_whose_input_is_in_its_pipe` | [journal](bug-sigterm-dropped-what-a-stage-had-read-ahead.md) |
| `jobs cancel` spared other process groups | fixed | `jobs::a_cancel_kills_what_has_left_the_stages_process_group` | [journal](bug-cancel-spared-other-process-groups.md) |
| A restarted node hid those that were down, and `events` said that a living one had left | fixed | `operators::a_restarted_node_shows_those_that_left_before_it_started` | [journal](bug-a-restarted-node-hid-those-that-were-down.md) |
| A restored disk brought a planted service back | partly | `restoring::a_restored_disk_learns_what_kill_from_has_ended` | [journal](bug-a-restored-disk-brought-a-planted-service-back.md) |
| An attached service's name was free in a partition | partly: nodes that were never told | `services::partitions::a_tied_ones_name_*` | [journal](bug-a-failed-serve-ended-a-running-service.md) |
| A `serve` on drained nodes was out of sight; its ended service returned | fixed | `services::drains::` | [journal](bug-a-drained-caller-was-out-of-its-services-sight.md) |
| Workers' stderr was lost at a removal or a change of leader | partly: if the worker's node leaves, or crashes while it runs | `services::endings::` | [journal](bug-a-retired-workers-stderr-was-dropped.md) |
| Copies missed a removal that cordoned nodes, or nodes at a quota, had | fixed | `services::partitions::a_removal_that_only_cordoned_*` | [journal](bug-a-removed-service-ran-on.md) |
| Commands for jobs hung on a drained machine | fixed | `jobs::its_commands_work_on_a_drained_machine` | [journal](bug-job-commands-hung-on-a-drained-machine.md) |
| A node that admits nobody held up a drain and `jobs remove` | fixed | two, in the journal | [journal](bug-a-node-that-admits-nobody-held-up-drains-and-removals.md) |
| A node behind a cut that gives errors was called down | fixed | `operators::and_round_one_that_gives_errors` | [journal](bug-the-tools-misjudged-nodes.md) |
| A large job never got its second copy back | fixed | `security::jobs::a_quota_above_the_budget_*` | [journal](bug-a-large-job-never-got-its-second-copy-back.md) |
| A leader at a quota replaced nothing; a full disk left a service in one zone | fixed | in the journal | [journal](bug-a-leader-left-its-service-short.md) |
| `cancel` and `remove` spared work on a silent node | fixed: they fail and say so | `jobs::cancel_and_remove_say_*` | [journal](bug-cancel-and-remove-spared-work-on-a-silent-node.md) |
| An earlier scaling won by a fast clock | partly: a member's clock, if the arbiter forgets | `services::partitions::nor_does_it_make_an_earlier_scaling_win` | [journal](bug-an-earlier-scaling-won-by-a-fast-clock.md) |
| Jobs' output was outside the budget | fixed | `security::jobs::many_users_jobs_*` | [journal](bug-jobs-output-was-outside-the-budget.md) |
| SIGTERM dropped a standby's last copy, with status 0 | fixed | `operators::sigterm_waits_while_a_standby_*` | [journal](bug-operators-commands-freed-saved-bytes.md) |
| Moving the arbiter as documented lost every job | fixed in the guide | none in CI | [journal](bug-moving-the-arbiter-lost-every-job.md) |
| Regressions of this work: a scaling undone after restarts; `remove` failing for a drained node or when given again; work spared by a cut just after a job's end | fixed | `services::partitions::nor_does_one_win_*`, `jobs::but_not_of_one_that_was_drained`, `jobs::and_so_does_a_removal_without_force`, `jobs::cancel_and_remove_say_*` | [journal](bug-an-earlier-scaling-won-by-a-fast-clock.md), [journal](bug-cancel-and-remove-spared-work-on-a-silent-node.md) |
| A worker that dies with its leader is replaced late | open | `services::faults::known_issue_a_worker_that_dies_*` | [journal](bug-services-have-open-bugs.md) |
| An attached service was removed under Ctrl-Z | fixed | `services::endings::one_whose_caller_is_stopped_*` | [journal](bug-a-drained-caller-was-out-of-its-services-sight.md) |
| `jobs cancel` failed for work that had ended, sent it no SIGTERM, and took a denial for emptiness | partly: not after `driftline kill` | `jobs::nor_of_work_*`, `security::jobs::work_that_lingers_*` | [journal](bug-cancel-and-remove-spared-work-on-a-silent-node.md) |
| `jobs` took 9 to 13 s | partly: not with many silent jobs | `jobs::and_so_does_a_listing` | [journal](jobs.md) |
| The arbiter failed at round trips of 160 ms | fixed | `operators::nodes_are_drained_across_round_trips_of_160_ms` | [journal](bug-the-arbiter-failed-across-a-slow-network.md) |
| A local cluster's nodes shared one session | fixed | `operating::each_node_weighs_*` | [journal](balancing-by-demand.md) |
| An uneven healing lost a job's stage | partly: 16 of 64 seeds, from 64 | `patient::it_outlasts_most_such_healings` | [journal](jobs.md) |
| Twelve finds and leads about changes to services | ten fixed, two open | in the journal | [journal](bug-changes-to-services-went-astray.md) |
| A node was known by an earlier run; a tombstone hid its node | fixed | in the journal | [journal](bug-a-node-was-known-by-an-earlier-run.md) |
| Certificates from a backup | fixed; a stale register is now reported by `kill --from` | in the journal | [journal](bug-restored-certificates-were-taken-in-silence.md) |

Older tests that were changed:

- (since 528560fc) The set-up `start_and_fill_the_quota` of five `jobs::` tests failed on crowded cores, where 32 MiB took over 60 s beside its own polling. It now fails after 60 s without progress; each test's 120 s stands. No other helper has read this.
- (since 528560fc) The old "shown or warned" check is `services::endings::it_says_so_if_that_node_had_not_saved_the_line`.
- (since 528560fc) `jobs::a_drain_that_begins_while_a_job_is_being_started_*` no longer uncordons the drained node, which raced with the note that it expects. The job must now start without that node.
- (since 528560fc) Three expected failures now demand success: `jobs::and_so_does_a_listing`, and in `services::endings` `and_though_the_crashed_workers_node_has_restarted` (it waits for the file before the kill) and `one_whose_caller_is_stopped_*` (it watches for 40 s, since 120 s was the whole limit of a test, and then checks the door and the end).
- (since 528560fc) `operators::its_listings_say_*` and `jobs::the_tombstone_of_a_job_goes_*` have one more assertion each.
- (since 23e238cc) `services::partitions::a_removal_that_only_cordoned_nodes_would_have_is_refused` and the expected failure `..._from_nodes_that_were_cordoned_since` are now one test, `a_removal_that_only_cordoned_nodes_have_reaches_its_copies`: the refusal is needless now, and the removal must arrive within 5 s.
- (since 23e238cc) `jobs::two_pairs_of_keepers_*` and `a_pair_that_gives_way_*` stage their second pair by declaring the successors dead, since a lease's end alone no longer frees the name. Their assertions are the same.
- (since 23e238cc) The revived keeper's test heals the second cut after 15 s, since `attach` now waits. `security::services::made_up_messages_*` has one more field in its made-up report.
- In crates/cli/tests/clients/jobs.rs, `a_keeper_that_was_given_up_does_not_replace_one_that_lacks_only_the_arbiter` and `..._gives_way_even_after_it_has_won` are now `a_job_outlives_a_keeper_that_is_given_up_while_the_other_lacks_the_arbiter` and `a_keeper_that_wins_after_it_was_given_up_gets_the_others_streams`. Either keeper may now win, so they no longer assert which stays. They still assert two keepers and exact output, and no longer move the keeper off the standbys.
- `output_that_is_read_from_a_keeper_that_gives_way_goes_on_at_the_other` and `a_job_waits_while_a_keeper_is_cut_off_and_the_arbiter_is_down` were expected failures, and now demand success. `saved_output_outlives_a_cut_*` also demand status 0.
- There too, the holder's node is found by all its inboxes, not only the shared ones.
- `declaring::what_is_kept_for_a_dead_sharer_*` first expects the refusal, then gives `--discard`.
- `maintaining::sigterm_drains_and_a_whole_cluster_*` no longer fails if a daemon's helper has ended before the test signals it.
- lab/audit/jobs: a late `attach` starts early if its job is near the quota at the round's end; the target of a move that was refused within 1.5 s no longer excuses an error, which is stricter (`git diff 9078b33a -- lab/audit/jobs`; `strictness.py` has a case).
- `security::services::one_that_a_stolen_node_planted_is_deleted` looks for the command in the files, not for the files, which now hold the removal.
- (since 23e238cc) `jobs::cancel_and_remove_say_*` was weakened for a while by a wait before its pause. It has its first form again.
| A service waited for its own name, in the election too | fixed | `services::starts::a_slow_answer_of_the_arbiter_keeps_no_copy_from_its_leader` | [journal](bug-a-service-waited-for-its-own-name.md) |
| A standby turned a job's writer away as a cut healed | fixed | `patient::and_a_healing_that_gives_the_holder_its_standby_before_the_other_nodes` | [journal](bug-a-standby-turned-a-jobs-writer-away.md) |
| `serve --detach` left a service unnamed when its node crashed | fixed | `services::starts::one_whose_node_crashes_as_it_is_made_is_named` | [journal](bug-changes-to-services-went-astray.md) |
| `jobs remove` waited for work that had been killed | partly | `jobs::nor_of_work_that_was_killed_by_its_id` | [journal](bug-cancel-and-remove-spared-work-on-a-silent-node.md) |
| A door stayed down with its first nodes | partly | `services::faults::another_node_of_the_machine_opens_a_door_whose_nodes_are_all_dead` | [journal](bug-a-door-stayed-down-with-its-first-nodes.md) |
| A cordon just after a restart reset connections | fixed | `services::restarts::a_cordon_just_after_a_restart_keeps_no_connection_out` | [journal](bug-a-cordon-after-a-restart-reset-connections.md) |
| A second restart hung, and reset connections | fixed | `services::restarts::a_second_sigterm_just_after_a_restart_loses_no_connection` | [journal](bug-a-cordon-after-a-restart-reset-connections.md) |
| A daemon that fails before it joins drops inherited sockets (by reading) | open | none | [journal](bug-a-cordon-after-a-restart-reset-connections.md) |
| A restart stalled a door that was taken over | fixed | `services::restarts::a_door_that_was_taken_over_outlasts_a_restart` | [journal](bug-a-door-stayed-down-with-its-first-nodes.md) |
| A dead node's door stays down after its other homes crash | open | `services::restarts::known_issue_a_dead_nodes_door_outlasts_crashes_of_the_others` | [journal](bug-a-door-stayed-down-with-its-first-nodes.md) |
| A misspelt level silenced the log | fixed | `bad_input::a_misspelt_level_does_not_silence_the_log` | [journal](bug-a-misspelt-level-silenced-the-log.md) |
| `same-paths = []` meant the default | fixed | `serving::an_empty_list_is_not_the_default_one` | [journal](bug-settings-and-batches-were-misread.md) |
| A batch's unknown source "may have moved", and a byte order mark was refused | fixed | `bad_input::a_batch_with_an_unknown_source_moves_nothing_and_says_so` | [journal](bug-settings-and-batches-were-misread.md) |
| `config check` passes settings that a daemon cannot use | open | `serving::config_check_finds_a_state_directory_that_is_a_file` | [journal](bug-settings-and-batches-were-misread.md) |
| An heir opens a door that a drain had closed (a regression) | open | `services::faults::known_issue_but_not_one_that_a_drain_has_closed` | [journal](bug-a-door-stayed-down-with-its-first-nodes.md) |
| Silent keepers delayed each kill of `jobs cancel` (a regression, by reading) | fixed | none | [journal](bug-cancel-and-remove-spared-work-on-a-silent-node.md) |
| A first leader took no door over | fixed | `serve::the_first_leader_takes_a_dead_nodes_door_over` | [journal](bug-a-first-leader-took-no-door-over.md) |

## Other

| bug | state | test | file |
| --- | --- | --- | --- |
| Writers that paused in large calls were dropped | partly | `security::fan_in::a_users_writers_that_pause_in_the_middle_of_large_calls_only_delay_each_other` | [journal](bug-writers-that-paused-in-large-calls-were-dropped.md) |
| A small heap only grew | fixed | `campaigns::nothing_piles_up` | [journal](bug-a-small-heap-only-grew.md) |
| One slow answer put an error off | fixed | `passage::tests::one_slow_answer_is_no_standing_queue` | [journal](bug-one-slow-answer-passed-for-a-queue.md) |
| `receive` returned more than was asked for (fixed before 9078b33a) | fixed | `test_receive_keeps_to_its_size_after_a_line_was_read` | [journal](bug-receive-returns-more-than-was-asked.md) |
| The audit struck a move too early | fixed | `scripts/audit --plots mid-move-crash` | [journal](bug-the-audit-struck-a-move-too-early.md) |
| A spawn succeeded at the quota, and its child never ran | fixed | `security::quotas::every_spawn_that_succeeds_in_a_race_for_the_last_place_runs` | [journal](bug-a-spawn-succeeded-at-the-quota.md) |
| A reload that lowered a quota dropped clients | fixed | `security::quotas::a_lower_one_drops_no_client_for_its_calls_in_progress` | [journal](bug-a-lower-quota-dropped-clients.md) |
| Refused writes counted as written | fixed | `security::quotas::writes_that_wait_or_are_refused_do_not_count_as_written` | [journal](bug-refused-writes-counted-as-written.md) |
| A live listener was known to no desk | fixed | `listening::a_listener_on_a_draining_node_is_found_just_after_a_brief_silence` | [journal](bug-a-live-listener-was-known-to-no-desk.md) |
| A very narrow network gave living nodes up | partly | `narrow_networks::packets_that_come_ever_later_show_the_queue_before_any_answer_does` | [journal](bug-a-few-nodes-flooded-a-narrow-network.md) |
| A signal failed a write that had room | fixed | | [journal](bug-a-signal-failed-a-write-that-had-room.md) |
| The last reader was away from both copies | fixed | | [journal](bug-last-reader-away-from-both-copies.md) |
| Seven planted bugs escaped | fixed | `cargo xtask planted` | [journal](planted-bugs.md) |
| The test of a pipe's lock failed once | open | | [journal](bug-the-test-of-a-pipes-lock-failed-once.md) |
| An error waited for a move's dead source | fixed | `late::a_moved_writer_hears_of_its_moved_readers_death_though_the_old_node_dies_too` | [journal](bug-an-error-waits-for-a-moves-dead-source.md) |
| A move's target missed the move of a peer | fixed | `news_in_moves::a_writer_that_left_with_its_reader_knows_where_that_went` | [journal](bug-a-target-missed-the-move-of-a-peer.md) |
| A sealed writer missed its stream's end | fixed | `news_in_moves::a_loss_that_is_told_to_a_sealed_writer_is_not_forgotten` | [journal](bug-a-sealed-writer-missed-its-streams-end.md) |
| A node that is not root changed a file's group | partly | `carried::it_gives_a_file_to_any_of_its_users_groups` | [journal](bug-a-node-that-is-not-root-changed-a-files-group.md) |
| A service waited for its own name | fixed | `security::services::one_that_a_stolen_node_planted_is_deleted` | [journal](bug-a-service-waited-for-its-own-name.md) |

Older tests that were changed:

- The audit's `mid-move-crash` (lab/audit/faults.py) takes a move for prepared only once the target's log says so.
- Six planted bugs name other scenarios, and one has a wider edit (lab/xtask/planted.toml).
| Python's `dup` and a shutdown for reading leaked the ends that a read had kept (two regressions) | fixed; `dup` closes them | `test_they_do_not_outlive_a_stream_that_was_duplicated`, `test_nor_a_shutdown_for_reading` | [journal](bug-python-dropped-or-joined-messages.md) |
| A timed read keeps ends whose sender waits for their close (a regression) | open | `test_a_sender_may_wait_for_their_close_in_the_middle_of_a_line` | [journal](bug-python-dropped-or-joined-messages.md) |
| Another program's `RUST_LOG` keeps a daemon from starting (a regression) | open | `bad_input::another_programs_filter_keeps_no_cluster_from_starting` | [journal](bug-a-misspelt-level-silenced-the-log.md) |
| A musl library that uses `dlsym` loses its names, as at 9078b33a | open | `preload::a_musl_library_that_uses_dlsym_keeps_its_names_too` | [journal](bug-the-preloaded-library-took-others-names.md) |
| Python reads lines about 70 times more slowly after `fileno()` | kept, as the cost of a fix | | [journal](bug-a-descriptor-lacks-what-readline-holds.md) |
| A new library's close fails on an older node | kept; the changelog says to upgrade nodes first | | [journal](bug-an-exiting-process-holds-up-a-drain.md) |

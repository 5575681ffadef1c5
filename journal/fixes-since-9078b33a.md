# What became of the bugs of 9078b33a

A row for each bug that was known at that release and has been worked on, and for each that independent tests have found since.
What is left of them, and every bug that there was no time to try, is in the [known issues](../README.md#known-issues).

## Streams

| bug | state | test | file |
| --- | --- | --- | --- |
| S1 | fixed | `fifos::a_sharer_that_is_cut_off_from_both_copies_is_told_so_and_gets_its_bytes_when_they_are_back` | [journal](bug-a-cut-freed-the-bytes-of-an-unmodified-sharer.md) |
| S2 | fixed | `deliveries::` | [journal](bug-passed-ends-were-forgotten.md) |
| S3, cluster of two | fixed | `census::in_a_cluster_of_two_the_loser_keeps_its_bytes_for_recovery` | [journal](bug-one-death-lost-bytes-in-a-cluster-of-two.md) |
| S3, seed 3621 | fixed | `rival_standbys::` | [journal](bug-a-standby-without-readers-outbids-one-with-them.md) |
| S3, stories | partly | `stories_that_have_failed_pass` | [journal](bug-some-varied-stories-lose-their-bytes.md) |
| S3, slow new copy | open | | [journal](bug-a-new-copy-took-too-long.md) |
| S4 | fixed (see sockets' notes) | | [journal](bug-a-python-duplicate-took-a-loss-for-a-close.md) |
| S5, `recover` | fixed | `open_calls::only_the_unused_part_of_such_a_loan_is_left_for_recovery` | [journal](bug-recover-gave-bytes-that-had-been-used.md) |
| S5, `connect` and the duplicate | open | `found::traced::` | [journal](bug-some-fresh-seeds-fail.md) |
| S6 | open | `narrow_networks::`, `starved_nodes::` | [journal](bug-a-few-nodes-flooded-a-narrow-network.md) |
| S7 | partly | `shut_out::` | [journal](bug-writes-waited-in-silence-for-memory.md) |
| S8 | partly (`dup`) | `alone::` | [journal](bug-calls-wait-on-a-node-that-is-cut-off.md) |
| S9, `CutOff` for ever | fixed | `census::` | [journal](bug-sharers-were-cut-off-from-a-stream-that-had-ended.md) |
| S9, drained `run` | partly | `patient::` | [journal](bug-a-drained-run-died-without-the-arbiter.md) |
| S10 | partly | `networks::nor_does_a_wrong_mtu_where_links_or_tunnels_use_tcp` | [journal](bug-tcp-did-not-cross-a-wrong-mtu.md) |
| S11 | fixed | `datagrams_are_never_joined` | [journal](bug-the-kernel-could-join-heartbeats-to-data.md) |
| S12 | open | `found::traced::` | [journal](bug-some-fresh-seeds-fail.md) |
| Find: an end died with its sender | fixed | `deliveries::a_socket_works_though_the_process_that_passes_it_is_killed_before_the_receipt` | [journal](bug-an-end-died-with-its-sender.md) |
| Find: an early poll | open | `passed_readers::a_poll_finds_the_bytes_of_an_end_that_has_only_just_been_passed` | [journal](bug-a-poll-calls-a-passed-pipe-empty.md) |
| Regression: slow readers caused `EDQUOT` | fixed | `shut_out::readers_that_only_pause_cause_no_error` | [journal](bug-writes-waited-in-silence-for-memory.md) |
| Regression: a write outlasted its timeout after `receive_at` | fixed | `patient::a_sent_write_does_not_outlast_its_timeout` | [journal](bug-a-drained-run-died-without-the-arbiter.md) |

## `run` and make

| bug | state | test | file |
| --- | --- | --- | --- |
| R1 | fixed | `stdio::a_kill_or_a_raw_call_finds_no_block_held_back` | [journal](bug-joined-stdio-lost-output.md) |
| R2 | fixed | `interrupted_writes::` | [journal](bug-a-full-node-failed-writes-that-a-pipe-takes.md) |
| R3 | fixed | `callers::run_dies_of_the_signal_that_has_ended_its_stages` | [journal](bug-ctrl-c-did-not-stop-a-script.md) |
| R4 | fixed | `callers::each_opening_of_a_log_gets_its_own_bytes` | [journal](bug-run-wrote-through-the-wrong-descriptor.md) |
| R5 | partly (a signal in a long write) | `callers::commands_that_share_a_pipe_do_not_tear_each_others_lines` | [journal](bug-commands-mixed-their-output-in-a-shared-pipe.md) |
| R6 | partly (`ulimit -f`, `O_ASYNC`) | `callers::a_static_program_is_told_that_its_outputs_are_pipes` | [journal](bug-an-output-was-no-pipe-to-some-programs.md) |
| R7 | partly | `temporary::`, `habits::crossed` | [journal](bug-ordinary-lines-failed-for-their-temporary-files.md) |
| R8 | open | three expected failures in `interrupts::` | [journal](bug-a-recipe-outlives-the-deletion-of-its-target.md) |
| R9 | open | | |
| R10 | fixed under glibc | `preload::it_leaves_a_library_its_own_names` | [journal](bug-the-preloaded-library-took-others-names.md) |
| R11 | fixed | `callers::a_program_has_only_its_own_children`, `a_descriptor_that_the_caller_has_closed_is_closed` | [journal](bug-a-program-waited-for-processes-that-were-not-its-own.md) |
| R12 | partly (`EINTR` of dynamic programs) | `interrupted_calls::` | [journal](bug-a-signal-failed-calls-that-the-filter-reports.md) |
| A file on stdin was stale, cut or another machine's | fixed | `files::stdin::` | [journal](bug-a-served-stdin-was-not-the-callers-file.md) |

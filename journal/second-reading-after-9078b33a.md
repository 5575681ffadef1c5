# A second reading of the tests that changed after 9078b33a

Three independent readers, who wrote none of the changes, judged each at `e1e818c8`: was the old form wrong, and is the new one as strict? The verdicts are model-labelled.

| change | verdict, and why |
| --- | --- |
| `fifos::`: an unmodified sharer that is cut off from both copies now prints its saved bytes | The old form was wrong, and the new one is stricter. It required an early end of input, and a last reader that then exits frees saved bytes. The new one keeps the fault, the message and status 125, and requires that very reader to get the bytes. |
| Two tests of limit J in `stranded::` keep a third machine off | The old forms were wrong: they required `CutOff` for ever in a whole cluster. Every assertion stays. `census::` has both old orders of faults, and requires `Lost`. It does not move the sharer, as the first of these did in a whole cluster. |
| `draining::a_drain_waits_for_the_arbiter_and_then_ends` loses the word of the drain to one node | The old form required a wait that is a bug. The assertions are the same, and the case without that loss is `a_node_without_names_is_drained_while_the_arbiter_is_down`, which now also kills the drained node and reads every byte. As strict. |
| `found::holders::`: the duplicate waits for an offer that is held back, in place of a paused node | The old form required a silent wait past 5 s. The new one waits as long, and also asserts that the call waits. `alone::` checks the refusal, but only for a node that is cut off, and not beside a paused one. |
| Seed 3621 is unpinned | Stricter: no seed is excused now. A seed can pass by chance after any change, so the proof of the cure is `rival_standbys::`. |
| The checker's rule for `NoSecondNode` | A new refusal, with no wider excuse than the wait that it replaces: only a duplicate, and only within 5 s of a fault on what it needs or of its own node being alone. Its test plants a fault elsewhere, and a refusal that is 0.1 s too late. |
| The poll in `passed_readers::`, and the third test of `security::fan_in::`, are no longer expected to fail | Stricter. The diffs remove only the expectation, and rename the second. |
| The checker tells `Skipped` from a lost writer | Stricter. Either cause used to excuse either error, and now each needs its own. A history that says only `WriterLost` is judged as before. The two new names in `refusals.rs` excuse nothing, as the model has turned them into `WriterLost` by then. |
| The audit's `mid-move-crash` waits for the target's log to say `Prepared`; `bytes_unread` is gone | The old form was wrong: it asked TCP about links that are datagrams, and so required a process to live that promise 19 lets die. The rule is unchanged, and the audit's nodes do log that line. One weakness: if the line never comes, say once it is reworded, every such move `lags`, a death with the source is excused, and nothing says so. A round should fail if all its moves lag. |
| The audit of jobs attaches a late reader before the job's end, once the round has stopped and 14 MiB are unread | The old form was wrong: it waited for the end of a job whose writes wait for a reader, as docs/jobs.md says that they do. Output and status are checked as before, and every fault still meets unread output. |
| The audit of jobs forgets the target of a move that was refused within 1.5 s | Stricter: that node's death excuses no error now. It has a planted case. |
| `doubt-frees-a-passed-end`, `own-lag-ignored`, `crowding-ignored` and `loss-announced-before-agreement` name other scenarios | The old names were wrong, as those scenarios pass with the bugs. The edits are unchanged, and the runner still requires an assertion of the named scenario to fail. Why three old scenarios stopped catching theirs is not traced, so they may test less than they did. Read, and not run again. |
| `sharer-takes-the-inbox` also takes an assertion of the core out | As strict. The runner counts only an assertion of the simulator's, which the core's came before. The planted behaviour is the same. Read, and not run again. |
| Limit I: "one death can lose them" became an offer through `recover` | A stronger promise, checked by `census::in_a_cluster_of_two_the_loser_keeps_its_bytes_for_recovery`. |
| Limit J ends with `Lost` once every node has said that it has no copy | Stronger in a whole cluster. But the words are weaker in one case: declaring the known copies dead used to end it, and now it is said to wait for every silent machine. If the first still suffices, the page should say so. |
| An unmodified sharer that is cut off waits for its bytes, where its input used to end | The old words allowed the loss of saved bytes. `run` still reports the loss in time, as limit G requires. The program itself can now wait until the copies are back or declared dead. |
| Two pointers to docs/known-issues.md lead to the README | No check changes. `workloads` and docs/checklist.md are unchanged. |
| The two tests of a keeper that was given up no longer say which keeper stays | Sound. Which one stayed was a rule of the old election, and no promise. They still demand two keepers, the end of one of the first pair, status 0 and every number once. Their staging is harder, since the keeper is no longer moved off the standbys. `a_keeper_that_wins_after_it_was_given_up_gets_the_others_streams` shows the handover only by the output, and would also pass if the other keeper stayed. |
| `output_that_is_read_from_a_keeper_that_gives_way_goes_on_at_the_other` and `a_job_waits_while_a_keeper_is_cut_off_and_the_arbiter_is_down` demand success, and `saved_output_outlives_a_cut_*` status 0 | Stricter. The first two demanded the bug. The first `attach` now runs beside the healing, 7 s ahead of it, since it rightly waits where it used to fail. The bytes are compared as before. |
| The holder's node is found by all its inboxes, not only the shared ones | As strict: it only chooses which keeper's node suffers, and no assertion has changed. Neither the commit nor the journal says what was wrong with the old count. Both counts are guesses, and nothing asserts that the chosen node holds the job's stdout. |
| `declaring::what_is_kept_for_a_dead_sharer_is_freed_when_its_node_is_declared_dead` gives `--discard` | Stricter. The old form demanded that saved bytes be freed unasked. The new one adds the refusal, its count of bytes and that the stream stays, and keeps every old assertion. |
| `maintaining::sigterm_drains_and_a_whole_cluster_that_gets_it_stops_at_once` lets a process be gone before its signal | The old form was wrong: a helper may end with its daemon. The new one demands three signals that arrive, and the same logs. A helper counts towards the three, but the old form would not have missed a daemon that had died earlier either. |
| In the audit of jobs, a late `attach` starts early if its job has saved over 14 MiB at the round's end | Sound. A job at its quota rightly waits for a reader, so the old form could wait for itself. Every check of bytes and status stays. Such a job no longer shows that its output outlives its exit unread; smaller ones still do. |
| In that audit, the target of a move that was refused within 1.5 s excuses no error | Stricter. It only takes an excuse away, 1.5 s is the timeline's `HARMLESS`, and `strictness.py` has both outcomes. |
| `security::services::one_that_a_stolen_node_planted_is_deleted` looks for the command in the files | As strict. The file must now stay, to hold the removal. The test first finds the command in both files by the same search, so it cannot pass for want of a match, and the list must still be empty. |
| `sockets::differences::a_child_that_fails_or_is_terminated_ends_its_connection_as_under_a_shell` is removed | It was wrong: it demanded a clean end of half an answer. For a failure the new test is stricter, with the exact bytes, a reset, and clean ends as controls. For `SIGTERM` the expected failure pins the clean end, but nothing checks any more that the half arrives before it. |
| `a_program_that_could_only_read_a_lost_unix_peer_as_a_clean_end_is_killed` uses `SOCK_SEQPACKET` | As strict. The old form was right for the old design. It keeps status 125, the message and that the program does not act. The stream's old staging is now `a_unix_socket_shows_that_reset_after_a_half_close`, which demands a reset and no byte. |
| `a_daemon_that_stays_away_is_a_reset_and_a_loss` shares its body | The same steps and assertions. The body only measures a time as well. |
| `known_issue_an_unused_door_serves_while_the_arbiter_is_down` uses `should_panic` | As strict. The staging is the same, and the expected text names `ConnectionReset`, so success, another error or a failed start all fail it. |
| `crash`, `lost_unseen` and `lost_peer` in `cases.py`, and `copier.py`, serve new cases | As strict. By default `crash` still uses `SIGKILL`, `lost_peer` sends the same bytes, and the copier opens a plain file. `lost_unseen` has no parameter: it has become the `SOCK_SEQPACKET` case above. |
| Removals from SECURITY.md | There are none. Two lines have each gained a sentence, and all else is added. |
| `coalescing::` became `stdio::` | Right, and stricter. The old count of writes demanded the joining that lost output in a kill; now it must equal bash's. Every comparison with bash is kept, and one that was expected to fail must now pass. |
| A wide stream may make a 50th of bash's writes, and no longer a 100th | Looser, without need. The old bound was not wrong: that case makes 95 writes where bash makes 32,371, so it still holds. Put it back. |
| `drains::saved_writes_outlive_a_writer_that_has_moved_beside_run` buffers its writes | Right. A strict write now returns only once it is in the caller's pipe, so the old form would wait for ever. As strict: all 100 saved lines must come, and only line 101, whose sending proves them saved, may be missing. It no longer tries that crash with labelled writes. |
| `files::a_warden_that_is_far_behind_misses_no_write_of_its_stage` writes once before the warden is stopped | As strict: the flood, the write to the local file and the assertion are unchanged. The old form counted on a `stat` of an output being answered without the warden, which nothing promises. |
| `temporary::` runs on nodes that do not share `/tmp`, as do two tests of `habits::` | Right. Where it is shared a stage now has the caller's directory, so 125 would be a needless error; a new test holds that. Scripts and verdicts are unchanged, except that a large file must now arrive. Those nodes only declare `/tmp` unshared, so a test of mere arrival would also pass if the stage had the caller's directory. |
| Tests find a warden as a program's grandparent (`confinement`, `fifos`, `files`, `signals`, `ways`, `security::users`) | Right: the parent is now the adopter, so the old forms would stop or inspect the wrong process. No assertion changed. `security::users` does not check the adopter, which is in the stage's mounts too; it should be added. |
| `likeness`'s case of an adopted orphan makes itself a subreaper | Right. The old form waited for a grandchild, which fails under bash. The twin is held to the same tree. That such a stage no longer moves without the `prctl` is held by `callers::a_stage_moves_with_an_orphan_in_a_session_of_its_own`, expected to fail. |
| `state::nor_that_of_a_signalfd_in_an_epoll_that_a_child_has_inherited` expects a refusal | Acceptable. The old form was not wrong: the product now moves less. The program's check for its event is unchanged, and the old form stays as `state::such_a_program_moves`, which may fail only with that refusal, and is a known issue. |
| `likeness::programs_that_change_their_state_at_random_see_no_move` calls `compare_with_unmoved` | As strict: the same four seeds, users, modes, 25 moves and comparison. The old form was not wrong. `TMPDIR` is now unset, which that program does not use. |
| `ways.rs` finds a twin by its pid and its network | Right. The old form could take another test's process of the same number for the twin, and kill it. No assertion changed. |
| `likeness::what_a_twin_would_lack_goes_by_criu_with_the_reason` lost its thread with a directory of its own | Right. It demanded a move without checking that directory, which CRIU drops. `carried::by_criu::what_a_thread_has_apart_from_the_others_keeps_its_program_where_it_is` demands the refusal and checks the directory. |

**Since then** the bound of a 100th is back, and `security::users` checks the adopter. The cautions about `mid-move-crash` and limit J stand.

**Not read by anyone else:** what changed after `e1e818c8`. That includes `faults::a_dead_writers_reader_gets_every_saved_byte_then_the_loss_then_the_end`, which expects the history's narrower word, `LostWriter`.

`a_peek_that_waits_for_all_gets_all` failed once, when its lane ran on four overloaded cores. That was [a bug](bug-a-move-cut-a-peek-short.md). Since its fix, the test has passed 286 runs of 286 on overloaded cores.

## Three outside scripts that can no longer set their case up

| what it showed | the project's tests of the same |
| --- | --- |
| A restarted node was taken for dead, and heard of no later loss | `late_news_of_an_earlier_run_does_not_supersede_the_one_that_has_dialled` stages the race, and `a_node_that_was_taken_for_superseded_and_has_answered_is_told_of_a_loss` its effect. Neither runs on real nodes. |
| A second crash after 7 s lost a backlog | `recopying::a_second_crash_loses_no_queue_that_was_full_when_it_was_shared` shares all that a real node admits, and allows only 5 s. Its budget and link are both smaller than the script's. |
| A node's key took any user and group | `a_simulated_process_from_a_peer_starts_no_program_as_root_and_is_found_by_its_sender` and `no_peer_places_a_kind_that_is_pinned`. |

# What a stage left in its temporary directory was destroyed

Status: partly fixed

**Found by** an independent test of `run`, on nodes that do not share `/tmp`.

| how it showed | cause | fix | test in `temporary::` |
| --- | --- | --- | --- |
| A second `mkdir -p $TMPDIR/old; mv f $TMPDIR/old` gave 125, and the only `f` was gone. | `run` dropped the archive of a line that it failed. | It always unpacks that, and keeps beside its place whatever would replace another's file. | `a_line_that_fails_for_a_name_loses_no_file` |
| A background writer's file stayed half written, and a daemon's later files never came. | Each name was sent once, and `run` then left. | `run`'s second process waits for the last process. What has changed is sent again, and is written into a copy that nobody has touched. | `what_a_daemon_writes_there_later_arrives_too` |
| `TAR_OPTIONS=--exclude=...` dropped files. | `tar` had the caller's environment. | It lacks that variable. | `nor_do_the_callers_options_for_tar` |
| `mv result /tmp/` put the file on another machine. | Only a path below such a directory kept a stage with its caller. | So does the directory itself, also as the working directory. | `a_line_that_names_the_directory_itself_or_works_in_it_has_the_callers` |

A stage dies with its `run`, which a daemon must not. So one that only waits for its daemon goes on without it, and its later files then end with it: `a_daemon_outlives_the_process_that_waits_for_its_files`.

At first the later copy was renamed over the earlier one. A second independent test found that a caller which had that open then wrote to a file without a name.
Test: `a_file_that_comes_again_stays_the_one_that_the_caller_has_open`.

That test found these too. The handover was rebuilt for them.

| how it showed | cause | fix | test in `temporary::` |
| --- | --- | --- | --- |
| All files were lost if the caller's directory lacked room for two copies, or their sum passed `ulimit -f`. | `run` stored the archive before it unpacked that. Its log of names also grew past any such limit. | It unpacks as the bytes come. Under a limit it has logs of its own. | `files_arrive_if_each_of_them_fits` |
| So they were with some 100,000 names, or over 256 unreadable ones. | The names were arguments of `tar`, and the modes were in one message. | Both go in a manifest, in pieces. | `so_do_any_number_of_them` |
| Any failure destroyed them, as did a job, or a `run` that was killed. | The stage's directory ended with it, whatever had become of its files. | `run` confirms each round. Without that, the process outside the stage copies them to its machine's `/var/tmp`, as their user. | `what_no_caller_takes_is_kept_on_the_stages_machine`, `nothing_is_kept_of_what_has_moved_on_or_been_handed_over` |
| A daemon's files, and any of over 1 MiB, came only at its end. A lock that it removed stayed. | There were two handovers, of the names that existed. | Rounds of what has changed or gone, file by file, for as long as a process lives. | `it_does_while_the_daemon_lives`, `a_name_that_the_daemon_has_removed_goes_too`, `a_large_file_is_there_at_once_and_ends_as_the_last_process_leaves_it` |
| By reading: a daemon's later writes through a mapping never came. | They change no time. | The last round compares contents. | `so_does_what_it_writes_through_a_mapping` |
| By reading: a stage missed a file that an earlier stage of its line had left, with status 0. | Once a name was handed over, no stage's use of it was judged. | That holds only for the stage that has left it. | `a_later_stage_fails_for_a_name_that_an_earlier_one_has_left` |
| `f=$(driftline run mktemp)` led nowhere. | The stage's directory has a path of its own. | Outside the stage that path leads to `/dev/shm`, where `run` links it to the caller's directory. | `a_path_that_a_line_has_printed_leads_to_its_file` |

Independent tests of that found more.

| how it showed | fix | test in `temporary::` |
| --- | --- | --- |
| The new path was 25 bytes longer, too long for some sockets. | It has its old length. | `its_own_directory_leaves_room_for_the_name_of_a_socket` |
| A later line that read a printed path from its input missed the file, with status 0. | The lookup is reported, and fails the line. | `a_line_that_gets_such_a_path_unseen_fails` |
| That missed a directory that had not been handed over, and let root's stage make such a path and lose its files. | Any lookup of another stage's directory fails, and fails the line. | `so_does_a_stage_that_uses_a_path_of_its_neighbours` |
| That failed every later line that looked at a stored path, as `git gc` does, though its directory had ended empty. | `run` notes such directories, and a path into one leads to the stage's own. At first it led nowhere, which failed a write to a name from `mktemp -u`. To excuse all that are not known to live would miss a job's. | `a_path_in_a_directory_that_has_ended_empty_acts_as_one_in_the_callers` |
| It still missed a stage that has the caller's directory, and a directory that was asked for. | Both are watched, unless the caller's is shared. To watch there would cost every stage a FUSE mount. | `so_does_one_that_has_the_callers_directory_unless_that_path_was_handed_over`, `so_does_one_whose_neighbour_has_asked_for_its_own_directory`. |
| Where the caller's is shared, a stage missed the file of a neighbour that had asked for its own. | All stages of such a line are watched. Other commands' are not. | `it_fails_where_the_callers_directory_is_shared_too`. Expected to fail: `it_fails_there_in_a_stage_of_another_command_too` |
| That failed such a stage for a path that had been handed over. | It follows the way back, as before. | `and_still_finds_what_an_earlier_line_has_handed_over` |
| A path into an emptied directory led to the later caller's, whichever it had stood for. `rm -rf "$(cat scratch-dir)"/*` so emptied all of `/tmp`, with status 0. | The note says which it stood for. A stage that has the caller's directory reads it before the path leads anywhere. That needlessly fails a path which passes between a command inside a line and one outside. | `but_it_never_leads_to_another_directory_than_it_stood_for`. Expected to fail: `a_command_inside_a_line_can_use_such_a_path` |
| The caller did not find what such a stage had made by that path. The restored case of `mkdir -p` showed that. | `run` makes the link for such a stage too. The caller's own first use of the path still fails. | `so_does_one_that_is_made_with_its_parents`. Expected to fail: `so_it_does_for_the_caller` |
| Ctrl-C during a handover went to a program that had ended, and its script went on. | `run` dies of it once it has the files. | `an_interrupt_during_the_handover_ends_run_after_that` |

`files_arrive_if_each_of_them_fits` once failed because the last round was sent twice, if the node heard late that the last process had ended.

The warden cannot keep the files itself, since the kernel kills it when the node lets go. To let users make their links in `/run` would have let them fill that.

**Open.** The caller's copy lags behind a living daemon's, by about a second for small files, and the daemon sees nothing that the caller does to that copy. Expected to fail: `it_does_at_once`.
No copy can be exact. That takes one file system for both, which is what a shared `TMPDIR` is, and nothing shows before a line runs that it will leave a daemon.

**Cost.** Where `/tmp` is not shared, a line that leaves a daemon takes a second longer, and leaves a process of `run` on the caller's machine. A line such as `sort -T /tmp` runs on that machine.
A background process's temporary files are copied even if it removes them later. Each line that leaves files leaves a link in `/dev/shm`, and one that is killed with its `run` leaves its files on a node.

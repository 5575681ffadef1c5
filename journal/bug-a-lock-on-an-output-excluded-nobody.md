# A lock on an output excluded no other command

Status: fixed for `flock`

**Found by** an independent test of `run` and make.

**How it showed.** Two lines that locked their stdout around each record tore all 60 of those, with status 0.

**Cause.** The kernel granted the lock on the stage's own FUSE file.

**Fix.** The node hears each `flock` of an output that `run` copies, and `run` takes it on its own descriptor. That is the very opening which bash would have given the program, so a move has nothing to carry.
For an opening of `/dev/stdout`, `run` opens its file again, and the stage stays where it is while that is locked. The first try hung after a move: the twin's openings were heard by the forerunner, and forgotten.

An independent test found that a move made the program's only opening the caller's: `a_lines_own_opening_stays_its_own_in_a_move`.

By reading, `fsync` succeeded without reaching the caller's disk. It now goes the same way: `output_locks::fsync_reaches_the_callers_file_too`.

**Tests.** `output_locks::flock_keeps_records_whole_while_their_writers_move` and `it_fails_times_out_and_is_shared_as_under_bash`, which fail without the fix.

**Cost.** A round trip to `run` for each such call. One that waits is tried every 2 ms.

**Open.** A lock by `fcntl` or `lockf` still binds only its own stage, as does any on an input or with `--buffered-writes`. Expected to fail: `output_locks::a_lock_by_fcntl_excludes_others_too`.

| option | why it was not taken |
| --- | --- |
| Hear them through FUSE too | Such a lock ends at any `close`, of which FUSE tells only if every `close` and exit of every program waits for the node. A sketch at `85a2860e` kept the records of two commands whole. But 20,000 times `: >/dev/null` in bash took 0.98 to 1.03 s in place of 0.14 to 0.19 s, in three runs each of a test build on busy cores. By reading, a killed program could then not end while its node is paused. |
| Hear them through the seccomp filter | It cannot tell an output from a file, so each lock of a database would wait for the warden, and a signal could fail it. |
| Fail them | Locks among one stage's processes work, as under `make -O`, and would stop. |

Independent tests of the fix found these. Each test is in `output_locks::`, and fails without its fix.

| how it showed | fix | test |
| --- | --- | --- |
| An `fsync` that met a move was made again, and the first one's error was dropped. | The first one's result travels, and the thread's repeated call gets that. | `an_fsync_that_meets_a_move_is_made_once`, `a_move_hides_no_failure_of_a_sync` |
| `O_SYNC`, `O_DSYNC` and `RWF_DSYNC` did not reach the caller's file. | The write's label says so, and `run` syncs before it answers. | `a_synchronous_write_syncs_the_callers_file` |
| Nor did `syncfs`, of which the kernel does not tell the node. | The preloaded library follows it with an `fsync`. | `each_kind_of_sync_fails_with_the_callers_disk_and_a_plain_write_does_not` |
| A move could swap the caller's opening and the program's own. | If there are several, the warden finds a descriptor of the caller's by an `ioctl`, and marks that on the target. | `so_it_does_if_the_line_has_kept_the_callers_too`, `each_opening_stays_what_it_was_in_moves_of_either_way` |

A synchronous write now waits for the caller's disk. A stage with several openings of one output stays frozen for a search of its descriptors.

**Still open.** `sync`, and a static program's `syncfs`, sync only the stage's own machine. Expected to fail: `a_static_programs_syncfs_reaches_the_callers_file`.
`>>log 2>>log` counts as one opening. To carry them apart would make stdout and stderr two files to the program, which `make -O` and others compare. Expected to fail: `two_openings_of_one_log_have_a_lock_each`.

# A move swapped an open file, missed changes, and left a deleted file behind

Status: fixed

**How it showed.** A shared file that was replaced by one of its size during a move was read on from the new one. A stage moved although it had truncated a local file, or removed, made and removed one. A copy that differed in its middle passed. A target that died left `NAME.cr.1.ghost` in a shared directory.

**Cause.** CRIU opens files by path and compares sizes, and makes a deleted file again beside its old name. The watch left out `FAN_MODIFY`, and the kernel merged its events for one name. Copies were compared by their ends.

**Fix.** The inode number of each shared file is compared after the restore. Deleted files are made on the stage's own file system. The watch hears of modifications, and its events name the file. Copies are compared whole.

**Test.** `state::a_file_that_is_replaced_during_a_move_is_not_taken_for_the_old_one`, `state::a_deleted_file_never_has_a_name_in_its_old_directory_during_a_move`, `files::a_stage_that_has_changed_a_local_file_in_any_way_stays`, `files::a_file_that_is_wrongly_declared_the_same_is_not_mixed`.

**Cost.** Both nodes read every open or mapped file of `--same-paths` in each move. The watch needs Linux 5.17, and has more events to discard. A shared file system must give a file one inode number on all machines. A deleted file is in memory after a move.

**Files that were read and closed.** A stage could read a local file, close it, move, and find another at that path. The watch now also hears which files and directories a stage closes outside the declared paths. Each target compares them with its own, and refuses the stage only if one is missing or differs; the list moves along. `/proc` and `/sys` describe the machine, and are not compared. Tests: `files::a_local_file_that_was_read_and_closed_is_the_same_after_a_move` and `files::what_was_read_is_compared_on_each_node_that_the_stage_comes_to`. The cost: a stage that has read 4,096 such files or 256 MiB stays, and its state has a new field.

That watch at first heard of every file that anything on the machine closed, and the warden read its queue until that was empty. While 24 other processes opened files on the same three processors, it never was: a move stood still for 12 s, until they ended. Reads are now watched on the stage's own mounts (`files::a_warden_does_not_hear_what_others_read`). A file system that is mounted after the stage came has no such watch, so it keeps the stage from moving even if it is read-only (`files::what_was_read_from_a_file_system_that_was_mounted_since_is_not_overlooked`). [Others' writes](bug-others-writes-stall-a-warden.md) had the same effect as their reads.

**Later mounts.** A mount counted as watched if its device was. That missed reads through a later bind mount, and all that was done on a new file system which had been given the device number of an old one. The warden now asks the kernel which mounts still have its marks (`files::nor_is_what_was_read_through_a_later_mount_of_an_old_file_system`, `files::nor_what_was_read_from_one_that_has_taken_the_place_of_another`). The cost: any undeclared mount that appears within a user's reach, as when a snap is refreshed, keeps their running stages from moving. A watch that was added as soon as the mount is seen would miss what was read just before.

A mount of a single file was overlooked too, since the warden asked only whether the user could search it (`files::nor_what_was_read_from_a_single_file_that_was_mounted_since`).
That answer is also no longer kept from one move to the next, as a mode can change. A mount that has come and gone again is not held against a stage: what it read there is gone on the source too.

**File systems without handles.** What was read from a read-only file system whose files fanotify cannot name, such as a `ramfs`, was not compared. Refusing every stage that can reach one would not do, as systemd
keeps services' credentials on them. A second fanotify group now gets those files as descriptors (`warden/reads.rs`). Tests, in `files::`: `nor_what_was_read_from_a_read_only_one_that_cannot_be_watched`,
`nor_what_was_read_from_one_that_has_taken_the_place_of_such_a_one` and `a_file_that_differs_on_such_a_file_system_keeps_no_stage_that_has_not_read_it`. The cost: on a machine that has such a mount,
each stage takes two of `fs.fanotify.max_user_groups`.

# A move swapped an open file, missed changes, and left a deleted file behind

Status: fixed

**How it showed.** A shared file that was replaced by one of its size during a move was read on from the new one. A stage moved although it had truncated a local file, or removed, made and removed one. A copy that differed in its middle passed. A target that died left `NAME.cr.1.ghost` in a shared directory.

**Cause.** CRIU opens files by path and compares sizes, and makes a deleted file again beside its old name. The watch left out `FAN_MODIFY`, and the kernel merged its events for one name. Copies were compared by their ends.

**Fix.** The inode number of each shared file is compared after the restore. Deleted files are made on the stage's own file system. The watch hears of modifications, and its events name the file. Copies are compared whole.

**Test.** `state::a_file_that_is_replaced_during_a_move_is_not_taken_for_the_old_one`, `state::a_deleted_file_never_has_a_name_in_its_old_directory_during_a_move`, `files::a_stage_that_has_changed_a_local_file_in_any_way_stays`, `files::a_file_that_is_wrongly_declared_the_same_is_not_mixed`.

**Cost.** Both nodes read every open or mapped file of `--same-paths` in each move. The watch needs Linux 5.17, and has more events to discard. A shared file system must give a file one inode number on all machines. A deleted file is in memory after a move.

**Files that were read and closed.** A stage could read a local file, close it, move, and find another at that path. The watch now also hears which files and directories a stage closes outside the declared paths. Each target compares them with its own, and refuses the stage only if one is missing or differs; the list moves along. `/proc` and `/sys` describe the machine, and are not compared. Tests: `files::a_local_file_that_was_read_and_closed_is_the_same_after_a_move` and `files::what_was_read_is_compared_on_each_node_that_the_stage_comes_to`. The cost: a stage that has read 4,096 such files or 256 MiB stays, and its state has a new field.

That watch at first heard of every file that anything on the machine closed, and the warden read its queue until that was empty. While 24 other processes opened files on the same three processors, it never was: a move stood still for 12 s, until they ended. Reads are now watched on the stage's own mounts (`files::a_warden_does_not_hear_what_others_read`). A file system that is mounted after the stage came has no such watch, so it keeps the stage from moving even if it is read-only (`files::what_was_read_from_a_file_system_that_was_mounted_since_is_not_overlooked`). What is read through a later mount of a file system that was there before, or from a read-only one that cannot be watched, is still not compared. [Others' writes](bug-others-writes-stall-a-warden.md) had the same effect.

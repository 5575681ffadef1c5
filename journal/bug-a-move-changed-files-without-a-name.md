# A move changed the attributes of files without a name

Status: fixed.

**Who found it.** An independent test of moves with several users. A file made with `O_TMPFILE` lost its group and its extended attributes, so that the team could not read it once it had a name.
A removed file's times were cut to microseconds, and a pipe lost its mode. A stage that had another user's replaced file never moved, and the refusal named nothing.

**Cause.** Only the files in `$TMPDIR` had all their attributes carried. CRIU runs as the stage's user, so it cannot give a copy to another.

**Fix.** Every open file without a name is given its attributes by the same code as those. A pipe with another mode is in the inventory, and so refuses the move.
Another's file that is only mapped, as a library is after an upgrade, is copied as the user's own, since nothing shows its owner. One that is open refuses the move, with its name.
A node that is root could give that copy away, but the user would have chosen its contents.

**Tests.** In `carried::`: `so_do_files_without_a_name_anywhere`, `a_pipe_whose_mode_has_been_changed_keeps_a_program_where_it_is`,
and `by_criu::another_users_replaced_file_moves_if_it_is_only_mapped_and_is_named_if_it_is_open`. All failed without the fix.

**Cost.** None that was measured.

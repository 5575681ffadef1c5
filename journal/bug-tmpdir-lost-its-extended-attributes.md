# Files in `$TMPDIR` lost their extended attributes

Status: fixed.

**Who found it.** An independent test of the moves, whose directory lost its default access control list.

**Cause.** Only attributes in `user.` were meant to be carried. Widening that changed nothing, and showed that none had ever been: the size of the list was asked for with an empty buffer, for which `rustix` returns zero. No test had set one.

**Fix.** The size is asked for by the call for that. All attributes are carried but the labels that a machine gives its files itself. One that the user may not set refuses the move.

**Test.** `carried::so_do_they_keep_extended_attributes_and_the_access_control_list_that_a_directory_hands_down`, which failed without either change.

**Cost.** None.

# A program that had closed its output could not move

Status: fixed

**How it showed.** Every move of `exec 2>/dev/null; sleep 3` was refused with "Transport endpoint is not connected". So was, now and then, that of any program that was just ending, which made a test of `make` fail by chance.

**Cause.** The target's node let go of the FUSE device of a closed output at once, before the warden and CRIU had opened its file.

**Fix.** It keeps the device until the move has ended.

**Test.** `moves::a_program_that_has_closed_its_standard_streams_moves`.

**Cost.** None.

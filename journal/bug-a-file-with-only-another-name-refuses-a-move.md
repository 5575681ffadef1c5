# An open file with only another name refuses a move

Status: open. Test: `temporary::a_stage_moves_with_an_open_file_that_has_only_another_name_left`, which is expected to fail.

**Found by** an independent test of the clients.

**How it shows.** After `ln a b; rm a` with `a` open, or a `linkat` of an `O_TMPFILE`, every move is refused in CRIU's words until the file is closed. No byte is lost.

**Cause.** The kernel shows the opening by the name that has gone, and the file is not nameless, so it is not carried whole. Nothing leads from it to its other name.

No fix has been tried. By that tester's report, an `O_TMPFILE` with a time before 1970 refuses moves too.

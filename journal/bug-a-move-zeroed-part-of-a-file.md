# A move zeroed part of a file in `$TMPDIR`

Status: fixed.

**Who found it.** An independent test of the moves. A program saved a checkpoint of 17 MB anew, over and over, and read one back with blocks of zeroes, with status 0.

**Cause.** A round listed a file's pieces, compared them, and only then read its size. If the program had truncated the file meanwhile, the target cut its copy, while the source kept the digests of what was cut off.
The same bytes, written again, were never sent.

**Fix.** The size is read first and once, and no piece reaches beyond it. An earlier piece that the size would cut is then missing from the list or shorter, which already made the target drop the whole file.

To forget only the pieces that reach past the size would not do. The part of one that lies below it would stay on the target unrecorded, where the file may later have a hole.

**Test.** `scratch_copy::tests::a_file_that_is_cut_and_written_at_any_step_of_the_rounds_is_whole_after_the_last`, which fails if the size is read last.

**Cost.** None.

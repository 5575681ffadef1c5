# A move froze the dropped pages of a mapped file

Status: fixed

**Found by** an independent test of moves. A program mapped a file privately, changed pages, and gave the changes up by `MADV_DONTNEED`. After a move the mapping showed the file's old bytes, whatever was written to the file, and the line gave 0.

**Cause.** A page that is write-protected for the copying leaves a marker when it is dropped. The kernel reports a marker as a page that is swapped out, so the sender took it for the program's own, read the file's bytes through it, and sent those as a private copy.

**Fix.** A page of a file that looks swapped out is read once, and looked at again. A real one comes back as the program's own, and a marker as the file's.
To ignore all such pages was no option: a private page that really is swapped out would be lost.

**Test.** `a_page_of_a_private_mapping_that_is_dropped_meanwhile_shows_the_file_again`. The finder's script saw no stale page in 43 moves.

**Cost.** Two system calls for each such page. Not timed.

# A move parted a removed file from its writer

Status: fixed.

**Who found it.** An independent test of the moves. A stage opened a file that another process was appending to, and removed its name. After a move it read 6 to 8 of 40 lines, with status 0.

**Cause.** Any file without a name was copied, as if it were the stage's alone.

**Fix.** One that once had a name outside `$TMPDIR`, and is open or mapped, moves only with a proof (`warden/removed.rs`). The kernel gives one by granting a lease: for reading if the stage only reads and nobody can write,
or for writing if the stage has the sole opening. Otherwise a node that sees all of the machine looks through its processes. Any other node refuses the move, and says that an outsider may have the file.

**Test.** `carried::by_criu::a_removed_file_moves_only_once_no_other_process_has_it_open`, which failed without the fix.

**Cost.** That search is part of the freeze, for a program that has opened such a file twice or has only a shared mapping of it. On a node in a container, such a program now stays.

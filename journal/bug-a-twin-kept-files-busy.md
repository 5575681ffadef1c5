# Another copy of a program kept its files busy

Status: fixed.

**Who found it.** An independent test of the moves. With both nodes on one machine, `cp prog; ./prog` failed under moves with "Text file busy".

**Cause.** Nobody can write a file that a process runs, nor run one that is open for writing. An unfinished twin ran and mapped what the original had done a round earlier.

Giving the twin those only in the last stop was not enough, as the test showed. The original also lives on for about 10 ms after the commit, with all that it had.

**Fix.** A twin gets its executable and its writable shared mappings last. If the program runs or may write a shared file, two wardens on one machine also meet, as they do to hand over locks, and the copy that goes on waits for the other to end.

**Test.** `ways::rounds::no_other_copy_of_a_program_keeps_a_file_busy_that_it_has_let_go_of`, which failed in every run without the fix, and with only its first half.

**Cost.** On one machine, such a program is held for that much longer. One that runs from `--same-paths` and writes only to its streams and `$TMPDIR` is not, nor is any that goes to another machine.

# A twin's stack began elsewhere than its original's

Status: fixed

**Found by** CI, once, in `twin/memory`'s `so_they_are_if_that_was_in_a_move_that_was_called_off`. One stack began at 7ffd6ece1000 and the other at 7ffd6f47e000, with the same flags and digest.

**Cause.** A twin begins as another program, whose memory is then replaced. Until the end of the move the kernel still had that program's arguments and environment on record, at a random address where its stack had been.
To read `/proc/PID/cmdline` is to touch that address, and a touch within 8 MiB below a stack makes the stack grow. One twin in some 2,000 has the original's stack there, and other tests read the command lines of the whole machine.
The move that was called off had nothing to do with it.

| 2,500 moves of one program, three times | ended at move |
| --- | --- |
| While a loop reads the twin's command line | 24, 638 and 994 |
| Without that loop | none failed |
| With the loop, after the fix | none failed |

**Harm.** Any `ps` could cause it. If the stack grew before the last layout, the twin failed with "its mappings came out differently". If it grew later, the moved program had up to 8 MiB more of untouched stack, within its limit.
By reading, there was a worse and rarer case: if the old address fell inside the original's stack, any user of the target could read those few bytes as the twin's command line.

**Fix.** Each layout first tells the kernel that the process has no arguments and no environment. It gets the original's at the end, as before. That costs one system call in a script that runs anyway.

**Test.** `no_stack_grows_when_a_twins_command_line_is_read` turns random addresses off, and gives the first program a megabyte of arguments. It failed with the same message and digest.

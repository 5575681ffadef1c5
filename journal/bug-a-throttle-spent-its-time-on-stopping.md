# A throttle spent its time on stopping the program

Status: partly fixed.

**Who found it.** A run of the tests on crowded cores, in which `files::stdin::a_move_cuts_no_long_read_short` saw four moves in a minute, and not ten. Three had throttled the program for 3 to 7 s each.

**Cause.** A throttled program was held for 2 ms of sending at a time, however long it had taken to stop. One that reads 8 MiB of a served stdin stops only when that read is over.

**Fix.** Each hold now sends for four times as long as the program has run since the last, and for at least 2 ms.

| that test, in a debug build on four cores | before | after |
| --- | --- | --- |
| Four at once | 12.0 to 13.1 s | 7.9 to 9.0 s |
| Three at once, beside three other tests and eight busy loops: moves in a minute | 5, 7, 5 | 7, 7, 9 |
| There, the longest throttle of a move | 7.3 s | 2.7 s |

**Open.** Under that last load the test still fails, as every stop before the last waits for the end of such a read.

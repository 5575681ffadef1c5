# A throttle spent its time on stopping the program

Status: fixed.

**Who found it.** A run of the tests on crowded cores, in which `files::stdin::a_move_cuts_no_long_read_short` saw four moves in a minute, and not ten. Three had throttled the program for 3 to 7 s each.

**Cause.** A throttled program was held for 2 ms of sending at a time, however long it had taken to stop. One that reads 8 MiB of a served stdin stops only when that read is over.

**Fix.** Each hold now sends for as long as the program has run since the last, and for at least 2 ms. At first it was four times as long, with these results:

| that test, in a debug build on four cores | before | after |
| --- | --- | --- |
| Four at once | 12.0 to 13.1 s | 7.9 to 9.0 s |
| Three at once, beside three other tests and eight busy loops: moves in a minute | 5, 7, 5 | 7, 7, 9 |
| There, the longest throttle of a move | 7.3 s | 2.7 s |

An independent test then saw longer stops of ordinary programs. On a busier machine, in one run each:

| | 2 ms | four times as long | as long |
| --- | --- | --- | --- |
| That test, four at once | 20.8 to 23.5 s | 13.9 to 15.7 s | 14.6 to 16.2 s |
| The longest early stop in each move of a `dd` with 64 MiB blocks | 15 to 31 ms | 25 to 70 ms | 14 to 31 ms |

In an earlier run those stops were 15 to 39 ms with 2 ms, and 24 to 81 with as long.

## Every early stop waited for a whole read

Beside the eight busy loops the test still failed. Each stop before the last waited for the end of such a read, with the program's other threads held, and a read of over 7 s made the twin give up.

**Cause.** The node let an interrupted read end only once the stage was frozen, since no signal may cut the read of a file short, and FUSE does not say what has interrupted it.

**Fix.** The node asks the warden about each interrupted part that it has yet to fetch. If the thread is to be held, the read ends there, and the thread reads the rest afterwards, as after the last stop. Otherwise the part is served.

Three of that test at once, beside eight busy loops on four cores, took 64 to 78 s before, and two failed. They took 40 to 46 s after, and passed. That is one run each.

**Test.** `files::stdin::nor_does_it_wait_for_the_end_of_one_or_let_a_handler_cut_it_short`, which failed without the fix.

**Cost.** A round trip to the warden for each megabyte that is read while a signal waits.

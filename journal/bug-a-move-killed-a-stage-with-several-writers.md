# A move killed a stage with several writers

**Found by** an independent test of moves. Eight `dd bs=1M` of one stage wrote to its standard output, and one `driftline move` ended the stage with 125 and "too many of its writers were killed during its moves". None had been.

**Cause.** A write that is saved while a move holds its thread is kept until that thread asks again. The node bounded those at two of the largest writes, against a user who leaves one behind in every move, and ended the stage beyond that.
But one move can leave one for each thread that writes, and living threads counted too.

| option | outcome |
| --- | --- |
| Count only the writes of threads that have died | Those are dropped at once, so nothing would be bounded. A thread that repeats its call with other bytes never claims its write. |
| Refuse the move whenever the bound is passed | Its own first stop passes it, so a stage with blocked writers could never move. |
| **Refuse a move that begins while the bound is passed** | Chosen. They grow only while a program is held, and nobody is killed. |

**Test.** `whole_writes::a_move_keeps_a_stage_of_which_many_processes_are_in_long_writes`.

**Cost.** A node may now keep the bound and what one move leaves, which is up to 1 MiB for each thread that writes. No quota counts that.
A stage whose reader has stood still since its last move may be refused another, with "try again", until its writers have returned. So may the second try of a move that falls back to CRIU.

## It still did, by another way

**Found by** an independent test of that fix. With six threads that wrote 1 MiB at a time to a reader that read in bursts, the stage ended after 2 to 44 moves: "an earlier write in flight was refused, so this one was too".

**Cause.** A move leaves the writes of several threads in flight. When one is taken back, for a signal or the next move, the core takes back all behind it, with `EarlierRefused`. The output took that for the stream's end.

**Fix.** It counts as any other withdrawal, and the write is made again. The ring had the same list, and now shares it.

**Test.** `a_write_that_is_taken_back_with_another_threads_breaks_nothing`.

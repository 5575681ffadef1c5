# One slow answer passed for a standing queue

Status: fixed

**Found by** the full checks, in which `networks::a_cut_of_data_alone_fails_an_idle_stream_too` once had its error after 5.4 s.

**Cause.** A trial of a path is given up while a queue could explain its failures. A queue *stood* if an answer was slow, and none had been quick for a second.
But answers lie in the two nodes' sockets for up to 50 ms, and such ones count as neither. So often none had ever been quick, and one answer that waited 20 ms for a core ended the trial.
A trace of a failure on crowded cores showed that. The failure in the full checks had the same shape, with most peers lost on time, but no trace.

A first guess was that a lag of the main loop had ended the trials. That happens too, on cores that are far more crowded, and is [another bug](bug-a-starved-node-reports-a-loss-late.md), which is open.

**Fix.** A queue needs slow answers from two rounds since the last quick one.

**Test.** `passage::tests::one_slow_answer_is_no_standing_queue`. The test that showed it is unchanged. Eighty copies of that ran beside 40 busy loops on 32 cores, by turns without and with the fix:

| failures in 320 runs | first turn | second, while the host withheld CPU | third |
| --- | --: | --: | --: |
| without | 48 | 45 | 49 |
| with | 3 | 23 | 1 |

So it can still fail on an overloaded machine.

**Cost.** A real queue is recognized one round later.

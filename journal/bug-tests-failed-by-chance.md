# Five tests failed with no defect behind them

Status: fixed

**How it showed.** `campaigns::nothing_piles_up` failed 4 runs in 24, though nothing leaked. When the suite ran in a script's background, `cleanup::demo` and
`cleanup::bench_with_a_paused_etcd` took ten minutes, and `shell::signals_reach_every_stage…` and `drains::an_interrupt_ends_the_stages…` failed.

**Cause.** The first compared two sums of three samples, and a sample of tombstones swings between 8 and 53. The others send SIGINT to a command, which had
inherited from the test's caller that SIGINT is ignored.

**Fix.** The test of leaks now requires that the lowest of four late samples is not above the highest of four early ones, by more than a quarter and 20.
A leak lifts every sample and noise does not. It notices a steady leak of 0.7% a second, where the old one needed 5%; for tombstones and mirrors both need about one a second.
That form then failed once on memory, from 29 to 41 MB. The samples counted each node's share of its own program, 13 MB in all, which grew as the other tests' nodes ended.
They now leave mapped files out, so the same leak is a larger part of what is counted.
The tests' sandbox starts every command with all signals at their default actions.

**Tests.** The four pass with SIGINT ignored. Each of the six things that `nothing_piles_up` counts was made to leak in the daemon, and the test named it.

**Cost.** None.

**A later one.** `campaigns::nothing_piles_up` also checks that each thing it watches is counted at all, and did so by its four early samples. It failed once with "nothing counts tombstones".
In three runs of its workload, one of them of an unchanged build, 4, 6 and 8 of 16 samples found no tombstone, so four in a row come about once in fifty runs. That check now takes all 16 samples. The check for leaks is the same.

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

## Two tests of `ways::` looked at the wrong thing

`a_program_with_a_connection_runs_while_its_twin_is_built` failed 23 of 96 runs on busy cores, counting 109 MB for a heap of 50. That looked like a postponed move, but traces of 48 runs, 15 of them failures, showed one copy in each.
The test read the source daemon's `rchar`, to which the kernel adds that of a child once it is reaped, here the old warden. It now counts the bytes on its own network's loopback, with the same limits.

`a_program_runs_while_its_twin_is_built_and_moves_by_criu_if_that_dies` failed once with its twin unharmed. It took any process of the machine with the program's innermost pid for the twin, so it must have killed another test's.
It now also requires the program's network.

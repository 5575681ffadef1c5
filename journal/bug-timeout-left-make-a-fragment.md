# `timeout make` left a fragment

Status: fixed

**Found by** an independent test of make.

**How it showed.** `timeout 1 make SHELL=driftline` left half-made targets that passed for up to date, in 18 builds of 20.

**Cause.** `timeout` sends `SIGCONT` after its signal. `driftline sh` passed that on while the recipe was [stopped for the judging of its files](bug-a-recipe-outlives-the-deletion-of-its-target.md), so it wrote on.

**Fix.** No `SIGCONT` is passed on meanwhile. The recipe gets one after the interrupt.

**Test.** `interrupts::a_sigcont_after_the_interrupt_leaves_no_fragment`.

**Cost.** None.

# Moving a program that is blocked in a call

Date: 2027-01-04. Commits: `1da008e`, `f2648e2`; entry in `1cdf6f5`. Numbers: the command was not recorded.

**Problem.** A program that supplies save and restore is nearly always inside a read, a write or an accept when its move comes. Its progress is
then in its stack, which no hook can save. A relay that has read a record and is blocked writing it is the test: the record must be neither lost
nor written twice, and the programmer should not have to think about it.

**Options.** Compared by reasoning; only the last was built.

1. *Fail the blocked call with "moving", and save when the error reaches the top.* Every `?` becomes a place where the state must be whole. The
   relay loses its record unless it keeps that in the state, and nothing tells its author so. A write in flight has no true answer to give.
2. *Move only between steps.* An idle server never gets there.
3. *Make the program a state machine of completions*, as those inside the node are. Correct, and nobody wants to write it.
4. *Save the state as the step began, with the results that the step has had, and run the step again on the target.*

**Decision.** The fourth. In Rust a step takes `&self` and returns what is to change, so the compiler keeps the state whole, and `save` runs from
inside the blocked call, only when a move comes. Python cannot forbid a change, and a step that counts before it writes would count twice without a
sign. So there the state is pickled before every step: slower, but not wrong.

Replay needs steps to be repeatable, which no compiler checks. The first plan replayed after the commit, where a step that differs can only be killed.
Now the target replays *before* it reports ready, comparing a fingerprint of each call, so such a step costs a refused move with a reason. What is not
caught: a step that prints or writes a file before a call does so again on the target.

In Rust the journal holds the library's operations and not the frames. A write that the node had no room for is sent again in the background, at a
moment that no replay could repeat.

**Found in review.** An error on its way out of a step dropped the step's connections, which closed them cleanly, so half an answer looked whole.
A drop now takes effect at the next call, or when the step succeeds.

**Cost.** The process is frozen while its program starts on the target. `driftline move` of the Redis example, 100 times each, on a 32-core machine at
a load average of about 110, so these are upper bounds:

| | p50 | p99 |
| --- | --: | --: |
| Rust | 11 ms | 19 ms |
| Python 3.11 | 107 ms | 182 ms |

That is far from the 5 ms that processes inside a node aim for. Starting the program when the move is reserved, before the freeze, would take the
start out of it. The core tells its driver nothing at that point, and this was not tried. [It was later.](starting-before-the-freeze.md)

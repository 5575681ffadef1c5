# Two things that a move lost on a busy machine

Date: 2027-01-05. Commits: up to `ebf4616`. Numbers: `cargo test -p driftline --test programs moves::`.

Both are in `b8e29c7`, and were found by running `cargo test -p driftline --test programs moves::` on two cores that other work was using.

## A long write returned a short count

Two tests failed in about half of the runs. CRIU ends as soon as it has told each thread to stop again. A thread that had not yet had the processor was still
runnable when the node continued the program, so `short_calls` left it alone. A log line showed it: each failed run had a thread in state `R` there, and the run that passed had none.

| option | outcome |
| --- | --- |
| Trace and interrupt the thread, whatever its state | Not tried. A thread inside a FUSE call cannot stop until the supervisor answers, and the supervisor would be waiting for it. |
| After CRIU, wait until every thread has stopped | Taken. It is skipped if no thread was in a call that can be cut short. |

The first test for it passed without the fix, with everything on one core. With twelve threads and three busy loops on two cores it fails within two seconds.

## A timer's signal never came

One run hung in a `poll` that an `alarm` should have ended. A program that sets 150 alarms of 60 ms, under `run --churn 20`, lost 4, and their handler never ran.
CRIU reads pending signals before the memory and timers after it, so a timer that expires in between is in neither.

| option | outcome |
| --- | --- |
| Refuse the move if a signal came during the dump | Not tried. A large program with a short timer would never move. |
| Make CRIU read the signals last | Not tried. A timer that expires between the two readings would ring twice, and a stock CRIU would still lose it. |
| Add the signal to the image, if it is pending in the original and the image's timer has no time left | Taken. The new test sees 60 of 60 signals of each kind of timer, and 0 without it. |

A POSIX timer that signals one particular thread, as those of `SIGEV_THREAD` do, is not covered: only the process's own pending signals are looked at.

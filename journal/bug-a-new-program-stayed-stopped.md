# A program that started as its node was paused stayed stopped

Status: fixed

**How it showed.** After `SIGSTOP` and `SIGCONT` for a node's process group, a new program never ran, and a move that needed it was refused long after the pause.

**Cause.** The stop can catch an usher in the very call with which it leaves that group. The `SIGCONT` then misses it.

**Fix.** The node continues an usher that keeps it waiting, every half second until the program runs.

**Test.** `clients::usher::tests::an_usher_that_missed_its_groups_sigcont_goes_on`, with a shell that stops itself in the usher's place.

**Cost.** None.

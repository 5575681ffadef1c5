# A new connection to a declared path was reset late

Status: fixed. Test: `sockets::unix::a_new_connection_is_reset_in_time_while_the_arbiter_is_down`, which took 6.9 s before the fix and 3.4 s after it, in one run each.

**How it showed.** In the audit, such a connection waited 7 to 9 s for its reset while the arbiter was down.

**Cause.** The relay was meant to give up when the core says that the arbiter gives no answer. It never heard that: the stage turns that error into one of overload for all its calls, since a program cannot be told to try again.
So the relay asked a second time, and waited as long again.

**Fix.** A connect gets the error as it is.

**Cost.** An outage of 3.4 to 6.9 s now resets a new connection that would have been made late.

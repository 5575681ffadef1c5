# The checker took any reader that had ever moved for one that was away

Status: fixed

**How it showed.** A shared stream whose readers were all at rest on its holder's node was allowed to wait for a verdict, which limit C does not allow. That wait was also left out of `error_delay`.
The known failure of a reader that has only just moved fitted readers that had moved long before.

**Cause.** A process's moves in a span of time include the last one before it, and two rules did not look at when that was. `error_delay` also left out the waits of a caller's other streams.

**Fix.** Only a move that was under way at the time counts, and only the waits of the call's own streams.

**Tests.** `an_error_is_timed_without_the_wait_of_limit_c_and_with_any_other` and `the_wait_of_another_stream_does_not_shorten_an_errors_time`.

**Cost.** None.

# A connection that its client's kernel had forgotten looked like a loss

Status: fixed

**How it showed.** Under overload a worker closed a connection minutes after its client had, and got `Lost`, with no fault.

**Cause.** The client's kernel forgets a closed socket after 60 s, and answers the door's keepalive with a reset. The door took that for a failure.

**Fix.** If the outside has closed in good order and has acknowledged every byte, a reset is a broken pipe, as it is in TCP itself.

**Test.** `doors::a_reset_after_a_clean_close_with_nothing_in_flight_is_no_loss`, in `crates/node/tests/daemons`.

**Cost.** None.

# A connection that its client's kernel had forgotten looked like a loss

Status: fixed

**How it showed.** Under overload a worker closed a connection minutes after its client had, and got `Lost`, with no fault.

**Cause.** The client's kernel forgets a closed socket after 60 s, and answers the door's keepalive with a reset. The door took that for a failure.

**Fix.** If the outside has closed in good order and has acknowledged every byte, a reset that may answer a keepalive is a broken pipe, as it is in TCP itself.

A first fix took every error of such a socket for that. So a client that had closed its half and then died with its answer unread, or whose machine stopped answering, was no loss. And a passing ICMP error
would have ended a living client's answer early, with a clean end. All of these are losses again. Only a reset that comes a minute or more after the last byte cannot be told from a forgotten connection.

**Tests.** `doors::a_reset_after_a_clean_close_with_nothing_in_flight_is_no_loss` and `doors::an_outside_that_closes_its_half_and_dies_with_its_answer_unread_is_lost`, in `crates/node/tests/daemons`;
`an_outside_that_answers_no_keepalive_has_not_merely_forgotten_its_connection`, in `door/bridge.rs`.

**Cost.** None.

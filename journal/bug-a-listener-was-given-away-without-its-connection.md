# A listener was given away without its connection

Status: fixed. Test: `test_a_listener_that_has_accepted_ahead_is_not_given_away`.

**How it showed.** In an independent test of the libraries, a Python program spawned a server with a listener on which `select` had shown a connection. Its caller hung, and then read a clean end.

**Cause.** `spawn` and `wait` refused a stream that had a `fileno()`, but no listener. That had accepted the connection ahead.

**Fix.** Both refuse such a listener too.

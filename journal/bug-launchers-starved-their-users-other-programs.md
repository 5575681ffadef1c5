# Launchers starved their user's other programs

Status: fixed

**Found by** an independent test of the core on real nodes.

**How it showed.** Four programs spawned in a loop. A later client of their user was not read from for 16 to 26 s, and its timeouts did not run.

**Cause.** A user who had spent their time on dear calls was not listened to at all. Every client set its timer for the same instant, and timers fire in the order of process ids, so the oldest launchers took each new credit.

**Fix.** Only the client that made the dear call rests, until that call is paid for. Each rest ends after the one before, so such clients take turns. A resting client keeps its place in `quota-processes`, which bounds the debt. A user who owes more, by killing them, is rested whole as before.

To hold the call back until it is paid for would be exact. But a frame that has been read is in nobody's account, and can have 4 MiB.

**Test.** `security::waiting::launchers_take_turns_and_hold_up_no_other_client`.

**Cost.** The lasting rate is the same. A burst can be longer by one call of each client. While the user is in debt, a client that closes or waits rests for one round of the launchers, 10 ms for each.

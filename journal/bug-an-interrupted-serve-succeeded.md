# An interrupted `serve` exited with 0

**Found by** reading, while the same mistake was fixed in `run`.

**How it showed.** `serve --detach` that got a signal before it was ready removed its service and exited with 0, so its script went on as if the service ran. Ctrl-C of any `serve` did not stop its script.

**Cause.** It kept only the fact that a signal had come.

**Fix.** It removes the service and then dies of the signal. SIGTERM and SIGHUP after the addresses are printed still give 0, since that is how a supervisor ends it.

**Test.** `services::endings::serve_dies_of_a_signal_unless_that_is_the_end_of_its_work`.

**Cost.** None.

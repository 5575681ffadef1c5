# `declare-dead` and SIGTERM freed saved bytes unasked

Status: fixed.

**Found by** an independent test of what the guides only warned of. A reader that was cut off for 10 s got none of its 16 KiB after `declare-dead`. And SIGTERM stopped a daemon after 60 s with status 0, though a reader there had yet to read.

**Causes.** The command's only guard was the roster, which a living node leaves too. The daemon's timeout looked at nothing.

**Fix.** `declare-dead` refuses a node that answers. For one that is missed it shows the bytes that wait, and needs `--discard`, unless a restart has proved the death and no other node is away.
To refuse only where it can count bytes was rejected: those of a stream that the node held cannot be counted.

With no `--drain-timeout` a daemon stays for as long as its programs have saved bytes to read. One that is set is the operator's word, and holds. Either way a daemon that loses something fails.
The shipped unit keeps its 90 s, since without a bound any user's stalled pipeline would hold a machine's shutdown up.

**Tests.** `declaring::`, `operators::sigterm_waits_for_a_reader_that_cannot_leave` and `operators::a_daemon_that_stops_with_saved_bytes_fails_and_says_so`.

**A standby's last copy.** A later independent test killed a holder while the arbiter was paused. SIGTERM stopped the standby after 60 s, with status 0, since only held streams were counted.
The daemon now waits, or fails, for any stream of which it has the only copy. Test: `operators::sigterm_waits_while_a_standby_has_the_only_copy`.

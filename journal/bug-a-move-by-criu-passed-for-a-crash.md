# A move by CRIU passed for a crash

Status: fixed. Test: `sockets::servers::a_move_by_criu_takes_neither_a_zombie_nor_its_own_helpers_for_a_crash`, which failed before the fix.

**How it showed.** An independent test moved a forking server by CRIU while it had an unreaped child. Of 20 whole answers to slow clients, 5 ended in a reset.

**Cause.** CRIU kills children of its own, which goes into the stage's accounts. The warden skipped those only as the program went on. But a restored zombie looks like a process that has just exited, so the warden read the accounts before that.

**Fix.** While a program arrives, the accounts are skipped at each look, and processes that are dead when the warden first sees them are not followed. One that is killed later in the arrival still counts.

**Cost.** None.

# Signals 32 and 33 were ignored in every stage

Status: fixed

**Found by** an independent test of `run`.

**How it showed.** `SigIgn` in a stage's `/proc/self/status` had both, whatever its caller had.

**Cause.** glibc's `posix_spawn` leaves its own two signals ignored in a child, such as the warden, and its `signal` refuses to change them.

**Fix.** The caller's dispositions are read and set by the system call itself.

**Test.** `callers::the_c_librarys_own_signals_are_ignored_only_if_the_caller_ignores_them`, which fails without the fix.

**Cost.** None.

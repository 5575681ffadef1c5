# The ring made the thread sanitizer fail a sound program

Status: fixed

**Found by** an independent test of unmodified programs: false reports of races and status 66, 3 of 3.

**Cause.** The preloaded library took `memcpy` from the program, where it was the sanitizer's. That saw the copy into the ring, and not stdio's lock around it.

**Fix.** The library has its own `memcpy`, `memmove`, `memset`, `memcmp`, `bcmp` and `strlen` on x86-64, which it does not export. To replace only the one copy would have left the others to the memory sanitizer.

**Test.** `ring::the_thread_sanitizer_sees_none_of_the_librarys_copies`. An independent test also ran valgrind and musl programs.

**Cost.** The copy is `rep movsb`. It was not timed.

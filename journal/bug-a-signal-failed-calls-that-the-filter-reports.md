# A signal failed calls that the seccomp filter reports

Status: fixed for the programs that the preloaded library reaches

**Found by** the project's own list of known issues.

**How it showed.** Under a timer whose handler lacks `SA_RESTART`, `socket`, `bind` and `connect` failed with `EINTR` in any stage, and `mkstemp` and `tmpfile` in a recipe.

**Cause.** The kernel lets a handler interrupt a call that the filter's listener has yet to receive. The preloaded library repeated such calls on files, but not those on sockets, nor those that glibc makes from inside.

**Fix.** It repeats these too. A `connect` is repeated without waiting, and keeps its `EINTR` if it would have waited, since programs use alarms for timeouts.

**Test.** `interrupted_calls::`, both of which fail at 9078b33a. A static program can still get the error; expected to fail: `interrupts::nor_one_of_a_static_program`.

**Cost.** None was seen.

# A new sharer overtook earlier writes

Status: fixed. Tests: `a_new_sharer_writes_behind_what_was_written_ahead`, in Rust and in Python.

**How it showed.** In an independent test of the libraries, a program wrote a head ahead to a late reader, and passed the stream. The worker's body landed inside the head.

**Cause.** A new reference has a window of its own, and only `spawn` waited for the writes in flight.

**Fix.** A pass and a duplicate wait for the writes that have returned. They do not wait for a write that another thread still awaits.

**Cost.** Either now waits for a slow reader if writes are ahead, for as long as a write's timeout. Without one it deadlocks if the reader waits for this very thread, as an independent test found.

**Two more regressions of the same commit** were found by an independent test, and repaired. A large `SO_SNDBUF` on Python's `fileno()` made a frame for which the node dropped the process; writes from it are now bounded, with no test yet.
And a move made a step's temporary umask or directory permanent.

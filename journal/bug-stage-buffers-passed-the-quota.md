# A stage's buffers took 16 MiB that no quota counted

Status: fixed

**How it showed.** 30 stages took 496 MiB under a quota of 16 MiB. `SECURITY.md` allows about 3 MiB for each.

**Cause.** Each of up to 18 outputs kept a write of 1 MiB. A user could also enlarge kernel pipes, have an input keep a whole large write for its last bytes, or leave a saved write behind in each move by killing its thread.

**Fix.** Inherited pipes are read and written 64 KiB at a time, and reads of kernel pipes are bounded. Inputs copy what they keep, and refuse a message that is longer than a read. A stage with more than two full writes left behind on one output fails.

**Test.** `memory_in_a_stages_inherited_pipes`. The other bounds have no test of their own.

**Cost.** Large writes to an inherited pipe take 16 times as many round trips. Input is copied once more.

# `move` gave up on a long copy

Status: fixed.

**Who found it.** [The trial on separate machines](twins-on-separate-machines.md). With 750 MiB at 100 Mbit/s, `move` failed and said that the source did not answer. The move then completed.

**Cause.** A source answers only when the move has ended, and the command waited for 60 s.

**Fix.** After each such minute the command asks the source who it is. If that is answered, it says that the move is still under way, and waits on. So does `move --batch`.

**Test.** `ways::move_waits_for_a_copy_that_takes_over_a_minute`.

**Cost.** `move` also waits for as long as a living source has its move in doubt.

# A Rust stream ended cleanly without a write that had been refused

Status: fixed

**How it showed.** While a shared stream waited for a verdict, a write ahead, or one through `AsyncWrite`, was refused after it had returned. The program then dropped or closed the
stream, or exited, and the reader had a clean end without those bytes. A drop told the writer nothing either. It was found by reading the code.

**Cause.** The library took every final failure of a write for one that had ended the stream. `ArbiterUnavailable` leaves it open.

**Fix.** Such a stream is lost, however the program ends it, as it already was in Python.

**Test.** `endings::a_write_ahead_that_was_refused_makes_every_end_a_loss`.

**Cost.** None.

# An interrupted read of a stage dropped bytes of a shared FIFO

Status: fixed

**How it showed.** Workers read a shared FIFO until a timer interrupted them, and exited. A few hundred bytes reached nobody, and every command exited with 0.

**Cause.** The stage failed the program's read with `EINTR` first, and cancelled its own call afterwards. If the bytes won that race, they waited for a read that never came.

**Fix.** The read is answered once the cancelled call has completed, with the bytes if there are any. During a move it cannot wait for that. The call is then cancelled
on arrival, and if bytes came all the same and the program exits without them, `run` says so and exits with 125.

**Test.** `fifos::an_interrupted_read_takes_nothing_from_the_other_sharers`, in `crates/cli/tests/programs`.

**Cost.** A signal takes a round trip to the FIFO's holder to interrupt a read.

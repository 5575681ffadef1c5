# An interrupted read of a stage dropped bytes of a shared FIFO

Status: fixed

**How it showed.** Workers read a shared FIFO until a timer interrupted them, and exited. A few hundred bytes reached nobody, and every command exited with 0.

**Cause.** The stage failed the program's read with `EINTR` first, and cancelled its own call afterwards. If the bytes won that race, they waited for a read that never came.

**Fix.** The read is answered once the cancelled call has completed, with the bytes if there are any. During a move it cannot wait for that, so
the thread is put back into its read before any handler runs, and bytes that came during the move are its answer. The first attempt only reported those bytes, which
under `--churn 100` were lost in one run of four.

If the read is never made again, because the program is killed or the move is refused before the thread is held, its bytes may have been taken all the same. `run` then
says so and exits with 125, and the other sharers are told.

**Tests.** `fifos::an_interrupted_read_takes_nothing_from_the_other_sharers` and the two after it, in `crates/cli/tests/programs`.

**Cost.** A signal takes a round trip to the FIFO's holder to interrupt a read.

**The test failed under load at first.** It looked for the blocked read by listing all processes three times, but the standby takes over from the stopped holder after about a second, and the read then ends. It now looks at that one process.

# A Python stream with a `fileno()` never got its saved bytes after one refusal

Status: fixed

**How it showed.** While a shared stream waited for a verdict, one read was refused with `ArbiterUnavailable`. From then on the descriptor was reset, and every `recv` raised that error, which invites
another try, though the stream had long gone on. After a `CutOff`, too, no later `recv` got the saved bytes. Found by reading the code, and by a tester of the clients, on real nodes.

**Cause.** The bridge took every failure of a read for the end of its input, and answered all later reads with it.

**Fix.** A read that is refused for now is made again after 50 ms. Meanwhile `recv` raises the refusal, and to the descriptor's reader the stream is only slow, as it is to a stage.
`CutOff` still ends the descriptor, since its reader is owed an error within 5 s, but the stream's own reads then go straight to the node.

**Tests.** `python::a_fileno_gives_the_saved_bytes_after_a_wait_for_a_verdict` and `python::a_stream_with_a_fileno_gets_its_saved_bytes_after_it_was_cut_off`, in `crates/cli/tests/clients`.

**Cost.** Whoever reads only the descriptor is not told that the stream waits. A write through it that is refused is still final, as any write ahead is: `flush` and `close` report it, and the reader gets a loss.

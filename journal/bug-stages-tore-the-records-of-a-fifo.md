# Stages tore the records of a FIFO

Status: partly fixed

**How it showed.** With no fault, two stages that wrote records to one FIFO had them interleaved, and two that read records of a fixed size got parts. Found by a tester of the clients, on real nodes.

**Cause.** There were three.

- With `--buffered-writes`, the node read one byte from a pipe that it had just found empty, to learn whether that had ended. A write that came in between had its first byte saved alone. That tore 1 or 2 records in 1,000.
- With `--buffered-writes`, a sharer borrowed 256 KiB, which could end in the middle of a write. The program's read then came out short, and all later ones were out of step.
- FUSE sends a write in parts of 256 pages, and each piece of a `writev` takes at least one. So 3,000 bytes in 300 pieces were two writes, where a pipe keeps 4 KiB whole.

**Fix.** The node asks `poll` whether an empty pipe has ended. A loan ends where a write ends, unless its first write is too long; that serves Python's `fileno()` too.
On x86-64 the preloaded library joins the pieces of a `writev` of up to 4 KiB, if there are over 128.

**Open.** A larger `writev` of so many pieces is still saved in parts, and so is a small one that the library does not see. So is a `write` of over 1,020 KiB that does not begin at a page.
No request says that more is to follow, so the node cannot join the parts, and only a setting of the whole machine raises the 256. To copy every such write in the library would need memory that a signal's handler cannot take.
A pipe does not keep writes of over 4 KiB whole either. With `--buffered-writes`, an inherited pipe, or one that the program has enlarged, holds more than the node takes at once, and can be cut anywhere.
Sharers that read records of over 256 KiB can get parts of them. That has no test.

**Test.** In the crate `stage`, `a_write_that_comes_just_as_the_pipe_is_read_is_not_cut`. In the simulator, `loans::a_loan_ends_where_a_write_ends_unless_its_first_does_not_fit`.
In `fifos::`: `sharers_that_read_through_kernel_pipes_get_whole_records` and `a_small_writev_of_many_pieces_is_not_interleaved`. Expected to fail: `nor_is_a_larger_one`.

**Cost.** One more system call whenever the node finds a pipe empty. A loan can be smaller than it was. A standby cuts loans as its holder does, so both must have this rule.
A `writev` of over 128 pieces that has a bad address kills its program, where it used to fail with `EFAULT`.

# Stages tore the records of a FIFO

Status: fixed

**How it showed.** With no fault, two stages that wrote records to one FIFO had them interleaved, and two that read records of a fixed size got parts. Found by a tester of the clients, on real nodes.

**Cause.** There were three.

- With `--buffered-writes`, the node read one byte from a pipe that it had just found empty, to learn whether that had ended. A write that came in between had its first byte saved alone. That tore 1 or 2 records in 1,000.
- With `--buffered-writes`, a sharer borrowed 256 KiB, which could end in the middle of a write. The program's read then came out short, and all later ones were out of step.
- FUSE sends a write in parts of 256 pages, and each piece of a `writev` takes at least one. So 3,000 bytes in 300 pieces were two writes, where a pipe keeps 4 KiB whole.

**Fix.** The node asks `poll` whether an empty pipe has ended. A loan ends where a write ends, unless its first write is too long; that serves Python's `fileno()` too.

No FUSE request says that more of its call is to follow. But the thread sleeps in that call until the node answers, so `/proc/TID/syscall` shows the call, and its buffers are still in place.
The warden copies the whole write from there (`warden/inquiry.rs`), and the node saves it as one. It answers the first request only then, and the later ones at once (`hosted/sequel.rs`). These were the ways to find a cut write:

| | result |
| --- | --- |
| Join the pieces in the preloaded library | Built first, for up to 4 KiB, and now removed. It missed static programs and larger writes, and a bad address killed the program in place of `EFAULT`. |
| Answer each part at once, and save when the call seems over | Not built. Nothing marks the last part, and a failure could not take back the count of the earlier ones. |
| Raise the 256 pages | Not built. It is a setting of the whole machine, from Linux 6.13. |
| Ask the warden about every request of 256 bytes or more | Right, and slow. A write of 4 KiB took 100 to 129 µs where it had taken 69 to 95, and one of 64 KiB 169 to 254 µs where it had taken 142 to 200. |
| Ask only for shared streams, or after a hint from the library | Not built. A writer that is killed between two parts would still leave half a write. |
| The node reads `syscall` itself, and asks the warden only if that leaves a doubt | Chosen (`hosted/last_caller.rs`). |

The times are of `dd | wc -c` on three cores of a busy machine, in a debug build, six runs each.
A read of `syscall` waits for the thread to leave its processor, by whole ticks, and the node's loop must not wait. So it reads `wchan` first, which says zero until then, and asks the warden in that case.

With `--buffered-writes`, a pipe can hold more than the node takes at once. A write of up to 4 KiB always lies in one of the pipe's buffers, and `tee` into a smaller pipe takes whole buffers only.
So its count says where to stop (`pipe_buffers.rs`). To take all that the pipe holds was not tried, as a program chooses that size and the node's memory is bounded. A move refills an output's pipe buffer by buffer, since one large write would lose those boundaries.

A write of over 1 MiB is saved in parts, and a read can return part of a record of over 256 KiB. A kernel pipe does both at far smaller sizes, and the guide says so.

**Test.** In the crate `stage`, `a_write_that_comes_just_as_the_pipe_is_read_is_not_cut`. In the simulator, `loans::a_loan_ends_where_a_write_ends_unless_its_first_does_not_fit`.
On real nodes, `fifos::sharers_that_read_through_kernel_pipes_get_whole_records` and all of `whole_writes::`.

**Cost.** One more system call whenever the node finds a pipe empty. A loan can be smaller than it was. A standby cuts loans as its holder does, so both must have this rule.
Two reads of `/proc` for each write of 256 bytes or more, and two descriptors in the node for each such stream. A round trip to the warden whenever another thread writes than the last one.

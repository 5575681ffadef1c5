# A `sendfile` from stdin lost bytes, or hung, on older kernels

Status: fixed

**How it showed.** BusyBox's `cat` copies with `sendfile`. On Linux 5.10 a move lost 64 KiB of its input, with status 0. On Debian 12's 6.1 a worker of `serve` never answered.

**Cause.** The node refused a copy from a FUSE input by a flag that only a read through the page cache lacks. Older kernels read directly for a copy too, and any kernel does once the program sets `O_DIRECT`.
The copy then waits for input with its pipe locked, and a `sendfile` drops what it has read if its write is interrupted.

**Fix.** The warden tries one `splice` from each FUSE input before the program gets it, and the node sees which request that makes. If it looks like a read, the node finds out the system call behind each request,
as it does [for writes](bug-stages-tore-the-records-of-a-fifo.md), and fails a copy with `EINVAL` before any byte is taken. Programs then go back to `read`.

| other ways | why not |
| --- | --- |
| Refuse those kernels | Debian 12 has one. |
| Fail the calls in the preloaded library | BusyBox is often static. |
| Tell a copy by its offset, which is zero for every `read` | It is zero for the first copy from each opening too. |

A node now also refuses to start before Linux 5.11. Those kernels lack `CLOSE_RANGE_CLOEXEC`, whose failure was ignored, so descriptors that the node had inherited reached its programs.

**Test.** `descriptors::a_copy_from_a_shared_input_is_refused_whole_and_a_read_is_not`, which `scripts/test-in-vm` also runs on 6.1.

**Cost.** Two more FUSE round trips for each such input, at a start and at a move.

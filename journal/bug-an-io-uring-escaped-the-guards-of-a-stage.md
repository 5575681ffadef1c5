# An io_uring escaped the guards against torn writes and lost input

Status: fixed

**How it showed.** By reading. The warden [joins the parts of a write](bug-stages-tore-the-records-of-a-fifo.md) and [refuses a copy from an input](bug-a-copy-from-stdin-lost-bytes-on-older-kernels.md)
by the system call in which the thread sleeps. It took any call that it did not know for an ordinary one. A request of an io_uring comes from a worker, or from a thread that is in some other call.

**Fix.** Only the calls that are known to be plain reads and writes pass. Any other request that might be a part or a copy fails before a byte is taken (`warden/inquiry.rs`).
A write of under 256 bytes cannot have been cut, so it still works.

| other ways | why not |
| --- | --- |
| Read the ring's entry | The program may have used it again, and the kernel has its own copy of the pieces. |
| Forbid io_uring by seccomp | An ordinary user's program with a filter cannot move, and files need no such guard. |

**Test.** `whole_writes::what_an_io_uring_could_tear_or_lose_is_refused_whole`.

**Cost.** A program that can write only through an io_uring needs `--buffered-writes`, or `{ PROGRAM | cat; }`.

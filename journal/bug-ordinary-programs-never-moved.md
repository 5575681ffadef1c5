# Ordinary programs never moved

Status: partly fixed

| program | what kept it | now |
| --- | --- | --- |
| Any caller of `getrandom` with glibc 2.41, such as Python | Its state is in memory that a fork wipes, and CRIU drops that mark. | The target sets the mark again (`warden/fork_wiped.rs`). Test: `carried::memory_that_a_fork_wipes_is_still_wiped`. |
| Node.js 24 | An io_uring that it can do without. | The preloaded library's `syscall` says that the kernel has none. Test: `carried::a_program_that_can_do_without_an_io_uring_gets_none_and_moves`. |
| Anything on NFS with `root_squash` | Root could not flush the shared path. | [Its user does](bug-nfs-hid-a-moved-stages-own-changes.md). |

The tests make the same calls as those programs. Neither glibc 2.41 nor Node.js 24 itself was run.

**Cost.** A program that needs an io_uring, and asks through `syscall`, fails unless it is run with `LD_PRELOAD` unset.

**Open.** These are refused with the reason, and no fix was built.

- A program that has looked a user up through SSSD keeps a socket and a mapped cache. The socket could be replaced by a closed one, but nothing shows whether a lookup is under way, and that one would fail.
- Python's `multiprocessing` with "spawn" or "forkserver" has named semaphores in `/dev/shm`, which is each machine's own. A `/dev/shm` for each stage would move, and would hide the machine's from it.
- A JVM with its default options maps a file in `/tmp`. `JAVA_TOOL_OPTIONS` would turn that off, but the JVM then says so on stderr, which changes its output.

# Ordinary programs never moved

Status: partly fixed

| program | what kept it | now |
| --- | --- | --- |
| Any caller of `getrandom` with glibc 2.41, such as Python | Its state is in memory that a fork wipes, and CRIU drops that mark. | The target sets the mark again (`warden/fork_wiped.rs`). Test: `carried::memory_that_a_fork_wipes_is_still_wiped`. |
| Node.js 24 | An io_uring that it can do without. | The preloaded library's `syscall` says that the kernel has none. Test: `carried::a_program_that_can_do_without_an_io_uring_gets_none_and_moves`. |
| Anything on NFS with `root_squash` | Root could not flush the shared path. | [Its user does](bug-nfs-hid-a-moved-stages-own-changes.md). |
| A JVM with its default options | It maps a file of counters in `/tmp`. | The preloaded library denies it that directory, and it does without in silence. `JAVA_TOOL_OPTIONS` would do the same, but the JVM then says so on stderr. Test: `files::a_jvm_with_its_default_options_moves`. |
| Python's `multiprocessing` with "spawn" or "forkserver" | Named semaphores in `/dev/shm`, which is each machine's own. | The preloaded library keeps those in the stage's `$TMPDIR`. A `/dev/shm` for each stage would hide the machine's from it. Test: `files::pools_of_python_move_however_their_workers_are_started`. |

The tests make the same calls as those programs. Neither glibc 2.41 nor Node.js 24 itself was run.

**Cost.** `jps` and `jstat` do not see a stage's JVM. A program that needs an io_uring, and asks through `syscall`, fails unless it is run with `LD_PRELOAD` unset.

**Open.** This is refused with the reason, and no fix was built.

- A program that has looked a user up through SSSD keeps a socket and a mapped cache. The socket could be replaced by a closed one, but nothing shows whether a lookup is under way, and that one would fail.

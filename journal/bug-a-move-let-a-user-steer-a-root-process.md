# A move let a user steer a process of root's

Status: partly fixed

**How it showed.** An ordinary user's program waited in a system call whose instruction was in a mapped file, and another process of that user's kept replacing the instruction
with a jump. After a move, a set-user-ID program of root's ran from an address, and with registers, that the user had chosen.

**Cause.** The warden has held threads make system calls for it, by an instruction that it finds in their memory. It trusted that to be still there. The program made an `execve`
in its place, which gave it root's rights since its tracer was root, and the warden then gave it back its old registers.

CRIU did the same, and had done so from the start. It puts its own code at the start of the program's first executable mapping, which can be a shared one. Its
`CAP_SYS_PTRACE` holds only in the stage's namespace, but root's id is mapped there, so that was enough for the kernel.

**Fix.** The warden looks at each such call once the thread has entered it, and lets it run only if it is the very call that was asked for (`warden/injection.rs`).
For as long as a dump lasts, every mount of a user's stage is `nosuid` (`nosuid.rs`), so nothing that CRIU traces can gain rights. To take the capability from CRIU
would have done too, but where Yama is on, no user's program would then move.

**Open.** A file system that the machine mounts in the middle of a dump, as an automounter does, keeps its own flags. If it is not `nosuid` and has a set-user-ID program, the attack
still works with that. There was no time for a fix; CRIU could do without the capability if each process were made to name it with `PR_SET_PTRACER`.
`confinement::nor_does_one_on_a_file_system_that_is_mounted_during_the_dump` is expected to fail.

**Test.** `confinement::a_program_cannot_put_a_call_of_its_own_in_the_place_of_the_wardens`. It is a race, which the program won in two runs of three without the fix.
`confinement::no_program_gains_rights_while_criu_could_trace_it_and_each_does_afterwards`. The race against CRIU itself was run by hand: it was won at the first move, and never with the fix.

**Cost.** One more request of `ptrace` for each call, and a few system calls for each move. Users' programs move only from Linux 5.12 on.

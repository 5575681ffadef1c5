# A move let a user steer a process of root's

Status: fixed

**How it showed.** An ordinary user's program waited in a system call whose instruction was in a mapped file, and another process of that user's kept replacing the instruction
with a jump. After a move, a set-user-ID program of root's ran from an address, and with registers, that the user had chosen.

**Cause.** The warden has held threads make system calls for it, by an instruction that it finds in their memory. It trusted that to be still there. The program made an `execve`
in its place, which gave it root's rights since its tracer was root, and the warden then gave it back its old registers.

CRIU did the same, and had done so from the start. It puts its own code at the start of the program's first executable mapping, which can be a shared one. Its
`CAP_SYS_PTRACE` holds only in the stage's namespace, but root's id is mapped there, so that was enough for the kernel.

**Fix.** The warden looks at each such call once the thread has entered it, and lets it run only if it is the very call that was asked for (`warden/injection.rs`).
CRIU no longer has `CAP_SYS_PTRACE`, so the kernel gives no rights to anything that it traces, and does not let it attach to a process that has gained some. A dump also has
`no_new_privs`. Where Yama is on, each process first names that CRIU with `PR_SET_PTRACER` (`warden/departure.rs`). The machine on which this was written has no Yama, so that part has only been checked against Yama's source.

The first fix made the stage's mounts `nosuid` for the length of a dump. That missed whatever was mounted meanwhile, and is gone.

There was a third way. A parked thread, which nobody traces, can begin a set-user-ID program. The warden looked for that by `AT_SECURE`, which the commands that such a program
starts do not have, and would have given one of those the user's registers. It now steers a thread only if that has exactly the owner's ids, no capabilities, and may be dumped (`parking.rs`).

**Test.** In `confinement::`: `a_program_cannot_put_a_call_of_its_own_in_the_place_of_the_wardens` (a race, which the program won in two runs of three without the fix),
`no_program_gains_rights_while_criu_could_trace_it_and_each_does_afterwards`, `nor_does_one_on_a_file_system_that_is_mounted_during_the_dump` and
`a_warden_gives_no_registers_to_a_process_that_has_become_roots_after_a_restore`.

**Cost.** One more request of `ptrace` for each call, and one more call for each process in a move. Where Yama is on, even a refused move replaces a tracer that the program had named itself.

**A wait of an earlier program.** The warden keeps the registers of a moved wait that it has left untraced, and put them back whenever it found the thread in a call that looked the same. By then the thread could
have begun a set-user-ID program, and the registers were the user's choice, or another node's. That took a program whose addresses are known. They are now given back only to a thread that the user
could debug (`confinement::nor_those_of_an_earlier_programs_wait`). The cost: such a wait ends late in a program that forbids debuggers halfway through it.

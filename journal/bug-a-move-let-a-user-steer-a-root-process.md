# A move let a user steer a process of root's

Status: fixed

**How it showed.** An ordinary user's program waited in a system call whose instruction was in a mapped file, and another process of that user's kept replacing the instruction
with a jump. After a move, a set-user-ID program of root's ran from an address, and with registers, that the user had chosen.

**Cause.** The warden has held threads make system calls for it, by an instruction that it finds in their memory. It trusted that to be still there. The program made an `execve`
in its place, which gave it root's rights since its tracer was root, and the warden then gave it back its old registers.

**Fix.** The warden looks at each such call once the thread has entered it, and lets it run only if it is the very call that was asked for (`warden/injection.rs`).

**Test.** `confinement::a_program_cannot_put_a_call_of_its_own_in_the_place_of_the_wardens`. It is a race, which the program won in two runs of three without the fix.

**Cost.** One more request of `ptrace` for each call.

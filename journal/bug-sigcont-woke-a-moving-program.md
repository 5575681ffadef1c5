# A `SIGCONT` made a moving program act twice, and gave its user root's file

Status: fixed

**How it showed.** A `kill -CONT` after the dump let the source's copy run on, and lines that it appended came twice. A user who did that between the judging of a locked file and its copying, and became a set-user-ID program meanwhile, was handed that program's file on the target.

**Cause.** Only `SIGSTOP` held the program.

**Fix.** The warden holds each thread by `ptrace`, and judges and copies descriptors under one hold. While CRIU must trace them, the threads are parked in `pause` with all signals blocked, and their real registers are with the warden (`warden/parking.rs`). Afterwards each must be found in its place, and no registers are ever given to a program that gained rights when it started. The cgroup freezer was not used: a node without root has none, and CRIU must thaw it to work.

**Test.** `signals::sigcont_makes_neither_copy_run_during_a_move`, `confinement::a_program_cannot_be_woken_between_the_judging_of_its_files_and_their_copying`.

**Cost.** A stage's state has about 250 bytes for each thread, so its format changed. A 32-bit program does not move, nor an ordinary user's set-group-ID one.

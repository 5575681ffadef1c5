# A move lifted a Landlock sandbox

Status: fixed

**How it showed.** A confined program could make files after a move.

**Cause.** CRIU does not carry Landlock, and nothing in `/proc` shows it.

**Fix.** The first fix refused every thread with `no_new_privs`. That missed root, who needs no such flag, and kept many free programs from moving. Now each held thread is made to ask the kernel about a process that has its ids and no capabilities (`warden/landlock.rs`). Every Landlock sandbox forbids that, whatever its rules, and only then is the move refused.

**Test.** In `state::`: `a_landlock_sandbox_that_root_made_without_no_new_privs_is_kept`, `a_program_with_a_landlock_sandbox_stays_though_only_one_thread_has_it`, `roots_programs_move_with_fewer_rights_and_stay_with_a_sandbox`, `a_program_with_no_new_privs_and_no_sandbox_moves_and_keeps_that_flag`.

**Cost.** Each move runs `true` once, and one system call in each thread.

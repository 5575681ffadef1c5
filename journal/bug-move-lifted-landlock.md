# A move lifted a Landlock sandbox

Status: partly fixed

**How it showed.** An ordinary user's confined program could make files after a move.

**Cause.** CRIU does not carry Landlock, and nothing in `/proc` shows it.

**Fix.** A thread with `no_new_privs`, without which a user can have no such sandbox, keeps its stage where it is. Root can have one without that flag, and nothing shows that; no fix was tried.

**Test.** `state::a_program_that_may_have_a_landlock_sandbox_stays`. `state::a_landlock_sandbox_that_root_made_without_no_new_privs_is_kept` is expected to fail.

**Cost.** No program with that flag moves, so none does from a node that was started with it.

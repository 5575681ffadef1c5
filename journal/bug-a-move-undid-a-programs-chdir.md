# A move undid a program's `chdir` and `umask`

Status: fixed. Tests: `moves::a_program_keeps_the_directory_and_the_umask_that_it_has_set`, and the same in `python::`.

**How it showed.** In an independent test of the libraries, a movable program wrote the rest of its file in another directory, for all to read.

**Cause.** The command was described once, when the program joined its node.

**Fix.** Both go along in the state, and a target that cannot enter the directory refuses the move. A program that is still starting runs its start again, so it gets neither. The environment is still the one with which the program joined.

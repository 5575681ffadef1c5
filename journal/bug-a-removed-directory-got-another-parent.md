# A removed directory got another parent in a move

Status: fixed.

**Who found it.** An independent test of `run`. A program removed its working directory, was moved, went to `..` and wrote its result. The file was lost, with status 0.

**Cause.** Such a program went by CRIU, which makes all that has no name anew in a hidden directory of the stage's. The kernel still lets `..` lead out of a removed directory, and it led there.

**Fix.** A removed directory refuses the move, by its name, while a process works in it or has it open.
To make it again under its old parent would show others a name for a moment, and for good if the target died then.

**Test.** `carried::by_criu::a_removed_directory_keeps_a_program_with_its_parent`.

**Cost.** Such a stage stays until it has left that directory.

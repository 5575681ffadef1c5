# A stage tried only one node of its list

Status: fixed. Test: `allocations::a_stage_whose_chosen_node_has_just_died_starts_on_another_of_its_list`.

**Found by** [an independent test of allocations](allocations.md).

**How it showed.** With `--nodes`, or in a Slurm job, a stage failed with 125 if its chosen node had just died or refused it, though other listed nodes were well.

**Cause.** A refused placement fell back only to the launcher's node, which a list usually leaves out.

**Fix.** If the launcher's node is not allowed, it offers the program to other open nodes of its list, up to four in all. Jobs and workers are placed by the same code.
The command could not try again by itself, since it has given the streams away. To try every node would take long where thousands refuse for one reason, such as a file of the caller's.

**Cost.** Such a refusal comes after four tries. The plan is decoded once more for each. No message changes.

# The silent target of a last reader's move lost its copy

Status: fixed

**How it showed.** Seed 3071501374. The last reader of a shared stream was prepared on a node that could hear, but not be heard. The holder's node died 0.8 s later, and the arbiter gave the process to the target. Its saved bytes were gone, though the target and a standby lived.

**Cause.** The holder kept the standby on the target only until it suspected that node, and again once it was overdue. In between it demoted it, and the target obeyed. The other standby knew of no reader but on the dead node, and dropped its copy.

**Fix.** A standby is kept on any node to which a sealed reader may have moved.

**Test.** `found::losses::the_silent_target_of_the_last_readers_move_keeps_its_copy`.

**Cost.** None: the holder had to wait for a silent standby until that had answered its demotion.

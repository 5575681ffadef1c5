# A holder outbid the node that its reader was moving to

Status: fixed

**How it showed.** A shared stream's last reader was sealed for a move to the standby's node, which was then cut off. The source died about a second later, so the process went on at the target.
There its read got `Lost` in place of saved bytes, which that node had held all along. Seed 1029010802 showed it.

**Cause.** The holder took the sealed reader for one on its own node, and won a verdict against the standby for its sake. The standby then had to drop its copy.

**Fix.** A sealed seat names the move's target. While there are saved bytes, the holder does not bid against that node for this reader, until the move's own verdict has brought it back.

**Test.** `found::bystanders::a_reader_in_doubt_gets_its_bytes_at_the_standby_though_its_source_dies_during_a_cut`.

**Cost.** In that case the two verdicts come one after the other. The reader is frozen until the first in any case.

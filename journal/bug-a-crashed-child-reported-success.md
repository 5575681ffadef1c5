# A crashed child reported success after two moves

Status: fixed.

**Who found it.** An independent test of the moves. An ordinary user's child had died of `SIGSEGV`, and its parent had yet to wait for it. After two moves by CRIU, `wait` gave status 0.

**Cause.** CRIU and a twin both make such a zombie not dumpable, so that it leaves no core. `/proc` then shows its status as zero to all but root, and the next dump read it there.
CRIU's source showed more: it keeps seven bits of an exit status, so that 128 becomes 0, and it drops the flag for a core.

**Fix.** The parent is asked, by `waitid` with `WNOWAIT`. The target writes the answer into CRIU's image, and asks again after the restore. If the two differ, as for a status over 127, the move is refused.
A twin takes its zombies from the same question.

The test for a node that is not root found that any zombie kept its stage there, as "cannot be inspected". Zombies are no longer inspected.

**Tests.** In `carried::by_criu::`: `a_child_that_has_ended_keeps_its_status_through_many_moves`, `so_it_does_by_twins_of_a_node_that_is_not_root` and `a_status_that_criu_would_cut_short_keeps_the_parent_where_it_is`. All failed without the fix.

**Cost.** One script for each zombie.

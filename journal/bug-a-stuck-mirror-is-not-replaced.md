# A mirror behind a filter was not replaced

Status: fixed

**How it showed.** Writes to a local pipe waited 4.4 s for a mirror whose node had a wrong MTU, though other nodes were well. If the reader had closed meanwhile, they ended as `Unknown`.

**Cause.** A plain mirror was replaced only when its node was suspected, and one whose heartbeats pass never is.

**Fix.** It is also replaced when it is behind and the mesh says that its frames are stuck. A node that is out of step replaces only a suspected one:
to allow none left a pipe without a mirror, and to allow any had two such nodes replace each other without end.

**Test.** `found::bystanders::a_mirror_behind_a_filter_is_replaced_before_its_node_is_lost`. No scenario shows the rule for a node that is out of step: three that were tried pass without it.

**Cost.** A busy mirror may be replaced needlessly in the 2.6 s after its node has recovered from a fault.

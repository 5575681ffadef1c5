# A recipe's retry went to the node that was just lost

Status: fixed. Test: `waking::a_woken_stage_never_writes_beside_its_rerun`, whose cases with `--nodes` are back.

**Found by** that test, from which `--nodes` was then taken out.

**How it showed.** Under `--nodes`, the retry of a recipe could be placed on the paused node that had lost it.

**Cause.** The roster lists a silent node for 10 s, and the retry is a new process that knew nothing of the first. It passed that node over only if another had told its load within 25 ms, which few of the nodes asked do under `--nodes`. By reading, a busy machine could cause the same without that flag.

**Fix.** A try tells the next where it was lost, and that one uses those nodes only if it may use no other.

**Cost.** None was seen.

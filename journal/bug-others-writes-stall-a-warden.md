# Other programs' writes can stall a stage's moves and signals

Status: open

**How it showed.** Twenty-four processes opened 50,000 local files for writing, over and over, on the three processors of a node. A stage's move stood still for 11 s, until they ended.

**Cause.** Only a watch on a whole file system hears of names being made and removed, and it hears of every process on the machine. The warden must read all that is queued before it can
say that its stage has written nothing. It passes on no signal meanwhile, and the queue has no limit. A node whose `--shared-paths` is `/` has no such watch.

**Tried.** To read only what was queued at the start did not help, since each reading then finds more than the last. A limit on the queue would bound the wait, but a stage whose
events have once been dropped could never move again, so a busy moment would pin every stage of the machine.

**Test.** `files::a_warden_does_not_hear_what_others_write` shows the cause, and is expected to fail.

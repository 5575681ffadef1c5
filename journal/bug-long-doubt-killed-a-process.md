# Ten minutes of doubt killed a process

Status: fixed

**How it showed.** A source that was paused or partitioned just after the seal dropped its process, and the saved bytes with it, after ten minutes. So did a
prepared target whose source had died while the arbiter was away. No random fault lasted long enough to show it.

**Cause.** A doubt had a deadline, and so had the other side's memory of how the move had ended.

**Fix.** Neither has a timer. A side drops its copy only if the other has been seen to restart and the arbiter refuses the question. How a move ended is
repeated until the other side confirms it or restarts. A source need remember only its commits, as it answers for any other move that it was called off.

**Tests.** `doubting::a_sealed_reader_outlives_a_long_pause_or_partition_of_its_source`, the two after it, and the seeds from 4,000,000,000 on.

**Cost.** If a node dies in the middle of a move, is never restarted, and the verdict is forgotten, the process stays frozen and keeps its memory.

# Twins, jobs and services on separate machines

**Question.** Every test of the twin, of carried connections, of jobs and of services has run on one kernel. There all nodes share their clocks, their vDSO,
their device and inode numbers and their page cache, and a dead node's connections are always closed for it. Do moves still give bash's output, and still go by twin,
when none of that holds? And is a machine that falls silent in mid-move reported within 5 s? Four machines are the fewest that leave a caller, a source, a target and a survivor.

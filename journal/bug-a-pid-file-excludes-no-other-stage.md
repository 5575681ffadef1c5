# A lock that names a pid excludes no other stage

Status: open

**Found by** an independent test of `run` and make.

**How it shows.** Two lines each start PostgreSQL unless it is running. With no TCP port to stop it, the second starts another server on the same directory, and a committed row is lost.

**Cause.** Each stage has pid and IPC namespaces, so both of the server's checks call the first one dead. The same happens between two containers, or two machines that share a directory.

**Why no fix is possible in the stage.** Two stages may be on different machines, where no namespace can be shared, and a stage needs its own pids in order to keep them in a move.
To fail a `kill` of a pid that is not the stage's would also fail every start after a crash, since a stale lock looks the same. And others look in `/proc`.
A right answer takes pids that are unique in the cluster, which [they cannot be](bug-two-stages-had-one-pid.md).

**Test.** Expected to fail: `callers::a_line_finds_that_the_pid_of_another_lives`.

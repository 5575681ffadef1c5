# Starved daemons held up every start and move on their machine

Status: fixed.

**Who found it.** Work on moves, while a test of overload ran many nodes on three other cores. Stages did not start, and moves stood still together, for over a minute.

**Cause.** The kernel's stacks showed wardens and daemons waiting for the one lock on all mount namespaces. Each daemon read `/proc/self/mountinfo` at every sample of its load, to find its cgroup.
A reader holds that lock, also while it waits for a core, and each warden needs it alone several times.

[An audit](audit-of-the-promises.md) once saw moves on several nodes stand still together for 8.4 s, at a load of 226. That fits, but its stacks were not kept.

**Fix.** A process reads the table once.

**Test.** `moves::a_daemon_does_not_keep_reading_the_table_of_mounts`.

**Cost.** A daemon does not notice a hierarchy of cgroups that is mounted after its start.

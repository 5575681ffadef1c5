# What users and nodes may do to each other

Date: 2027-01-05. Commits: `be78122`, `f013aa1`, `e05da18`, `b2c50be`; entry in `1dea41e`. Numbers: the tests in `crates/cli/tests/clients/security`, and `scripts/test-cgroup2`.

A review from outside, as a hostile user, found the faults that head each section. Each has a test in `crates/cli/tests/clients/security`, and the figures
are from running those before the cure.

## Input without end

A socket kept full of the control protocol's version word was read for as long as it lasted, because the word completed no request. Taking the word only
once cures that case. For the class, a control client now gets one read for each step, a tunnel sixteen for each turn, and the arbiter's events a count.

To say whose a flood is, the node times its work for each user. [hostile-users.md](hostile-users.md) rejected a clock for *prices*, since it would charge users for a busy
machine. For a line in the log that does no harm. Under seven kinds of flood the slowest record of another user's pipeline took 169 ms, in one run.

## A state that nobody waits for

Eight clients that had once been frozen took a node to 455 MB, since a flag that excused their next frame from the books was cleared on only some
paths. Counting a late state like any frame would leave an honest, slow saver waiting for room that its quota can never give. So a state is kept only
within the phase that asked for it, and is otherwise thrown away as it comes.

## Cgroups

`RLIMIT_DATA` does not count shared mappings, and a process group does not hold a child that calls `setsid`. Operations on cgroups take a lock of the whole
kernel, so the daemon's thread only chooses names: the new process makes and joins its cgroup, and one thread removes them. `driftline run true` took a
median of 26.5 ms before and 26.6 ms after, in 21 runs each with the unified hierarchy alone. A stage's warden stays outside, or the images of a dump
would count against the program.

The tests ran on a machine whose memory and pids controllers are of version 1. Limits in the unified hierarchy were tested later, by `scripts/test-cgroup2`.

## Reserves

With quotas alone, eight users' clients filled a node, and three users held 69 MB of a 64 MiB budget. Dividing a limit by the number of users present
would shrink what somebody already holds, and nothing here can be taken back. Fixed bands need no such thing, and one rule serves every limit:
five eighths for whoever asks, a quarter for floors, an eighth for administrators. The first version applied it to accounts on nodes with no quota at
all, and two scenarios of full nodes rightly failed.

## A stolen key

| option for administration from afar | |
| --- | --- |
| A list of nodes whose word is taken | Those nodes' keys would still be administrators'. |
| The command dials the far node itself, with its own certificate | A second way in, beside tunnels. |
| The command signs the far node's name and the time, and sends that through the tunnel | Chosen. It costs no round trip, and only the two machines see the proof. |

A node could still start a program as an administrator, which would then connect as one. So being an administrator no longer admits a user who comes from
a peer. None of this holds against `--allow-root`.

A stolen node can lie about where a process has been, so each *receiver* adds its sender to the process's history.

A revoked node's heartbeats were ignored only if it had a link to close. Putting a hash of the name in each serial number would have found the others
with no change to the protocol, but after a routine rotation every node would have ignored every peer that it had no link to. So the arbiter notes each node's
certificate in the roster.

## `drain --dry-run`

Whether a program can be saved, and whether a target takes it, is known only by trying. So a dry run does each move up to the restore, and the target then
calls it off. That pauses each process once, which the help says.

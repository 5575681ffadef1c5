# Upgrades: every value names its version, and the arbiter says which to write

**Problem.** Nodes compared one number and refused any other, so each change of a format stopped the whole cluster, with its jobs and services. That number had reached 39. Within one
version the runbook's loop took one node at a time and closed the ports of services. The encoding is positional, and many values have no link on which to agree on a version: a probe is
passed on by third nodes, a process's state may wait on one node before another reads it, a parked door is read by its own node's next release, and the arbiter's members all read one log.

## The encoding

Compared by reasoning, but for the last two.

| | for | against |
| --- | --- | --- |
| A self-describing encoding | Added fields need no thought. | A tag for each field of each write. An old node silently drops a field that matters. |
| Each link agrees on a version | The usual way. | Much has no link, or is encoded before its reader is known. |
| One byte before every value, as in `eca71a05` | One rule everywhere, and nothing has to change at one instant. | That tree measured 10% more time for the smallest frame. |
| **That byte, but two spare bits for frames and heartbeats** | No byte is added on the hot path, and the simulator's seeds stay as they were. | Those two enums can have 64 variants at most. |

One bit would tell a release's own two versions apart. But a node that is cut off from the arbiter while the protocol rises keeps its links, and would take version 41 for 39.

| encoding and decoding a write of 64 bytes | instructions | bytes |
| --- | --: | --: |
| Without a version | 2,506 | 97 |
| With the two bits | 2,525 | 97 |
| And with fields that lie inside the wanted part copied whole | 2,472 | 97 |

These are callgrind's counts for a loop that was not kept, with link-time optimisation. No whole workload was timed, as the difference is far below their noise.

## Who chooses the version

| | |
| --- | --- |
| A setting on each member, as in `eca71a05` | The operator edits three files twice and restarts the members twice, and forgetting the first edit splits the arbiter. One command cannot do that. |
| It rises once the last old node has gone | That takes away the way back, and a roster that is being refilled looks as if the old nodes had gone. |
| **A field of the ledger, raised on request if every listed node reads it** | Chosen. The ledger is not kept on disk, so a new generation takes the version from the nodes that come back. |

The ledger does not know the members' releases, so the command checks those. A node that comes back from beyond a cut with the older version lowers the cluster's again: it has streams with
the others, and to refuse it would lose them.

**Commands.** In `eca71a05` a command began with its oldest version, which a node of the next release cannot read, and a `run` had to end before the protocol rose. Now a process that has heard
nothing writes its first value in both of its versions, which needs no round trip. Nodes, stages and keepers answer a command in the version that it used. A job's stages follow the cluster
instead, so that a job can outlast any number of upgrades.

## The command

- **The operator gives the line that restarts a daemon.** A daemon that executed its new binary on request would need no ssh. But it would go round the supervisor and its unit file, and
  members take orders from nobody today.
- **It drains first, and sends SIGTERM only when nothing but doors is left.** SIGTERM alone loses what has not moved within a minute. `drain --close-doors` would close the ports of services,
  and wait for every connection. Doors that are no service's do not come back, so they need `--close-doors`.
- **It keeps no file.** Daemons say how long they have been up, so the time at which it began is all that `--resume` needs, from any machine.
- **It raises the protocol unless given `--keep-protocol`.** Old commands go on working after that, and an upgrade left unfinished would block the next.

## The tests

There is no next release, so `cargo xtask next-release` makes one up. `eca71a05` had a list of edits to seven types, which any nearby change broke. This one puts an attribute on the first field
of about 700 structs and variants, which in the new version writes another field ahead of it. It leaves out tuple structs, generic types, and the crates `pki` and `local`.

The audit's plots run all three casts at once on 12 nodes and 3 members, three nodes at a time. These are development builds, on 10 cores of a machine whose load was over 100.

| run | each roll | writes | connections | whole jobs | findings |
| --- | --: | --: | --: | --: | --- |
| `upgrade`, seed 1 | 53 s | 26,007 | 775 | 54 | None. |
| `upgrade-and-back`, seed 2: up, back, up for good, and once more | 62 and 69 s | 40,656 | 2,455 | 80 | Two of the four rolls stopped at a drain. |
| The same, with that fixed | 49 to 62 s | 132,336 | 3,366 | 189 | Seven stalls and two jobs that did not end, all the plot's own fault. |
| The same, with the plot mended | 48 to 60 s | 100,864 | 2,791 | 162 | In the clearing up, `jobs remove` called a job unknown that had just been listed, with its output read whole. |

No byte was lost and no connection failed in any of them. The last finding matches what `39219820` fixes, which the audited binaries lacked; the plot was not run again with it.

The stopped rolls were [a deadlock of `run --detach` and a drain](bug-a-starting-job-held-up-a-drain.md). The command called both drains off, and nothing was lost. The first guess was a service's
controller, since the error named only the first node of the batch that was not ready, which just then had a passing mirror. It now names them all.

The plot's own faults: its search of the logs held the interpreter's lock twice for 7.3 s, and so stopped the outside clients. And a job that is read only after its end fills its quota
in four minutes, and rightly waits.

**Not covered.** No real second release exists, and no cluster of over 12 nodes was rolled. No plot strikes a node during an upgrade. All members were killed by hand, once between two releases and once after, and the protocol stayed as it was.
The made-up release has no new variant and no dropped
field, which have unit tests only. The lock sees types, and not a change of meaning or of framing that is written by hand. The transport's packets name no version, so a change to them must
take it from the channel's handshake. The command asks every node twice a second while it waits for a restart, which was not measured on a large cluster.

## Brought back, with the register

All above is of `c7e91eb2`, which was set aside. This is what changed when it came back for release 0.2.0.

| then | now | why |
| --- | --- | --- |
| A new generation took the version from the nodes that came back. | The register keeps it. The nodes' word counts only while that is closed. | After a stop of everything between two releases, the first new node raised the protocol, and the way back was gone. |
| A node that came back from beyond a cut lowered the version. | It does not rise while a node is missing. | The register knows who is missing, so nothing has to be undone. |
| The operator passed `--resume TIME`. | The register has the time, the release and the batch, and the same command goes on. | It also tells a node that the upgrade was draining from one that an operator is, and lets a second command stop the first. |
| The command cordoned nodes again after their restart. | It does nothing. | Cordons last by themselves. |
| The two bits of a frame were the version's lowest. | They count from the first version. | That was 40, whose bits are zero. With any other number, the fuzzers' corpora would have stopped decoding. |
| CI built a made-up release. | CI stamps a copy of the binary with the next number. | The second build took as long as the first. A stamp exercises the choice, the marks and the refusals, but no format differs, so the made-up release stays for use by hand. |

Two places had come to depend on the encoding meanwhile, and the mechanical change would have broken both in silence. A service's channel replaced a waiting message of the same variant by comparing first bytes, which are now
the version. And the register's records of services went through the same function as messages, so they would have gained a version that expires.

The first form of the command gave up as soon as one restart line of a batch had failed, and called the drains off while the other lines still ran. It now waits for them all.

**From c7121f03** there is no roll. Its values name no version and its handshakes demand their own, so every daemon must stop once.

### What was run

All on three cores of a machine whose load was 170 to 450, with development builds.

| run | outcome |
| --- | --- |
| `scripts/test-upgrade`, with a stamped copy | Passed, in 35 s. |
| The same with `THOROUGH=1`, to the made-up release, in which 882 structs and variants differ | Passed, in 162 s. Twelve nodes and three members went up, back and up again, and in the last roll a cordoned node and a member were killed. A `run`, a job and two movable Python programs passed 7,323 lines in order, and one connection to a service lasted. |
| Ctrl-C in a cluster of `up`, and then two commands at once | The later took over and finished. |
| The audit's `upgrade-and-back`, with all three casts | No verdict. Its nodes waited for a core nearly all the time, moves took 6 to 9 s, and all three rolls stopped at their limit of 25 s. The first record had 302 findings, of which the twelve shown were slow moves and a stall, and the others were not judged. The cast of jobs alone did not fit either. |

**Not covered.** The audit's plots have yet to pass on this code, and `upgrade-struck` has not been run. A stage keeps the preloaded library of the release that started it, so a release that changes the layout of their shared memory must read both.

## An independent test

On three cores of a machine whose load was 200 to 400, with development builds, and the made-up release unless it says otherwise.

| tried, on five nodes and three members | outcome |
| --- | --- |
| Bad input to each flag, a release that was not installed, and a line that restarts nothing | Each was named, and every node was left open. |
| `--skip`, and then `--finish` | The protocol stayed, and the skipped node was named. The next `upgrade` restarts every node again, unless those are skipped. |
| A draining node killed with its stages in mid-move | The roll went on. The `run` whose own node it was said so, and the other three lines were whole. |
| Every daemon killed under `--keep-protocol`, and then the way back | The protocol stayed, and the service answered after each. |
| The old release on one node after step 4, and on all after a whole stop | The one was refused. The whole came up with the old protocol. |
| A service and certificates of `c7121f03`, across a whole stop | Kept. The service answered again within 20 s. |
| Two commands 0, 2 and 6 s apart, with a stamped copy | One stopped and the other finished. Once the earlier won, as its check and its write of the record are two steps. |
| The commit's macro outside a checkout | It gives `None`. No whole build was made there. |

| the audit, with one cast at a time | findings, all read |
| --- | --- |
| `upgrade-struck`, sockets | None, in 524 connections. |
| `upgrade-and-back`, sockets | None of 1,213 connections failed. Six waited for 5.1 to 5.7 s, which is over the limit. |
| `upgrade-struck`, actors | One slow move, and nine moves that a drain had rightly refused. The plot had taken the command's line about waiting for the start of a batch. |
| The same, with the plot mended | It starved, and the third drain passed its 25 s. Of 107 findings, 78 were waits, and the rest came of that drain. None was about data. |

So the cast of actors has yet to pass, and that of jobs was not run.

**The codec's cost.** callgrind counted the 17 frames of the fuzzer's corpus that are valid and under 256 bytes, with link-time optimisation. Their bytes are the same.

| instructions for a frame | before | after |
| --- | --: | --: |
| Encoding | 571 | 594 |
| Decoding | 447 | 454 |

**Found by reading.** A command that went on with an upgrade told from a member's uptime whether it was done. That is wrong by as long as a look at the cluster takes, and the first member restarts
within about two such looks. The record now lists the members' runs.

**A test of the daemons that failed once.** A restarted node never bound its control socket. All of those tests' daemons share a process, and each forks a child that closes its descriptors only once it
has a core. Until then it holds every port, even that of a daemon which has stopped. That was found by reading and not reproduced. The tests' daemons now wait for their port, and show any other error.

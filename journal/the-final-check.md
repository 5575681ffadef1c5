# The long checks at `9c7c1241`

These ran side by side on 22 cores of one machine, whose load was often above 100. The binary was a release without LTO.
[The check of the record](the-last-check-of-the-record.md) ran on eight more cores meanwhile. Two changes to the product came later: Python [closes kept ends](bug-python-dropped-or-joined-messages.md), and [a leader takes doors over](bug-a-first-leader-took-no-door-over.md).

| check | result |
| --- | --- |
| Seeded programs, moved and unmoved | 21,476 moves of 168 programs, on new seeds from 93000. None differed. |
| `cargo xtask planted`, at `1ee2f170` | All 174 bugs were caught. An earlier run at `29557fd0` was stopped, as its builds ran out of time on starved cores. |
| `scripts/real-sockets` | Each case gave right answers through 20 moves. |
| `scripts/real-programs` | 13 of 14 moved and gave bash's output. `sort` differed in status or output, which were not kept. It ended early, about when SIGTERM was sent to stop the checks, so that is the likely cause. Three more runs of it, with 220 moves, gave bash's output. |
| 100,000 fresh stories | Stopped after about four minutes, with no failure so far and no count. |

The fuzzers, `scripts/test-in-vm`, `scripts/real-builds`, `scripts/move-faults` and `scripts/job-soak` were not run on this code.

## Fresh seeds

Of 183,600 seeds of all six kinds, at offsets from 930,000,000, 62 failed. They ran at `5395d57f`, which has the same core. None names a lost byte.

| what showed | seeds | what is known |
| --- | --: | --- |
| A late error | 24 | Not traced. |
| A refusal with no cause | 14 | Not traced. |
| An error with no cause | 11 | Not traced. In 5930000900 and 5931000532 it is `Lost`, and the simulator finds no fault. |
| A call that waits | 9 | Not traced. |
| Bytes that were read are recovered too | 2 | In 3931001226 and 5931002991 `recover` marks them as maybe delivered. Why they were set aside is not traced. |
| A passed end reached the wrong stream | 1 | 3932003795 looks like a false alarm: two ends that were shut down both ways were passed, and two such ends arrived. Nobody else has read it. |
| A copy that is never freed | 1 | Not traced. |

## Campaigns

One run of each, on four cores in all. None broke a promise about bytes. The campaigns that are not named were not run.

| campaign | overloaded | result |
| --- | --: | --- |
| `arbiter-down`, `brief-faults`, `zone-loss`, `cuts/with-a-way-round`, the four of `slow/`, `overload/handoff-crashes`, `starved-nodes` | 0 to 98% | Passed. |
| `errors/overlapping`, seeds 1101 to 1103 | 13 to 30% | 6, 1 and 5 late errors. |
| `calm/witness-loss` | 5% | 16 late errors. Reads still waited 12.5 s after the loss. This campaign [once passed](campaigns-with-the-mesh.md). |
| `cuts/with-no-way-round` | 23% | 247 late errors. |
| `overload/full-machine` | 99% | 22 violations of promise 14. |

## The outside scripts

Independent testers have written 183 scripts that show bugs of `9078b33a` and earlier. They are not in this repository. 175 held.

| the others | result |
| --- | --- |
| `slow-link-refuses-a-move-as-silent` | Failed: the 16th move was refused, as its target was suspected. A second run made 134 moves with no refusal. The cause is not traced. |
| `python-collector-closing-a-makefile-hangs` | In two runs its 60,000 connections took more than the script's 110 s. It never stood still for 10 s. |
| `a-move-resets-a-unix-server-after-both-sides-have-shut-down` | Its move is now [refused](bug-a-move-revived-a-broken-connection.md), with the reason. |
| `door-holds-messages-outside-the-quota`, `tunnel-outlasts-its-certificate` | They send requests by numbers that have changed. Copies with today's numbers hold; in the first no connection was made. |
| `restarted-node-is-taken-for-dead`, `a-second-crash-after-five-seconds-loses-a-backlog`, `node-key-takes-any-user-and-group` | They [can no longer set their case up](second-reading-after-9078b33a.md#three-outside-scripts-that-can-no-longer-set-their-case-up). |

An earlier run at `29557fd0`, on three starved cores, had 171 that held and eleven that could not set their case up.
`debian-12-splice-from-stdin-deadlocks-a-worker` got no answer in its emulator there.

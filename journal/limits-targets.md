# The targets of the work on limits, beside the results

The work began at 5f87f94b, which is 0.2.0. A *script* is an independent test's reproduction on real nodes.

## No loss, wrong answer or hole

| target | result |
| --- | --- |
| The 48 scripts of the gravest bugs hold | 46 hold at 5ab0fbf3; their controls were run as each was fixed. One needs a processor with AMX. [A stalled sharer's loan](bug-a-stall-destroyed-a-loan.md) goes to `recover` and not back to the stream, so its script still fails. |
| The mask has an oracle in CI, and the ring's walks have timers and redirections | Done. The mask's finds 7 and 19 faults in 167 lines each at 0.2.0, and none now. |
| No loss, wrong answer or hole is open | **Missed.** See [the known issues](../docs/known-issues.md). Built and only partly successful: pid locks, a FIFO's early writer, a moved library program's stdout, the order of a loan after a cut. So is [a name under a long `give-up`](bug-a-name-lapses-before-its-streams.md). Not built: a job's output while the register is closed, a lock in a private `$TMPDIR`. |
| Each fix has a test, an independent test and a journal file | Mostly. [Four faults of the operator's tools](bug-four-faults-of-the-operators-tools.md) have no test here, and the one about 1 GiB was not run again. The fix for AMX is untested. Jobs' keepers, clients' accounts and Go's lookups have had little or no independent test. |
| Ordinary use is not refused | `real-sockets` passes 11 of 11, and `real-builds` is equal for bzip2 and xz. `real-programs` was not run. The changelog lists the new refusals. |
| The holes and the operators' steps are named | Done, in SECURITY.md and the changelog. |
| The main job still runs | The rehearsal of the guide moves a real pipeline under `--churn`, with bash's sum. |

## Nothing starves at the limits

| target | result |
| --- | --- |
| The oracle runs in CI, and finds four rations' bugs | Done: 200 seeds. It did not find a holder's endless loop, which an independent test did. See [faults that last](faults-that-last.md). |
| Of 100,000 fresh seeds, a tenth large, none hangs or answers wrongly, and at most 5 have a late or needless error | **Missed.** Of 70,600 at 9e9263c2, of which 700 were large, 14 waited too long, 13 had a late or needless error, and 62 more met a known failure. None answered wrongly, but two of earlier sweeps did. See [the sweep](bug-some-fresh-seeds-fail.md). |
| The six patches for overload | Five are in. [The sixth](bug-late-passed-for-silent.md) gave up thousands of living nodes in `overload/collapse`, and was taken out. Patience that follows the measured round trip has its place. |
| Nodes join, and shared pipes flow, behind a round trip of 4 s | Shared pipes do, in the simulator. A real node joins behind 2.5 s; 4 s was not tried. A first move to a new peer is refused there. |
| The ten scripts of the limits hold, and that of the slow link | **Missed.** Nine hold at 5ab0fbf3. That of [the slow clients](bug-slow-clients-stop-a-service-for-all-others.md) fails in most runs, and the slow link's fails. |
| Every ration keeps the four rules | [Partly](rations.md). |
| Ten times a crowd takes at most twenty times as long | Met for the five that were named: 13, 11, 13, 11 and 1.1 times, in one run each. Work still grows with the square of a stream's readers. See [crowds](crowds.md). |
| The campaigns pass | **Missed.** `overload/collapse` gave up 530, 35 and 17 living nodes at 0a7d6462, beside 761 and 0 at 0.2.0, and all had errors 21 s late or more. The others were not run. |
| The peak on 32 machines, through a power cut and a partition, gives no living node up and has no late error | **Nearly.** Two runs at 0a7d6462 gave none up. One had two errors late by 10 and 62 ms. The other had none, and 26 hangs; those that were traced were on machines whose hosts withheld much. See [the runs](the-peak-through-faults-on-32-machines.md). |
| A machine that loses 60% of its CPU gets no more packets from the third second on | **Missed:** 2 to 3% more in the load, and five times as many as the streams close. |
| Its streams flow within 5 s of its having its cores back | Met, in both runs: the hangs that were shown ended after 2.0 and 2.6 s. They still broke promise 14, 165 and 307 times. |

## The number

Each figure is of three runs on 32 EPYC cores that took turns with 5f87f94b, unless it says otherwise. [The cliff](the-cliff.md) has the table of where the time goes, and what stands in the way.

| target | 5f87f94b | result |
| --- | --- | --- |
| The wait at the peak on twice the floor's cores: 10 ms | 15,576 (a core withheld), 8.0, 6.4 | 2.91, 2.47, 2.98 at ed0b5621, on 32 cores. That was 1.9, 2.3 and 2.2 times the floor's, so **only the first run shows it.** |
| Cores over the floor's: 1.4 | 1.62, 1.62, 1.80 | **Missed:** 1.49, 1.79, 1.76. The cores fell from 26.3 to 27.2 to 24.7 to 25.1, and the floor varied from 13.8 to 16.8. |
| The wait on 32 quiet cores: 2.5 ms | As above | **Missed:** 2.98 in the worst of those runs. No Xeon was to be had. |
| The opening in half the time; 12 GiB | 31 to 34 s; 16.9 to 17.3 GiB | **Missed:** 22 to 27 s, and 12.6 to 12.7 GiB. |
| Untouched writes that meet a move, under faults: 20 ms | 5.8, 7.6 and 11.4 s, with 5 to 7 cores withheld | **Missed:** 1.3, 0.7 and 1.7 s at 6e6ecc01. All six runs broke promises, so none counts. Those of 6e6ecc01 gave up 60 to 83 living nodes, [which is cured](bug-a-small-side-gave-itself-up.md): one later run on a busy machine gave up none, waited 5.6 s and had 57 late errors. See [what a fault costs](what-a-fault-costs-bystanders.md). |
| `rebalance.toml`, its worst group: 10 ms | 116, 99, 66 | **Missed, and worse:** 127, 171, 127 at 6e6ecc01. The cause was [not found](packets-by-kind.md). |
| Unmodified programs, by `scripts/bench-meeting`: 5 ms | 11.2, 13.4, 13.5 | **Missed:** 11.5, 9.1, 6.6 at 6e6ecc01. See [the steps](the-last-stop-step-by-step.md). |
| Real pipelines get no slower | | `bench-run` is within 4%, on a shared machine. Python's small writes looked slower, in builds that differed in LTO; that is not settled. |
| Each change to the protocol has an independent test under faults | | The handshake, releases, shared writes, dead peers and names had one. A moved writer's new field had moves but no faults. |

**What the fixes before this work cost the peak** is not resolved: de285743 waited 12.6, 8.6 and 7.5 ms on 26.1 of 30 cores, in turn with 12.9, 6.4 and 9.2 ms on 26.1 at 5f87f94b.

## Ordinary work

| target | result |
| --- | --- |
| The 15 scripts of ordinary hangs hold | 14 do at 5ab0fbf3. [A drain while the register is closed](bug-a-drain-waits-for-a-closed-register.md) does not. |
| No crash or hang of plain use or one fault | **Missed.** Among those left are connections that are taken ahead, partly read writes at the quota, and an attached `serve` whose node has left. |
| `status` is never healthy while a service cannot accept, or a door is down on a living node | **Missed** beside hundreds of stalled clients. And a command without `--port` is known not to start only for 20 s after a client's try. |
| A cluster of 0.2.0 rolls up and loses nothing | `scripts/test-upgrade` from 0.2.0's binary passes at 1e6e63da. An independent test ran 18 rolls, 16 with faults, and found [one regression](bug-an-upgrade-took-a-link-from-under-a-job.md), which is fixed. |

## The checks

| target | result |
| --- | --- |
| Each open bug has a test that is expected to fail | **Missed.** The known issues say "No test yet" where none has been written. |
| The eased limits and checkers are undone | Nine of 13 are, and what they hid is listed; see [undoing the excuses](undoing-the-excuses.md). Five seeds are pinned. Nine earlier pins and seed 7,543 no longer fail, with no cure. |
| Planted bugs for each root cause | 16 were added by hand, of which 13 were seen to fail their test. Three causes have none. The whole set has not run. |
| The tests that were replaced are as strict | Three that an independent reader found weaker are restored. One bound stays raised from 10 to 310 ms, within its promise, and `by_node`'s count of looks from 2,000 to 5,000. |
| The latest independent tests find nothing | Three tests of 0.2.0 found 37 new bugs. Four tests of the fixes found 22 more, of which 15 were regressions; the open ones are among the known issues. Two tests of the work on speed and its fixes found three regressions and five older bugs. Three tests of 20ddcc4e found 19 more, and tests of the later fixes 9. The open ones are among the known issues. |
| The last check of all promises, and the final figures | Not begun. |

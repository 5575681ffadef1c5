# Faults on overloaded cores

Half the peak with faults had errors without a cause under the rewritten mesh ([the targets](growth-targets.md)). This is an independent test of the mesh with [resting peers](the-cost-of-the-mesh.md), on real nodes, at 795d4dda.
The build was a release one without LTO, on six cores that other work shared. The host took up to a quarter of the time. Nodes were overloaded for over 97% of the first four runs, so their waits mean nothing. Each row is one run.

| workload | living nodes given up | violations |
| --- | --: | --- |
| `half-with-faults`, cut to 200 nodes and an eighth of the load | 0 | 37 late errors; the ten that were listed by at most 0.24 s, and the latest by 5.3 s |
| The same, with 150 nodes and a tenth | 0 | 15 late errors, the latest by 1.2 s |
| `cuts-with-no-way-round` | not counted | 3 errors without a cause, all of one stream |
| `brief-faults` | not counted | none |
| `zone-loss` | not counted | 1 late error, by 0.4 s |
| `cuts-with-a-way-round` | 0 | none, and no write failed |

So the slices do not show the errors of the whole workload, which has not been run again.

## The three errors

A shared pipe had its holder on n5 and its standby on n8, and a one-way cut took n7, n8 and n11. A writer on n6, which no fault touched, had sent a write.

| s after the cut | |
| --: | --- |
| 3.86 | The holder asks n7 to be its standby. That is behind the cut too. |
| 4.29 | It asks n6, and tells its ends that the stream waits for a verdict. |
| 4.31 | The sent write fails as unknown, which loses its writer. |
| 4.40 | The stream goes on, and a reader gets that very write. |

The readers then get `LostWriter`. The failover begins so near the end of `give-up` that one wrong recruit uses up the margin, and limit C has a sent write give up where it could wait.
This needs a shared stream and a cut of several nodes, which `half-with-faults` has, but it is not shown to be the cause there. The likely cure is for every sent write to be patient, as those of jobs are. That was not built.

## Two tests on starved cores

Beside builds and other clusters, at a load of 250, two tests of benches failed in one run at 843bfade. Neither broke a promise.

- `service_is_back_within_five_seconds_of_healing` took 16 s to recover. Its nodes were overloaded from the start to the end.
- In `real_processes_carry_a_workload_and_move`, three moves of 20 had begun, and were not frozen for 2.4 s, until their processes exited. All nodes were overloaded, and each of the three involved the one that was so for longest. Why they waited is not traced.

## A mistake in testing

Runs of 1,000 and 1,200 nodes on six cores stalled everything else on the machine for ten minutes each. Starved threads held sysfs's lock, for which every mount of FUSE, CRIU and even Cargo then waited. Scale the nodes down with the cores, and not only the load.

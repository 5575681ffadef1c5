# The targets of the growth after c7121f03, beside the results

Unless a row says otherwise, a result is from a debug build on one machine whose cores were overloaded.

## No known loss and no known wrong answer

| target | result |
| --- | --- |
| The twelve new reproductions hold | Each held when its fix landed, and eleven were run again together and held. |
| The older reproductions still hold | Only those of the changed areas were run. Two fail by a changed rule: a read-only directory in `$TMPDIR` is kept in `/var/tmp`, and a cordon outlasts a restart. A few could not be set up. |
| Each kind has an oracle that fails at c7121f03 | Files, pids, services, lent connections and Python do. The third copy's fails with that copy turned off. Those of `--tmp` and of the register itself cannot run there. |
| At most two entries of lost data, wrong answers and holes | **Missed by two.** There were 39, and four are left: owners on a node that is not root, the raw clock, an order among sharers that the last seeds found, and a pid lock that a static program checks by `/proc`, or any program by a listing. Nine cures for that were rejected on paper. Speed work went on with it open. The cures of the last two entries have tests, and no independent one. |
| Ordinary use is not refused | [At the end,](the-long-checks-of-0.2.0.md) `real-programs` 18 of 18 gave bash's output, and one moved too seldom; `real-sockets` 11 of 11; `real-builds` equal for bzip2 and xz, the others not run. New refusals: a stage of root's with a seccomp sandbox stays, and an undeclared file on another machine can fail a line. |
| An independent test of each kind finds nothing new | **Missed.** They found four silent wrong answers about files, a second PostgreSQL on one directory, a hang in `accept`, a FIFO that spoilt the next run and two losses around the register. Those are fixed, but for the remainders in the list. Nobody has tested those fixes in turn. |
| Stored services open whole | Both formats are imported, with a test. One whose creator had no `TMPDIR` now has that unset. |

Costs that were seen: nginx behind a door served 6,223 requests a second against 6,777, and 667 against 965 with a connection for each request. Both are noisy, and need a quiet machine.

## Overload never passes for a death

| target | result |
| --- | --- |
| The collapse, on one machine | In the simulator, 255,968 false losses among 480 nodes became none. [With 160 real nodes](the-collapse-on-one-machine.md), c7121f03 loses thousands. The last run lost no living node, but had 266 late errors and 28 without a cause. **The campaign fails.** |
| No false loss in the design's first two cases | Met: 0 and 0, against 6,620 and 2,200. |
| The third case no worse | Met: 6 against 110. Slow heartbeat threads [no longer lose anybody](bug-an-empty-table-passes-for-silence.md) in the simulator, but for 21 on one shared core. Nodes that all stall for over 4.4 s still lose each other, which c7121f03 outlasted. |
| A death, pause or cut ends streams within 5 s | The tests of it pass on quiet cores. **On busy cores it is often missed,** and in three campaigns of five more often than before the mesh's last changes: 74 late errors against 8 for a partition through the middle, and 1,155 against 267 for mass faults. One run each, at 7ff1b3bb. |
| Under a `give-up` of 30 s, real work outlasts 12 s | Met by `patience::` for a pipeline, a job, a build and a door. `partitions.toml` failed 1 write of 1,190,401 in one run, which was not traced, and none of 1,135,778 in another, in which 1,537 reports were late. |
| `half-with-faults.toml`: 20 ms and no violation | [One run at e68bc4da](where-the-time-goes.md#the-other-workloads) had no violation, and its latest error came after 4.84 s. The wait is **missed,** at 1,540 ms. The table below is of an earlier mesh. |
| Twice the capacity; one scheduler; reserved CPU; the watchdog's abort | **Missed.** In [surges of 20 s](twice-the-capacity.md) no node was lost and the pace was 0.86 and 0.89, but streams stood still for 6 and 26 s. A scheduler measured worse, and was not kept. The units have a weight and heartbeats a priority, whose gain is not measured. The abort is not explained. |
| At most 5 late or needless errors in 100,000 seeds | **Missed:** [15 of 30,000](the-long-checks-of-0.2.0.md) by default, 24 of 15,000 under a long `give-up`, and 1 of 30,000 stories. No byte was lost, repeated or misrouted. One seed read out of order across sharers. |
| The peak on 32 machines through two faults | **Not run,** since it waits for the campaign on one machine. A machine that lost 60% of its CPU for 10 s [was deaf for 337 s](a-slow-machine-is-held-down.md), and 73,414 living nodes were given up. Two such machines now cost 0 in one run and 147 in another. That cure acts only above 64 nodes, as it broke three small scenarios. [Of three runs with no fault](where-the-time-goes-on-real-machines.md), none gave a node up, but **two broke promises** as their streams closed. |
| 10,000 nodes lose a tenth | Met, in one seed: no false loss, deaths found within 4.43 s, and at most 44 probes beyond a node's allowance. Each of three hubs sends 13,500 packets a second. |
| `crates/mesh` under 4,200 lines; its page under 1,400 words | **Both missed:** 6,060 lines, from 6,383, and 1,508 words. |

Half the peak, with a thirty-second of its nodes killed and another cut off, ran three times in turn with c7121f03 on a quiet machine of 32 cores. The builds were release ones without LTO.
The new code was the rewritten mesh just before its last fix. Nodes were overloaded for 37 to 48% of each run, and all six broke promises. No history was kept, so nothing is traced.

| | c7121f03 | the two verdicts |
| --- | --- | --- |
| Errors without a cause | 2, 0, 0 | **13, 71, 31** |
| Late errors | 25, 37, 59 | 107, 37, 59 |
| The latest error, s | 5.9, 6.4, 6.7 | 6.4, **71.4, 66.3** |
| Failed writes, of about 3 million | 8,126, 7,974, 8,025 | 7,866, 7,304, 7,819 |
| p99 of untouched writes that meet a move, s | 13.0, 9.3, 9.3 | 10.8, 8.2, 10.0 |

So the gain in the simulator does not carry over to nodes that are short of CPU. The simulated collapse is one of queues. A guess is that the deleted excuses for starvation are missed until the heartbeats have a reserved share.

## The number at the peak

| target | result |
| --- | --- |
| The whole peak in 5 ms, in the worst of three runs | **Missed: [5.27, 5.39 and 5.54 ms](../docs/performance.md#the-peak)** at e68bc4da, with a profile, on the one quiet host of seven. A busy host gave 8.5 s. c7121f03, in turn and without a profile, had 23 s. No violation, and every move completed. a05337bc had 6.2 to 6.8 on another host, so the difference is not shown to be a gain. |
| A table of where the time goes | [On one machine,](where-the-time-goes.md) the slowest writes wait for a core. [On 32,](where-the-time-goes-on-real-machines.md) the machines mostly wait for the network. |
| 1.2 times the floor's cores; 10 GiB; open in 20 s | **All missed:** 26.1 cores, where the floor took 14 to 15.5 in turn; 16.9 GiB; 29 to 32 s. |
| The prototype's eight changes | [Seven are kept](cheaper-turns.md), with AWS-LC as the one library. One cost throughput. |
| A build with a profile | `scripts/build-release`. It has been timed with thin LTO, and not with its default of full LTO. |
| Half the first version's wait for `tessel-half.toml` and `pipelines.toml` | **Missed** by the pipelines, at 1.49 ms against 1.84, in one run each without a profile. The half waited 1.71 ms, and the first version did not end in the time that it was given. |
| A freeze in 2.2 round trips, a move in 3.5, a shared write in 2.5 | **Two missed:** [2.4, 3.5 and 2.9](the-cost-of-the-core.md), for a fifth of `tessel-tenth.toml` in one run at f63de307. |
| A node's cost within 1.3 times from 200 to 2,000 nodes | CPU 0.87. Memory **missed,** at 1.6. |
| No group over 3 times a real network's p99 | **Missed.** In [the one clean run](where-the-time-goes-on-real-machines.md), five groups had 0.8 to 2.1, `queues` 4.1, and `build` fell behind. |
| Crowds | A write to a reader with 650 writers takes a third of the instructions, and a move of a server with 2,000 sockets a fifth fewer. No gain in a wait was shown. |
| Idle wake-ups and memory | The heartbeat thread wakes 6.6 times a second, against 17.8. A resting peer takes about 105 bytes of the mesh. |
| `rebalance.toml` in 10 ms; `storm.toml` in 2 ms; a server with 2,000 sockets in 20 ms | **Missed:** 98 ms in the worst group, and 2.17 ms, in one run each. The server was not timed. |

## Real pipelines at bash's speed

| target | result |
| --- | --- |
| Text tools within 1.2 times bash, and everyday pipelines within 1.1 | [The medians of three runs,](writes-by-the-ring.md) on a partly busy host: text tools 1.18, which just **meets** it, though one run had 1.34 (c7121f03: 11 to 12). **Missed** with 200 µs added, at 1.60, and by everyday pipelines, at 1.77. Writes by the ring took those from 2.02, and made text tools slower, from 1.06 and 1.35; the cure for that is not timed. Nothing was timed with moves. |
| The ring's oracle, on 10,000 walks | 1,250 walks, 1,000 kills and 158 walks with moves equal bash. It catches five planted bugs of five, one only after it was strengthened. |
| An independent test of the ring | [No byte was lost or reordered.](stdios-ring.md#an-independent-test) It found a hang under a tight quota, whose fix nobody else has tested. The ring has run only on Linux 6.18 with glibc 2.36. |
| A window that grows | [Built.](growing-windows.md) Its own gain is within the noise. |
| A strict write of 4 KiB in 50 µs | **Missed:** [116 µs](writes-by-the-ring.md) by the ring in its first form, against 190. |
| Writes of 1 MiB at 3 times Redis | **Missed:** 1.2 times from Rust, and 0.44 under `run`. Doors and Python are no faster, and nginx's kept connections may be 11 to 20% slower. |
| `exec`, and reruns | [Built](launchers-and-reruns.md), and tested with CMake and ninja. |
| `run true` in 10 ms; 500 recipes a second; builds within 1.15 | **[All missed:](the-cost-of-a-start.md#on-a-quiet-machine)** 28 ms; 468; 1.92 for busybox and 1.37 for xz-utils. |
| Strict writes by the ring | [Released,](writes-by-the-ring.md) after an independent test and a second reading. |
| `bench-meeting` in 5 ms; freezes of 5 and 15 ms | **Missed:** 12, 35 and 35 ms, against 13, 10 and 22 at 016e3fdf, on a partly busy host. A small program's freeze is **missed,** at 8.2 ms, and that of 1 GiB met, at 11.4. |
| 50 ms for every real program | **Missed** by 7 of 18, on five busy cores in a development build: the medians were 12 to 294 ms. 690 of 692 moves went by a twin. |
| Memory copied at the link's speed | [On loopback without offload,](moving-by-twin.md) 30 became 696 MiB/s at an MTU of 9,000, and 43 became 65 at 1,500. Not timed on a real link. |

## Operation

| target | result |
| --- | --- |
| 12 nodes and 3 members roll up and back, with every promise held | [They rolled](upgrades.md) under a line, a job, a service and a library's stream, with a node and a member killed, and lost no byte. **Every promise is not shown:** the audit passed one cast of one plot, and the others had late calls on starved cores. From c7121f03 it takes one whole stop. |
| The package, the wheel, `cargo install --git` and `pip` | Each ran a moving pipeline, from quick builds. The package has not been built with a profile. |
| Under real Slurm, a line keeps to its nodes and memory, and `scancel` leaves nothing | [Met](allocations.md) with Debian's Slurm 22.05, without its cgroup plugins, before the independent test's three fixes. |
| Drains that end | Built. A job that runs make moves only within its machine. |
| Bad input to each new flag | Met. |
| A dashboard for Grafana | Its queries pass `promtool` and name real metrics. It has not been opened in Grafana. |
| On 2,000 daemons: `move` and `kill` in 50 ms; `status` and `ps` in 1 s | [Met](commands-at-scale.md#on-2000-daemons) by `kill`, `status` and `ps`. **Missed** by `move`, at 181 to 198 ms, of which the search is 30. |
| `balance` makes 500 moves a second; the costs at 10,000 nodes | **Not shown.** A batch made 1,672 to 1,946 a second, and `balance` itself only spread eight programs. A census of 2,000 takes 35 s in the simulator. Nothing was simulated at 10,000. |
| `service update` under `wrk` loses no request | [Met:](updating-services.md) none of 200,662, and none in an independent test with five servers. |
| A worker that has stopped accepting is replaced | **Not built.** It cannot be told from a busy one. |

## Copies and sockets

| target | result |
| --- | --- |
| `--copies`, with its speeds | **Not built.** [The designs](copies-of-a-stage.md) are recorded. |
| New kinds of socket, each held against the kernel | [Built](datagrams-and-loops.md) for Unix datagram clients, TCP pairs within a stage, and UDP sockets that only send. Those last need `--one-way-udp`, since nothing shows whether an answer is coming. Ten seeds of each equal the kernel. |
| Side listeners, inotify and System V memory | **Not built.** They are refused, with the reason. |
| A JVM, a Node and a Go program with a side port; 28 of 35 cases | **Not met,** for want of side listeners. The 35 were not run again. |
| Later stages publish no part after a loss | [Met](kill-on-loss.md) by `--kill-on-loss`. |

## The house

| target | result |
| --- | --- |
| Services, jobs, the stage's six parts and the faults are moved | Done. |
| No more than 134,000 lines | **Missed:** 149,500. |
| The README under 1,500 words, with the full list elsewhere | Met. |
| `scripts/test` passes five times of five, in 15 minutes | **Missed.** A run takes about 17.5 minutes here, and more on a slower host. Of three runs just before the release, one passed. [The failures](tests-in-lanes.md) were a race in the bench and sockets that a forked child kept open, both mended, and one of the audit whose reason was lost. |
| The manual | `run.md` and `design.md` are rewritten, and split into ten pages, which together are only 7 to 8% shorter. A check finds no dead link. |
| Each open bug has a test that is expected to fail | **Missed:** 55 of the 145 known issues have none. |
| The last audit | **Not clean.** [Of 154 promises,](the-check-of-0.2.0.md) 69 held, 36 are broken by known issues, 9 broke in a run, and 40 were not checked. No byte was repeated, changed or misrouted. Two jobs' saved output could not be read while the register was closed. Only 19 of the audit's 99 plots ran. One change to the product followed it, in how commands close their connections. |
| The long checks | [Seeds, stories, and the real programs, builds and sockets ran.](the-long-checks-of-0.2.0.md) The planted bugs, the fuzzers and the campaigns **did not.** Of the README's two commands, `scripts/test` passed on a fresh machine at 016e3fdf, and the demo ran from a binary that was already built. |

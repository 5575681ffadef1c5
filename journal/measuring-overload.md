# Telling when a node is overloaded, and reporting on a run that was

Date: 2027-01-04. Commits: `0717290`; entry in `1ddd12d`. Numbers: `driftline bench workloads/tessel-peak.toml --arbiter etcd --seed N --drain-limit 30s --json`.

**Problem.** Only an overloaded node may delay a write or refuse it, so the history must say when each was. And the full peak had never given a report:
nine minutes after its end there was none, so nobody knew whether its bytes had been harmed.

## Who says that a node is overloaded

| option | |
| --- | --- |
| The core, from how late its ticks come | Rejected without trying: the system under test would write its own excuses. |
| The harness, from how long writes wait | Rejected without trying: every hang would look like an overload, and so excuse itself. |
| **The kernel's scheduler,** from `/proc/PID/schedstat`, twice a second | Chosen. It costs one `pread` a node, and works on real machines through their agents. |

A node is overloaded if it waited for a core for a quarter of a period, or was waiting or running for nine tenths. Both thresholds are judgement, and were not tuned.
They part the clear cases: the peak is overloaded for 99.98% of its nodes' time, and `cuts-with-a-way-round.toml` on two cores of its own for none.

**What it cannot tell.** A node that spins for ever counts as overloaded. That excuses its delays, but no loss, and not a drain that makes no progress.
A busy machine also excuses more than a quiet one: `handoff-crashes.toml` on four cores is overloaded 95% of the time. So the report gives that share, and the campaigns that time errors get more cores.

## Why the peak gave no report

```sh
driftline bench workloads/tessel-peak.toml --arbiter etcd --seed N --drain-limit 30s --json
```

On 32 cores, without link-time optimisation, with the first design's core.

| seed | harness | from the end of the run to the report | violations of promises 13, 14, 15 and 20 | of any other |
| --- | --- | --: | --- | --: |
| 601 | Raised priority; nodes are all signalled before any is waited for | 114 s | 6,668; 41,074; 64,281; 135,374 | 0 |
| 602 | The same, and the history is checked in shards | 12 s | 16; 32,145; 7,732; 177,938 | 0 |

So that core, at the peak, lost streams with an error and left callers waiting, and it repeated, reordered or corrupted no byte of 11 million writes.

**A mistake in those counts.** The harness could open 20,000 descriptors, and a client that got none was recorded as refused by its door. That was found later, in
a run of `tessel-tenth.toml` in which all 196,256 violations of promise 20 were of that kind. Most of the peak's probably were too. Such arrivals now queue.

The first row's two changes were made together, by reading, so which of them ended the nine minutes is not known. Of its 114 s, a profile showed one core building the checker's model and 31 idle.
The model's tables cannot be shared between threads, but the processes can be divided: families that use no name share no stream. The price is a label, since
bytes that strayed into another shard's stream are reported as bytes that nobody wrote.

## What taking the pacing out found

The peak's 510,000 processes are now launched at once. With the first mesh, that killed daemons within 30 s: on a sixtieth of a core one turn took over 10 s, and the watchdog took
it for a hang. It now leaves out the time spent waiting for a core. The opening then collapsed instead, with heartbeat threads taking 88% of the CPU and sending 2.1 million datagrams a second.

# Fault campaigns

The simulator runs the core. These runs put the whole system under the same faults: daemons, TLS links, the kernel's
TCP, etcd, real signals and real packet drops. Each is one `driftline bench` on an 8-core virtual machine of its own
(AMD EPYC, Linux 7.3), since on a shared machine starved nodes had looked like dead ones. The machines differed in
speed by up to half. The workloads are in `workloads/faults`, with short forms in `end_to_end/campaigns.rs`.

## Results

On 2183910, in a release build without LTO. Two later commits changed the core: fdd3654 and 637b705.

| workload | seeds | faults | writes | violations | what it showed |
| --- | --- | --- | --- | --- | --- |
| `handoff-crashes` | 1-10 | 240 | 15.2 M | 0 | 27,705 errors, the latest after 4.44 s |
| `partitions` | 1-10 | 100 | 14.1 M | 0 | 49,742 errors, the latest after 4.49 s |
| `kills-in-moves`, delay 5 ms | 1-6 | 1,164 | 2.5 M | 0 | the latest error after 4.47 s; the kills are below |
| `brief-faults` | 1-3 | 192 | 1.4 M | 0 | no write or connection failed; the longest wait was 2.82 s (1.85 s on fe537f5); 17 of 96,000 moves were refused |
| `arbiter-down` | 4, 5 | 2 | 0.5 M | 0 | nothing failed, 34,000 moves completed, and the longest wait was 23 ms |
| `zone-loss` | 8-10 | 30 zones | 1.6 M | 0 | full service 1.28 s after the restarts began, at worst |
| `healing` | 6, 7 | 26 | 1.0 M | 0 | full service 0.67 s after the healing, at worst of 16 |
| `overlapping`, delay 1 ms | 1-10 | 780 | 3.5 M | **1** | 56,747 errors; p99.9 at most 4.49 s, the latest that was excused **8.51 s** |

The two standard workloads ran again on 06082ce, which has the final core, on seeds 1 to 10 and with no violation. `handoff-crashes` had 240 faults, 15.2 M writes
and its latest error after 4.44 s; `partitions` had 100, 14.1 M and 4.45 s.

| kills in `kills-in-moves` | of the source | of the target | in all |
| --- | --- | --- | --- |
| with the move in flight | 594 | 565 | 1,159 |
| between Seal and Settled | 304 | 298 | 602 |
| and with bytes in the cargo | 288 | 289 | 577 |

588 of that workload's 47,067 moves ended with the process dead, each by a kill that the checker accepts as its cause.

On fe537f5, `overlapping` seed 6 had a read fail after 11.2 s, and `partitions` seed 7 an error after 6.93 s. Their latest are now 8.51 s, which is excused,
and 4.43 s. A seed fixes the faults and not the timing, so the evidence for the cures is in [late-errors.md](late-errors.md).

### Not fixed

**A read failed 8.1 s after a cut parted it from its writer** (`overlapping`, seed 7). No byte was harmed. The writer moved to a node whose signs the reader's
node had had until a second, one-way cut. Its attach got through, and its seat took those older signs for its own. This scenario shows it:

```rust
let (mut s, [writer, reader]) = fresh_pipe();
s.pipe(2, 1);
let loss = s.watch_for_loss(reader);
s.write(writer, 24).unwrap();
s.strike(Fault::cut(0, 1));
let limit = s.now() + PROMISED;
s.run(3_500 * MS);
s.strike(Fault::cut_one_way(1, 2));
s.start_move(writer.process, 2);
s.within(limit - s.now(), loss).unwrap();
```

Ignoring signs from before the attach passes it, but then `a_pause_or_cut_under_a_second_and_a_half_causes_no_error` loses a stream. That was not landed.

**Four more of those ten runs had errors after 5 s, which the checker excuses.** The one at 8.51 s was a sealed process that was in doubt. Those at 6.1, 6.0 and 6.0 s were not traced.

### The soak

`soak.toml` ran on 522c00b, seven commits to the core and the daemon before fe537f5, on seeds 1 and 2. Each run had 32
nodes, 144 faults, 357,000 moves and 5.4 M writes, with no violation, and its latest error after 4.45 s. These are
seed 1's means over five minutes, summed over the nodes.

| from minute | 0 | 5 | 10 | 15 | 20 | 25 | 25, seed 2 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| descriptors | 1,700 | 1,699 | 1,700 | 1,698 | 1,698 | 1,699 | 1,701 |
| tombstones | 4,540 | 4,788 | 4,768 | 4,757 | 4,793 | 4,808 | 4,806 |
| references | 2,311 | 2,302 | 2,310 | 2,296 | 2,294 | 2,286 | 2,303 |
| verdicts | 24 | 71 | 104 | 99 | 95 | 91 | 93 |
| the nodes' memory, MiB | 86.8 | 94.2 | 98.1 | 99.4 | 102.0 | 103.5 | 102.6 |
| the largest node's | 3.1 | 3.3 | 3.5 | 3.7 | 4.0 | 4.0 | 3.9 |
| the arbiter's | 109 | 142 | 151 | 158 | 162 | 163 | 166 |

Every count is flat, verdicts once their 12 minutes are full. **Memory is not quite.** Over the last 15 minutes the
nodes gained 5%, about 11 KiB a minute each. With the tables flat that may be buffers and the allocator reaching
their high-water marks, but half an hour cannot tell it from a slow leak.

An accelerated soak (8 nodes, 194,000 moves in ten minutes) showed 1.3 to 2.1 MB of live heap a node, and 7 to 8 MB that glibc kept though it was free. Nodes now
give that back every 30 s. In a second, of 26 minutes, the live heap of the four nodes that were sampled reached 2.3 MB and three of them stayed there for the last 12 minutes. A very slow leak is not excluded.

`soak.toml` ran again on 3022c20, on seed 1: 358,985 moves and 5.4 M writes, with no violation, and its latest error after 4.49 s. Those figures are from
`driftline check`. **The bench's own report had not come 13 minutes after the run, so its memory is unmeasured.** In the accelerated soak the report stuck in
`report/touched.rs`, where `touch` went through all of a stream's spans for each write. It now searches them, but the soak has not been run since. Seed 2 was stopped unfinished.

### A million seeds

Later millions, in which none of these seeds fails, are in [simulator-findings.md](simulator-findings.md#what-is-left).

On fe537f5, seeds 0 to 999,999 took 6.4 billion steps, and **28 failed**: 22 under promise 15, 3 under 13, one each
under 5 and 20, and one on the simulator's own rule about countdowns. Earlier millions had 301, 118, 45, 36 and 32.
[simulator-findings.md](simulator-findings.md) goes through them; the one under 5 is the checker taking a message
socket for a byte stream. Every mark was reached. The rarest:

| mark | count | mark | count |
| --- | --- | --- | --- |
| `QuestionRefused` | 28,294 | `HolderGaveUp` | 56,925 |
| `HolderDeposed` | 28,851 | `StandbyLost` | 69,885 |
| `GrantSetAside` | 32,137 | `SourceWon` | 82,003 |
| `GrantRejoined` | 38,242 | `TargetWon` | 88,380 |
| `CycleCollected` | 43,775 | `ConnectionRefused` | 117,237 |

## Making the claims checkable

**Where a kill landed.** A kill takes a millisecond or two to be sure of, and an undelayed move is shorter. So
`faults.kills` counts only what is certain. A source's own record ends where it died. A target's kill counts if it
began after the seal and the process was reaped before the source was done. Only the seal says how many bytes a move
carries, so only kills after it count as having buffered bytes. With `--delay 5ms` half of the kills land there;
`handoff-crashes.toml`, undelayed, landed 33 of 240 there.

**A lost zone proved nothing at first.** The checker excused the loss of a shared pipe by any two faults close
together, and a zone is six. The history now names zones, and the crashes of one count as one fault.

**Service is back** when nothing fails or takes over 500 ms any more. `faults.recovery` times that from the start of
the healing, for writes, moves and connections, and only where the calm is long enough for it to exceed 5 s.

## What the first pass found

**A write hung on an isolated node** (33b532d; `partitions.toml` seeds 5 and 10, 3 violations; the other 18 standard
runs were clean). Its reader, on the same node, had exited, and it went on waiting for a mirror until the cut healed.
The simulator had found the same minutes earlier, and e544982 cured it.

**A move took 4.4 s to settle, with no fault.** No promise was broken, but with `--delay 5ms` `faults.recovery` read
11.7 and 10.0 s. A writer's `Leave` had crossed the seal of its inbox and was dropped, so the target waited out that
seat's deadline, and the process's next move waited for the target. It struck listeners' workers, whose connections
close all the time. A writer that has left now answers pushes (a0b5203), and the same seeds read 0.55 and 0.62 s.

That fix was wrong as first written. It answered with `Abandon`, which seemed harmless since a closed writer is never
counted as lost. But a deposed holder may not have the close, and its readers were then told of a loss after a
harmless cut. Real nodes never showed this; 3 seeds in the next million did. It answers `Leave` since 03ffaba.

**The checker was wrong twice.** `overlapping.toml` strikes about every 1.5 s, and 9 of its first 10 runs failed.

- Most were a 3 s pause of a reader, outlasted by a one-way cut from its writer. The checker saw one long separation.
  But a paused node's kernel takes in what is sent, and the node answers on waking, so the write was truly on both
  nodes. The cut now starts the time afresh (528d115).
- Once, a target refused a process 0.26 s after a partition, since it still held the copy from a move that had been
  called off. Making the new move wait would keep the process frozen, so the refusal stays, and is excused (86294d7).

Both relax the checker. One more failure was not traced to its end: a process that moved just after a partition was
told of its peer's crash 5.4 s after it. Fixes to how countdowns cross a move landed meanwhile, but the failure above may be its kin.

**Errors up to 6.6 s late, rightly allowed.** In the two that were traced, a process's peer died, and then the target
of its own move. It stood frozen for 2.5 s, and was told as it thawed. Since 240e67b a process thaws as soon as its
target hangs up. A cut or a pause gives no such signal, so `overlapping.toml` still shows late errors.

**The first soak collapsed after 650 s,** with 53,717 violations, and every node that was restarted from then on
spinning. Ten minutes suggested the expiry of remembered moves, or of verdicts. It was neither: the binary had been
replaced on disk at that moment, so restarted nodes ran a newer build, whose chunks were a few bytes shorter
(95d07da), and moves to them stalled at the first large frame. That run proves nothing about leaks. It does show
that a change to the links' format must raise `PROTOCOL_VERSION`, and that nothing yet makes it do so.

## Two short forms that each failed once

`service_is_back_within_five_seconds_of_healing` read 5.22 s in one run of the whole suite, at 976ab3a, on a machine that
was shared with other work. Its history was not kept, the cause is **not known**, and the test is unchanged.

In 68 further runs, 8 to 20 at a time, the figure was at most 0.96 s. With 32 at a time, which overloaded the machine and filled its disk,
it was mostly 3 to 12 s, and many runs broke a promise. Any one wait of 500 ms in the calm sets this figure, so a stall of the machine
would explain it. So would a claim or a seat that waited out its 4.4 s just after the healing. The tests now keep the history of a run that fails.

At adfe28ba it read 10.6 s, in a run of the suite beside eight builds, at a load of over 300. Streams that the partition never touched waited up to 2.1 s in that run, which points to the machine again.

In the runs with a full disk some nodes panicked (status 101). Their logs were empty, so where is not known; the history's recorder is the likely place, and a full disk is now a clean error there.

`crashes_during_handoffs` failed in the next run of the whole suite, at 855172b, with little else on the machine. At least four errors came
5.11 s after their fault. The checker excused them, which it does for a frozen process and for a shared stream that meets a further
fault; the test allows neither. Which it was is **not known**, and the test is unchanged. In 32 further runs the latest error came after 4.61 s.

On 2183910 and machines of their own, 100 runs of the first read 0.21 s at most, and 30 of the second 4.45 s.

## The fault tests that failed only in company

**Problem.** In two full runs, five and six of the short fault tests failed together: moves refused with no cause, a shared pipe that took 300 ms a write, and some lost streams.
The first was put down to a stall of the machine. The second showed that to be a wrong guess, as the machine had cores to spare.

**Cause.** They ran in one binary with the tests of unmodified programs. Each stage of those leads a session, and Linux's *autogroup* shares the CPU out by session. So one
`gzip` weighed as much as every node of every test. On eight cores, the short `partitions.toml` beside 24 spinning shells had a median wait of 0.24 ms. With the same shells
in sessions of their own, it had 64 ms. The three stray failures above may well have been the same, though their histories were not kept.

**Decision.** The programs' tests are a binary of their own, which Cargo runs before or after. No limit, workload or seed changed. Starvation is still tested, by the audit, which
knows when it causes it. A node under systemd has a group of its own. The nodes of `driftline up` share one, and busy stages can slow them in this way; a session for each would
need a fork for each, and was not built.

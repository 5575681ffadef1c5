# The peak fits on one machine

**Problem.** At Tessel's whole peak, writes that met a move waited 24 to 34 s at the 99th percentile. They now wait **7.0 and 9.3 ms** over the whole 120 s.
The targets of 5 ms, 10 GiB and an opening in 20 s are all still **missed**.

Unless it says otherwise, each figure is one run on a quiet virtual machine of 32 cores (AMD EPYC, family 25, model 1), with thin LTO and 16 codegen units.
*Profiled* builds are from `scripts/build-release`, which took 265 to 273 s so.

## It was no collapse

A guess was that overload fed itself, by repeats and probes. With AWS-LC and no profile, the peak sent 317,000 datagrams a second, twice the half's 161,000,
and the kernel dropped none. The machine was simply full:

| cores of 31.7 | kernel | core | links | cryptography | allocator | transport | loop | bench and history | host | mesh and liveness |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| No profile | 10.9 | 6.2 | 3.7 | 2.1 | 1.7 | 1.6 | 1.1 | 1.5 | 0.8 | 1.1 |

The median write waited 11 ms, and the busiest pipelines fell behind for good, which made the headline 16 s. The same 2,000 nodes at half the rates took 21.4 cores, and waited 2.0 ms.
A function that stored one flag took 0.12 cores, or half a microsecond a turn. So the cost is in misses of the caches and of the TLB.

## Each change

Runs in turn differ by more than most of these gains. So variants ran **in one cluster**, chosen by the bits of each node's number. A line was fitted to the loops' CPU time against their turns,
and the groups' median residuals were compared. Among 1,000 nodes, a bit that changed nothing showed 0.2%.

| change | the loop's CPU | besides |
| --- | --- | --- |
| AWS-LC in place of `ring` and `curve25519-dalek` | [not measured again](cheaper-turns.md) | It opens the stored certificates. The peak opened in 43 and 65 s, against 106 s in an earlier run |
| One slot for a peer's keys and channel, no reassembly for whole frames, no scans of all links | **not measured alone** | By the code, 7 dependent misses a packet for 14. Its run was lost with the failure of `MADV_COLLAPSE` below |
| A turn prefetches the daemon, its stack and its queues | -1.0% | Far less than was hoped |
| No look at the register or the doors unless they have news; no spinning for a door's listener | not measured alone | They had about 0.3 cores of 22 |
| The bench's nodes run a copy of the binary, which is mapped in huge pages | -3.1%, profiled | **It helps only nodes that share a machine.** Without a profile it was -5% and -10%, on 80 and 120 nodes of a busy machine |
| The heap is in huge pages, from 100 members on | -3.6%, profiled | **It costs 1.5 MiB a node,** or 3 GiB at the peak. The wait was put before the memory, whose target is missed either way |
| Idle links are released at 2,000 a second in the whole cluster | | The wait fell from 1,597 ms to 7.0 and 9.3 |

The lab already asked for its code in huge pages, and on ext4 that did nothing: `FilePmdMapped` was zero. A file's cached pages are huge only if one call wrote them.

A small heap takes no huge pages, so [the growth that undid them before](bug-a-small-heap-only-grew.md) stays mended below 100 members. Above, a heap is not trimmed until it outgrows about 16 MiB.

## Short runs hid the releases

Runs of 10 and 30 s gave 6.6, 6.4 and 5.4 ms. The first run of the whole 120 s gave 1.6 s. Two minutes after the opening, the links that only it had used fall idle together,
and each node released eight a second, which would be 16,000 in all. Now each releases its share of 2,000, and at least one.

It still shows. In the last 18 s of both runs, the p99 of all writes rose from about 5 ms to between 9 and 39. A longer life for links would move that out of the measured time without removing it, so it was left.
What a release costs was not profiled, and no run went on for longer.

## Measured

| profiled | measured for | meeting a move, p50 / p99 in ms | cores | GiB | opening, s |
| --- | --: | --- | --: | --: | --: |
| `tessel-peak.toml`, seed 7601 | 120 s | 0.45 / **7.0** | 26.2 | 16.7 | 29.8 |
| The same, seed 7602 | 120 s | 0.48 / **9.3** | 26.3 | 16.7 | 29.2 |
| The same at 205ad060, before releases were paced | 120 s | 0.54 / 1,597 | 26.4 | 16.9 | 29.7 |
| `tessel-half.toml` at 205ad060 | 10 s | 0.21 / 1.16 | 11.6 | 5.8 | 12.6 |
| `tessel-tenth.toml` at 205ad060 | 5 s | 0.24 / 1.31 | 3.0 | 1.06 | 1.7 |

None broke a promise, and all completed every move. They include the faster lookups of the core and the bounds on the mesh's work. No older version ran in turn with them.
From 200 to 2,000 nodes, a node's CPU falls to 0.87 of what it was, though the tenth has the whole front door. Its memory grows 1.6 times, for a target of 1.3.

## What failed

- **mimalloc:** +0.5% of CPU, and 63% more memory.
- **`MADV_COLLAPSE` on the heap,** from a thread of ordinary priority. Both runs of 2,000 nodes that had it failed in the opening, and none without it did. In the one whose log was read, nodes went unheard for 24 s.
  Probably that thread held the address space's lock while it was starved. One loop then waited for its log's thread until the watchdog aborted it.
- **A larger resting window.** A guess was that four packets, two of them waiting for delayed acknowledgements, made the tail. With 16, about 840 packets a second waited a millisecond for their turn, against 910,
  and the wait was 4.3 ms against 4.7. That is not resolved, so the transport is unchanged. A timer for the budget's debt had one run, on a disturbed host, and showed nothing.
- **The counting for that** appended to one shared file. Openings then took 68 to 88 s, and about 100,000 promises were broken in each run, first by moves that stood sealed for over 5 s.
  So those two waits do not count as figures, and **an opening that is slowed twofold breaks promises.**

## What is left

In the measured time, of 26.3 cores: the kernel 12.9, heartbeat threads 2.1, cryptography 1.9, the allocator 1.1. Waking and switching are about 5 of the kernel's, at 416,000 switches a second.
The half, on 11.6 cores, waits 1.2 ms, so the rest of the tail is probably the wait for a core.

In the opening, cryptography takes 12 cores of 30, nearly all for first contacts: four X25519 products and two signature checks on each side. A cheaper handshake, or fewer distinct peers for a pipeline's launch, is the way to 20 s.

Among 1,000 nodes, one node's heap had 5 MiB. By the sizes of its blocks, that was 480 KiB of channels' slots, about 190 KiB each of peers' certificates and of the roster's entries, and 625 KiB free. The roster is still kept in several tables.

# Links under the mesh

Date: 2027-01-05. Commits: `86843b6`, `2d0a535`, `f761f06`; entry in `6a1aff4`. Numbers: `cargo test -p driftline --test clients networks`, and `driftline bench workloads/faults/narrow-links.toml --arbiter etcd`.

The mesh decides, and the daemon measures and carries. This is the daemon's side. All figures are from one 32-core machine that was busy with other
work throughout (a load average of 40 and far more), on four pinned cores, so the costs in CPU are upper bounds.

## What counts as a stall

**Problem.** The first design reset a link after two unanswered retransmissions or 4 s without an acknowledgement, and gave a handshake 4 s. Each of those
also fires on a link that is only slow, or whose reader is busy.

**Chosen, by reasoning.** A direct link has stalled when bytes are outstanding and the kernel's count of acknowledged bytes stands still. A closed window whose
probes are answered is no stall. Selective acknowledgements do not count as progress: where only large packets are dropped, small ones behind the hole are
acknowledged for as long as the window lasts. On a detour the kernel sees only the relay, and a paused relay's kernel goes on acknowledging, so the far end sends receipts.
A handshake with a known node's address gets a quarter of an hour: a minute proved too short with 200 nodes on one core.
Only strangers, and addresses with more connections than their nodes could need, are crowded out.

`cargo test -p driftline --test clients networks` gave, in its last run:

| | |
| --- | --- |
| data flows again after a cut of all packets, one way or both | 0.51 to 0.56 s |
| after a cut of TCP or of large packets alone | 1.26 to 1.29 s |
| after the relay is killed, or paused | 0.27 s, 1.29 s |
| both errors, with no way round | 4.2 to 4.5 s |

## Relaying

The caller makes an ordinary mutual TLS handshake with the relay, names its target, and then shakes hands again through it. A ticket signed with the key for datagrams
would have saved two round trips. It was not built: it would be a second way to authenticate, with its own replays and revocation.

## A small frame behind a large one

`TCP_NOTSENT_LOWAT` was already set, at 128 KiB, which is a second at 1 Mbit/s. The test `a_small_write_passes_a_large_one_on_a_narrow_link` passes ten bytes each way
beside a write of 4 MiB, through a queue of 200 ms. Each figure is the median of one run.

| what the kernel is given at once, and its limit on unsent bytes | s |
| --- | --- |
| half the congestion window | 0.67, 1.22, 1.22 |
| the same, written with `MSG_EOR` | 0.38; 0.77 once the link could turn to CUBIC |
| what the path carries in 20 ms, with `MSG_EOR` | 0.29, 0.29, 0.52, 0.53 |

The wrong guess was that the limit is a limit. `ss -ti` showed 74 KB unsent under a limit of a few KiB. The kernel looks at it only when it starts a buffer, and lets
each grow to 64 KiB unless the write that filled it was marked as the end of a record.

## BBR, and when to give way

BBR had been found to do far better than CUBIC at 5% loss, so links asked for it. Then `driftline bench workloads/faults/narrow-links.toml --arbiter etcd` lost
streams: eight nodes at 1 Mbit/s, with no fault. The logs showed small links whose one packet was dropped four times running, beside a bulk link that kept the queue
full. The mesh then tried another route every 200 ms, and those handshakes took much of what was left.

| | runs that lost streams |
| --- | --- |
| BBR | 2 of 2 |
| BBR, with TCP's backoff bounded at 1 s | 2 of 2 |
| CUBIC, with or without that bound | 0 of 4 |
| BBR until a link loses over a tenth of its packets and then CUBIC; the bound; no attempt while another is getting on | 0 of 16 |

The last was kept, because CUBIC alone gives up the speed under random loss. Its three parts were not measured apart. The margin is not wide: in one of the
eleven runs whose logs were read, a link stalled for 3.1 s of the 4.4 s allowed. A relay always uses CUBIC.

On loopback BBR has a cost. Two bulk pipes of 64 KiB writes between four nodes, for 6 s, alternately:

| | MB/s | CPU seconds for a GB |
| --- | --- | --- |
| BBR | 885, 690, 1,007, 743 | 2.16, 2.10, 1.71, 2.16 |
| CUBIC | 1,161, 1,043, 987, 720 | 1.66, 1.84, 1.96, 2.15 |

That is about a tenth, within a wide spread. Starting with CUBIC and turning to BBR under loss was not tried.

## Many links on one narrow path

2027-01-05. That margin was not enough: in the audit's `slow-flood` a node gave two others up. `many_large_writes_share_a_narrow_link` makes it happen at will. Sixteen
large writes leave one node and sixteen converge on another, and both nodes' links drop at once from loopback's speed to 1 Mbit/s. Each row is three runs of 20 s, side by side on four cores.

| | losses logged | tests of other routes | resets logged |
| --- | --- | --- | --- |
| as above | 32 in the one run that ended | | |
| a window of our own after heavy loss, which may be less than a packet | 18, 10, 12 | 620 to 814 | 108 to 120 |
| and other routes are tried late and seldom while probes stand in a queue | 0, 0, 4; 0, 1, 0 | 91 to 153 | 22 to 56 |
| the window follows delay, and not loss | 20, 14, 12 | 159 to 164 | 28 to 41 |
| it follows both | 0, 0, 0 | 117 to 152 | 46 to 52 |
| and a new link starts as gently as its node's others, and a link's own pace is no stall | 0, 0, 0; later 2 in one run of seven | 8 to 32 | 2 to 8 |
| and a path stays congested for 4.4 s after two slow probes | 2 in one run of six | 11 to 27 | 4 to 14 |
| and selective acknowledgements count, and the pace allows for the round trip's variation | 0, 0, 0 | 2 to 7 | 0 to 2 |

The last was kept, and the turn to CUBIC went. The wrong guess was that the large writes were what filled the queue. Once they had yielded it was the mesh's own tests, at five handshakes
a second for each stalled link. Each test that passed then replaced a link that had learnt to give way by one that had not. Delay alone fails because a link that is born in a full queue
takes that for its shortest round trip. In the first seconds a link still stalled for up to 3 s of the 4.4 s allowed.

A first version gave way after three excess losses on any path. At 5% random loss that throttled a healthy link until a move was refused, so three are now enough only while packets stand in a queue.

That version had a cost that the test did not show. A link that had given way stayed slow for its whole 10 s, also under random loss and after the path had cleared. `lossy-links.toml` and `narrow-links.toml`
then broke promise 14, with 2 and 17 violations. Now the window grows fifteen times as fast while the round trip is under 50 ms, and loss does not count then. `lossy-links.toml` carries three times as much, with no
violation. **`narrow-links.toml` is not cured:** in one run of three, service came back 5.9 s after the healing, and the p99 of all writes is 15 to 25 s. The likely cause is that a link at the least pace has to
send what its kernel already holds before any small frame. Letting only losses shrink a window below three packets did not help: two runs of three broke the promise.

The logs also showed `Connection timed out` on links that were making progress. With the backoff bounded at 1 s, the kernel gives up after about 13 s of recovery. `TCP_USER_TIMEOUT` now leaves that to the mesh.

## One cut, many searches

The audit's `black-hole` saw echoes of over 5 s across a cut of large packets. Each link on the echo's way took 1.3 to 2.2 s to find its own detour, one after another, and tried relays
that had just failed for its neighbour. Now a node that has opened a detour gives its other links half a second, and tries the same relay first.

## The heartbeat thread

It shares the mesh with the main loop behind a lock that no frame takes, and under which nobody makes a system call. It runs at a niceness of -10 where that is allowed.

Idle clusters from `driftline up`, with no streams, for 20 s, by the kernel's counts for that thread:

| nodes | | datagrams a second | wake-ups a second | cores |
| --: | --- | --: | --: | --: |
| 200 | woken by each datagram | 3,207 | 4,725 | 0.34 |
| 600 | woken by each datagram | 9,580 | 15,363 | 0.82 |
| 600 | a busy thread lets datagrams gather for 25 ms | 9,579 | 9,843 | 0.65 |
| 1,200 | the same | 19,118 | 17,650 | 1.25 |

That would be 32,000 datagrams a second and 2.1 cores at 2,000 nodes, just over the two that are allowed. On four cores, 2,000 nodes were not ready within 90 s.

The cost is in waking a cold process, over 50 µs each time, and not in any one function. Gathering did not stop the storm of probes that the opening of a large cluster
set off at first: that took the mesh's rations.

The watchdog found a real hang on its first day, in a build of the core that was an hour old. It then aborted daemons that had a sixtieth of a core, so time spent waiting
for a core no longer counts.

## Few links on a narrow path

That yielded too much. `a_large_write_and_a_move_share_a_narrow_link` has two links at 1 Mbit/s, and its move once took more than the two minutes that a command waits. Six cures were run side by side, each
twice on that test and six times on the one with many links, which all of them passed.

| from a window of about two packets on | the whole test |
| --- | --- |
| as it was | over 125 s |
| **it yields to loss alone** | 114 and 115 s, of which both transfers take 68 s, the path's full speed |
| delay takes a sixth off the window and not half, at any size | 119 and 123 s |
| the pace leaves out the round trip's variation | over 125 s; with the first 118 and 120 s; with the second 121 and 123 s; with a longer queue allowed, over 125 s |

The first was kept. The rest of that test's time is waste: the moved writer sends its 4 MiB again, though the reader has them. And `narrow-links.toml` is still worse than before links yielded. In three
runs (seeds 4201 to 4203) the longest wait was 23, 38 and 36 s, where it had been under 4 s, and the last run broke promise 14 forty times. No write failed.

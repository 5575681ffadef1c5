# The wait of a write that meets a move

Date: 2027-01-08. Numbers: `driftline bench` on a quiet machine of 32 cores, without link-time optimisation, and `lab/history/examples/move_steps.rs` on its histories.
The workloads were cut to between 8 and 16 s, with their later moves brought forward. **Each figure is from one run,** on the code of `97bba9f5`, before large frames were copied less. No run broke a promise, and every move completed.

## The roofline

A relay moves, and a write comes just as it is frozen. A *hop* is one packet and the wake-up of a process that sleeps, which took 0.12 ms here.

| from the freeze until the write is read | at least | before | with the early seal |
| --- | --: | --: | --: |
| Hops: state, ready, seal, prepared, commit and push, the write again | 4 | 6 | 4 |
| More hops for credit, at 200 nodes and 64 KiB | 0 | 2 | 2 |
| More wake-ups for a library's program: freeze, state, restore, restored, run | 5 | 5, and a start | not used |

Two hops would do only without the commit, which [can lose a process](seal-and-commit.md). Four hops are 0.5 ms. The medians that were measured on `pipelines.toml`, in ms:

| state | frozen until prepared | prepared until running | p99 of writes that meet a move |
| --- | --: | --: | --: |
| 64 KiB | 0.80 | 0.28 | 2.00 |
| with the early seal | 0.74 | 0.29 | 1.99 |
| and with a socket so large that no credit is asked for | 0.69 | 0.29 | 1.85 |
| 256 KiB | 1.77 | 0.27 | 3.27 |
| with the early seal | **2.26** | 0.30 | **4.11** |
| and with the large socket | 2.03 | 0.31 | 3.51 |

**Wrong guess:** that round trips are the cost. On one machine bytes are, at 5 to 8 µs a KiB. The state was copied about a dozen times, each time into cold memory.

## The seal behind the state

The source seals at once, and a target that cannot restore the process yields, as it does when it refuses a seal. The streams stand still meanwhile and a kill must wait, so no user's program may choose how long that takes.
So far only the bench's simulated processes use it, and no real program.

**On one machine it gained nothing that can be told from noise:** the headline was 2.22 ms without it and 2.47 with it, and the median freeze 1.17 and 1.07. 256 KiB took longer because [the state went twice](crowds-and-wake-ups.md), which spoils these figures.
It is kept for the round trip that it saves between real machines, which was not measured.

It was first the default for every kind of program inside the node. A test's program that blocks in its restore then held its source's stop up, so a kind must now ask for it.
The simulator had taken a process for lost when its source crashed before the target had its state. With state and seal both on their way it now survives that.

## The start before the freeze

A program's successor used to start while the program was frozen. It now starts after the ticket, as a *forerunner*: a state without the program's own part, which passes the same checks of its owner and quota.
At `eca71a05` that state went with the reservation. A step of its own costs a round trip outside the freeze, and lets a stage copy its memory for as long as it needs.

On `real-processes.toml`, writes that meet a move waited **4.08 ms** at the 99th percentile, and all writes 3.31. The last figure before, from another day, was 111. A process was frozen for 2.2 ms at the median.

- A successor whose move was called off took the hang-up for an error, and ran the program's handlers. It is now killed first, and the Rust library exits as the Python one did.
- A start that fails does not refuse the move. It is tried again with the state.
- Waiting for `Hello` held up a program that says it only after `Restore`, which the local API allows. A successor that has read its `Welcome` now counts as started too.

## Large states

A state was one frame, which the node's one thread copied, hashed and freed whole. One of over 1 MiB now goes through a tunnel in pieces of 64 KiB, as at `eca71a05`.
On `large-states.toml` small writes waited **0.51 ms** at the 99th percentile, and 1.24 if they met a move. That tree had measured 239 ms before its own change; it was not measured again here.
A tunnel is not resumed. If it breaks, the move is refused whole, as one whose target fell silent.

## Crowds

| p99 of writes that meet a move, ms | measured | wanted |
| --- | --: | --: |
| `rebalance.toml`: pipes; front door; shared pipe | 2.9; **69**; **146** | 10 |
| `storm.toml` | **3.9** | 2 |

In `rebalance.toml` the front door's slowest writes fall in the second in which 704 moves begin at once. The shared pipe's moves then wait 91 ms at the median before they freeze anything.
The likely cause is first contacts: most targets must shake hands with the one holder, on its loop, while the machine is full. That was not proven.

In `storm.toml` a collector of 50 writers takes 1.4 ms from prepared to running, where a relay takes 0.3. Its target tells each writer's node that it is prepared, and its source then tells each again, a system call at a time.

[crowds-and-wake-ups.md](crowds-and-wake-ups.md) traces both, and has what was done.

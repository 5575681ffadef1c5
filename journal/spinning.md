# Whether a daemon stays awake for a busy program

Date: 2027-01-04. Commits: `f4da910`, `67ca841`; entry in `dba4e35`. Numbers: `cargo bench -p driftline --bench peers`, with and without `DRIFTLINE_SPIN=0s`.

**Problem.** At `f4da910` a 64 B write through the client library took 261 µs, level with Redis, and seven cases of eight missed 1.2 times the bare path.
A program that writes and waits costs four wake-ups a write, and two of them are its daemons'.

**The option.** A daemon polls without sleeping for up to 250 µs (`node --spin`; `crates/node/src/daemon/spin.rs`). It does so only if a program was heard in the last 2 ms and events have lately come
sooner than that limit. It yields between polls, and if a yield shows that another task wanted the core, it does not spin for 50 ms. The simulated processes of `bench` are no such programs.

```sh
cargo bench -p driftline --bench peers
DRIFTLINE_SPIN=0s cargo bench -p driftline --bench peers -- --only driftline,bare
```

At `67ca841`, on an idle 32-core machine; the median of three rounds. The two commands ran one after the other. CPU is that of daemons and clients together.

| | p50 / p99 in µs, asleep | spinning | µs of CPU a write, asleep | spinning |
| --- | --- | --- | --: | --: |
| 64 B | 192 / 352 | 108 / 196 | 232 | 287 |
| 4 KiB | 220 / 384 | 101 / 188 | 302 | 286 |
| 64 KiB | 285 / 434 | 206 / 313 | 372 | 549 |
| 1 MiB | 1,293 / 1,947 | 918 / 1,409 | 2,250 | 2,445 |
| 4 KiB, 64 streams | 631 / 1,070 | 587 / 1,091 | 30 | 31 |
| 4 KiB, many in flight | 3 / 190 | 4 / 162 | 24 | 25 |

**Spinning is the default.** One write in flight returns 28% to 54% sooner, for between 5% less and 48% more CPU a write. A daemon that is busy anyway neither gains nor pays much.

**What it costs.** One program that writes 64 B without pause keeps 2.6 cores busy, where it kept 1.1, partly because it writes nearly twice as often. Where CPU time is billed or capped, use `--spin 0s`.

**It flatters the comparison with the bare path**, whose relays sleep. Asleep, Driftline takes 1.20 to 1.27 times the bare path at p50 and 1.11 to 1.38 at p99, which is the true price of its guarantees.

**Not measured:** other limits than 250 µs, a bare path that spins, and a machine whose cores are all busy.

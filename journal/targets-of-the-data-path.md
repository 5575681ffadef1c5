# The data path against its targets

`scripts/bench-targets` gives each figure, and checks every output. These are single runs, in the order new, old, new, without LTO, on ten cores of a machine that was busy otherwise.
Bash's own times varied by up to a factor of two, so a ratio under 1 is noise, and a target that is met narrowly is not proved.

| time to bash's | b43c8858 | now | target |
| --- | --: | --: | --: |
| grep, cut, tr | 4.04 | 1.13, 0.97 | 1.5 |
| The same, with a round trip of 150 to 240 µs in place of 12 | 9.08 | 1.17, 1.32 | 2 |
| `seq 100000`, rev | 80 | 0.94, 1.60 | 2 |
| Four mixed jobs, geometric mean | 1.38 | 0.95, 1.05 | 1.1 |
| The same with a move every second, which is about one a job | 1.40 | 0.87, 1.01 | 1.2 |
| `make -j4` of 60 generated files | 1.13 | **1.23, 1.27** | 1.15 |
| `make -j4` of git 2.39 with `-O0`, timed by hand | not run | **1.54, 1.52** | 1.15 |

| rate | now | target |
| --- | --: | --: |
| Rust's writes of 1 MiB, to Redis's with `WAIT 1` and no reader | **1.26, 1.50** | 3 |
| One pair of nodes, eight streams, GB/s | **1.58, 1.45** | 3 |

The gains are those of [larger writes](larger-writes-from-stdio.md). Two of the mixed jobs use `sort` and one Python, for which hooks were made after these jobs had shown the need, so they are no fresh inputs.
Any other program with threads or handlers writes 4 KiB a round trip, where b43c8858 wrote 8, and Python with threads 8 KiB, where it wrote 64. Those were not timed.

## The misses

**Builds pay for each start.** Git's build took 26.1 and 27.1 s against 17.2 and 17.5. With everything up to date it took 2.7 s against 0.6, since make runs its `$(shell)` calls one after another.
On three busy cores one compile took 170 ms against 104. In a trace, 35 ms passed before its shell began: two starts of the binary, the namespaces, three FUSE files and the filter. The end took 9 ms, and the first change of a file up to 5.
No step stands out, as [before](faster-starts.md). Parsing the arguments once in place of twice gained nothing that could be measured (5.5 and 7.2 ms of CPU before, 6.3 and 5.8 after). It would take a warden that serves one recipe after another, which was not built.

**One thread bounds a pair of nodes.** At 1.57 GB/s the sender's was always busy: 21% in the cipher, 27% in `sendmsg`, 23% in reading from its clients, and 12% in its own copies.
The first three alone allow 2.2 GB/s, and the receiver's cipher and system calls little more. So 3 GB/s needs several threads on both sides, which were not built.
Several nodes on a machine do add up: `scripts/bench-interfaces --pairs N rust:1048576:6` gave 1.38, 2.31 and 2.88 GB/s for one, two and three pairs, one run each.

**Redis** took 1.0 to 1.3 GB/s here, so three times that is beyond the same bound. This comparison favours it, as nobody reads what it holds. `cargo bench --bench peers` has a reader, and was not run again.

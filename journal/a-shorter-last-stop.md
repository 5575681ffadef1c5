# A shorter last stop

Small programs were frozen for 4 to 5 ms, where the prototype took 1.2, and writes that met a move waited 7.2 ms at p99, where 5 was the aim. Timers were put round some 60 functions
to see where that went. Each figure is a median in µs over 36 to 40 moves of `scripts/bench-meeting`, on ten cores of a busy virtual machine, with a release build without LTO.

| step | before | after | what changed |
| --- | --: | --: | --- |
| The source's warden holds the program | 530 | 560 | |
| It surveys the memory, and sends the last pages | 420 | 350 | |
| Its checks | 450 | 320 | `/proc` is not listed again while all is held. |
| It reads descriptors, signals and registers | 310 | 290 | |
| The tunnel, and the target's checks of files | 540 | 460 | |
| The twin is finished | 760 | 540 | It runs on its warden's processor. |
| The target awaits the source's last readings | 300 | 180 | Those take 460 in place of 1,110, by both of the other changes. |
| It compares inventories | 470 | 0 | The twin checks each file as it opens it. |
| It writes the library's notes | 310 | 260 | |
| The commit | 1,130 | 1,040 | |
| **Frozen** | 5,220 | 4,000 | |

## The changes

**Injected calls stay on one processor.** A tracer and its thread run by turns, and each turn woke an idle processor. Three calls of `getrusage` took 700 µs, and take 365 with both pinned. The two earlier stops
fell from 3.3 and 2.2 ms to 2.3 and 1.6. Spinning in place of sleeping was faster still in a test of seven stops on busy cores (55 µs, against 77 pinned and 113 asleep), but it leaves
the thread's own wake-up on an idle processor, and was not built.

**A twin needs no inventory.** That exists because CRIU drops things in silence. A twin sets offsets, flags and locks by calls that are checked, which left only the identity of files. Mappings are now compared in the rounds.

**A stream that the program has closed is unmounted after the release.** That had cost `gzip <file` 0.8 ms.

A change made `confinement::a_program_cannot_be_woken_...` fail once in 30 runs: the program was not stopped while its pipes were copied. The first guess was that the test had mistaken another child for the copier. It had not.
The warden was making injected calls beside the copy. It now makes those first, and 60 runs passed.

## Results

One run each, at `1ddb1dd5`, on the same ten cores, with a load of 50 to 100 on the machine's others. Runs there vary widely: three earlier builds gave a p99 of 4.9, 7.8 and 12.0 ms.

| | measured | target |
| --- | --: | --: |
| `scripts/bench-meeting 10 4`, p99 | 4.35 ms | 5 |
| Median freeze as a share of CRIU's: gzip, awk, Python | 0.14, 0.16, 0.09 | 0.05 |
| `gcc -c` | 0.05 | 0.1 |
| A shell with children | 0.14 | 0.1 |
| 1 GiB | 0.003 | 0.005 |
| `scripts/real-programs` by a twin, before locked pages were carried | 584 of 601 | 95% |
| `scripts/bench-meeting 12 12.5 500 50 200`: 1,500 stages, p99 | 95 ms | 10 |

**Small programs still miss.** A twentieth of CRIU's time is under 2 ms. The hold, the tunnel and the commit take that by themselves: they are a chain of about a dozen wake-ups in six threads, which the prototype did not have.
No function has over a twentieth of a profile of the freeze. A tree pays about 1 ms for each process, one after another.

**At 1,500 stages all writes have a long tail.** Writes that met no move had a p99 of 66 ms, and the median freeze was 7 to 9 ms. The 50 nodes of a local cluster share one scheduler session against the stages' 1,500,
which is the suspected cause. With that session at a niceness of -20, a later run gave 18 ms, and 14 for other writes, though it made only 109 of its 125 moves. With three moves in all and the usual niceness, other writes had 11 ms.
The machine's load differed between these runs. The row has not run on separate machines.

On 32 quiet cores without CRIU, that row's freezes took 400 ms, and those of one pipeline 10. Such a node gave stages no seccomp filter, so each freeze searched the machine's processes for passed files. It now gives them one.
That was not measured again. A stage that has called a Unix server still pays for that search in its freeze.

`scripts/real-programs` gave bash's output for all 14 jobs, but failed, since Node.js moved only once while the machine's load was in the hundreds. By hand it then moved five times.

## Not done

- A twin's table of descriptors is sized at its birth. If a program with threads opens a higher number later, the table grows in the freeze, which waits for a grace period.
- The seeded comparison was not run for 10,000 moves. On three crowded cores it made about 4.4 moves a second, in one cluster as in eleven, and was ended after about 5,600 and 1,700, before it had compared any output.
  Twins were often in that grace period, but the limit was not traced. Its usual 100 moves passed.
- `mremap` across a mapping that was made during the rounds [still fails](twins.md#what-is-left). Tracing every call in the rounds would cure that, for two stops of 16 to 90 µs a call, and a wait whenever the warden is busy.
  Every program would pay that, so it was not built.

`scripts/move-faults` passed its 339 cases at `1ddb1dd5`. A first run had failed because it was started with `TMPDIR` set, so that all its cases wrote one file.

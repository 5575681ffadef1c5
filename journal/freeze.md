# A shorter freeze, and why there is no pre-copy

Date: 2027-01-05. Commits: `d5ebf1d`, `27d03be`; entry in `f03eb81`. Numbers: `scripts/bench-freeze`, and `scripts/try-precopy`.

On three busy cores `sleep` was frozen for 1.6 to 2.0 times the warm floor, which `scripts/bench-freeze` now measures. `perf record -e sched:sched_process_exec` and
its like showed where 41 ms went: 7 to starting the dumper, 11 to the dump, 10 to sending the rest and starting the restorer, 7 to the restore, and 4 until the program was continued.

## Starting CRIU early

- **`criu swrk`,** its service mode, looks at the kernel and the processor only after the request has come, and would need a client for its protocol. Not built.
- **A FIFO in the place of the first image** would hold a restore, but not a dump. Not built.
- **A gate,** three lines in the CRIU that we build: it gets ready and waits on its standard input. Built. Any other CRIU is started when it is needed, as before.

The source starts its dumper when the move is asked for. The target makes its warden and namespaces from the move's notice, and starts its restorer during the dump.

That first gained little (38.8 and 52.6 ms against 40.1 and 62.3). The warden looks for the gate in CRIU's file, and did so in every move, in an unstripped binary. It now looks once, before the freeze,
and the binary is stripped and has no TLS library. The images are also freed only after the program runs again. These three were changed together. Alternately with the build before,
on the same three cores: 15.2 and 19.2 ms against 44.2 and 27.1. [docs/performance.md](../docs/performance.md) has the figures from a quiet machine.

The floor is measured without CRIU's listing of the machine's TCP sockets, as Driftline's moves are made. With it our first comparison flattered us, at 0.76 times the floor.

## Pre-copy

`scripts/try-precopy` tries its two foundations, on a kernel without soft-dirty bits. There CRIU's own `pre-dump` stops at a `BUG`, so the written pages must come from userfaultfd.

| 128 MiB are changed by | pages that the kernel did not report, in three tries |
| --- | --- |
| stores, `MADV_DONTNEED` or `read` | 0, 0, 0 |
| `read` with `O_DIRECT` | 27,800, 30,238 and 29,154 of 32,768 |

A disk writes into pinned pages without touching the page table, so a round of copying that falls within such a read misses it, and the program would go on with old bytes and no
error. A descriptor can be opened so and closed again between two looks of the warden's, so we cannot refuse just those programs.

The gain would also be small. CRIU's restore of 1 GiB alone took 1.2 to 1.3 s on those three cores, beside a dump of 1.2 to 1.4, and pre-copy does not shorten it. The 135 ms that
we had seen earlier needed a lazy restore as well, in which the death of a helper leaves the program running on zeroes. So pre-copy is not kept, and no move was made with it.

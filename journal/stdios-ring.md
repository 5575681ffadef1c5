# Stdio's ring

## The problem

Text tools write through stdio, 4 KiB at a time, and each `write` waits for a round trip. `scripts/bench-run text` showed 8 to 16 times bash's time on
loopback, and about 20 with 200 µs added. An earlier cure, which joined blocks inside the process, lost output when the process was killed, and was removed.
So the oracle came first this time (`crates/cli/tests/programs/ring.rs`), and passed on strict writes before any of the ring was written.

## The options

A prototype on `c7121f03` compared these. They are ratios of median times to bash's, with six nodes on seven cores of a busy machine.

| | grep | base64 | grep, 180 µs added | exact |
| --- | --: | --: | --: | --- |
| Strict writes | 8.2 | 8.2 | 19.2 | yes |
| An ioctl for each block, answered at once | 4.1 | 4.3 | 3.5 | in 24 walks |
| `setvbuf` with 256 KiB | 1.39 | 1.34 | 1.56 | no: 6 of 6 walks differ |
| `--buffered-writes` | 1.14 | 1.11 | 1.20 | unsaved |
| A ring | 1.32 | 1.17 | 1.96 | yes |
| A ring, and a window of 4 MiB | 1.08 | 1.04 | 1.04 | yes |

Waiting 500 µs for larger batches gained nothing there, so the ring has no timer.

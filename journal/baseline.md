# The baseline

Date: 2027-01-04. Commits: `243738d`; entry in `459d7aa`. Numbers: `driftline bench workloads/pipelines.toml --seed N --json`.

Later versions are timed against commit **`243738d`**.

```sh
driftline bench workloads/pipelines.toml --seed N --json | scripts/figures
```

One 32-core AMD EPYC virtual machine that ran nothing else, with the embedded arbiter. Times are in
milliseconds, as p50 / p99 / p99.9 / max. No run had a violation, a failed write or an incomplete move.

| seed | writes that meet a move | all writes | move, due to running | cores | GiB |
| --- | --- | --- | --- | --- | --- |
| 101 (the worst p99) | 0.26 / **2.04** / 3.44 / 5.29 | 0.21 / 1.05 / 2.28 / 8.88 | 1.79 / 4.21 / 5.79 / 10.73 | 5.7 | 0.69 |
| 102 | 0.25 / **1.92** / 3.36 / 8.06 | 0.21 / 1.02 / 2.14 / 8.06 | 1.76 / 4.12 / 5.85 / 9.15 | 5.6 | 0.69 |
| 103 | 0.23 / **1.88** / 3.04 / 4.49 | 0.20 / 0.98 / 2.10 / 6.29 | 1.61 / 3.93 / 5.26 / 7.00 | 5.3 | 0.69 |

Each run made about 608,000 writes and 15,000 moves on 39,900 streams.

**Always alternate.** `8c67c5e` took turns with these runs and gave 2.09, 1.88 and 1.93: no difference.
Three more runs of the baseline ranged from 1.79 to 2.10, so a gain of a tenth means nothing
unless both versions ran in turn. [`docs/performance.md`](../docs/performance.md) has the latest comparison.

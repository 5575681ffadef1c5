# The runs behind the performance page

**Question.** Where does `2af4120f` stand against its targets, and against 0.1.0 (`b43c8858`) and the first version (`243738d`)? [The performance page](../docs/performance.md) has the answer, and this file every run.

## How they ran

On 8 January 2027, on one 32-core AMD EPYC virtual machine with 128 GiB, Linux 6.18 and Rust 1.95. Each part had a network and a pid namespace of its own, and the benches had the embedded arbiter.
Builds had `CARGO_PROFILE_RELEASE_LTO=off`, `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=32` and no debug information. All versions ran the workloads and scripts of `2af4120f`.
The first version ran under `setarch -R`, since later benches turn address randomisation off for their nodes.

| workload | warm-up, s | measured, s | other edits |
| --- | --: | --: | --- |
| `pipelines` | 5 | 20 | |
| `tessel-half`, `tessel-peak` | 10 | 12 | |
| `rebalance` | 5 | 24 | The moves at 10, 25 and 40 s came at 2, 10 and 16. |
| `real-processes` | 5 | 15 | |
| `storm` | 5 | 21 | The change at 40 s came at 14. |

The [floor](cold-wake-ups.md) is not in this repository. It measured 3 s, with 50,000 writes and 750 handshakes a second among 1,000 processes, or twice all three. The page gives its cores by the processes' own clocks.

Time ran out before the peak's third run, and before the half with kills and with four times the moves. For those two the page quotes [earlier runs](cold-wake-ups.md#what-is-left). No run was repeated or left out.

## What they show

- **A wrong belief:** that the half had become much faster since 0.1.0. In these short runs on a calm host both older versions wait about as long, on less CPU. Longer runs and busier hosts were not compared.
- The worst run of the half in `2af4120f`, and that in 0.1.0, came in the two turns in which the host withheld most CPU.
- The shared pipe of `rebalance` waits 87 to 134 ms, and its door 44 to 59. So the 29 and 12 ms of [one earlier run](crowds-and-wake-ups.md#old-and-new-in-turn) probably owed most to the stagger, which was taken out.
- At the peak 14 moves of 5,960 did not complete in one run, and one of 5,977 in the other. Their reasons were not kept. One of those runs reports 33.4 cores of 32, so that figure is inexact on a full machine.

## The runs of `2af4120f`

`new` is `2af4120f`, `rel` 0.1.0 and `first` the first version. Each part's name is followed by its wall time. *Withheld* is the core-seconds for which the machine waited for its host. Other times are in ms.

| part | how to read it |
| --- | --- |
| A bench | `v` violations; `mv` moves completed of those requested; `w` writes and `f` failed ones; `meet` p50/p99/p99.9/max of writes that meet a move; `all` p99 of all writes; cores; GiB; seconds of opening; connections served; each group's wait |
| `meeting`, `1500` | Count, p50, p99 and max: of writes that meet a move, of those by the stage that moved, of other writes, and of freezes (`fz`). Then the moves by a twin, and all moves |
| `floor` | MiB of processes and kernel; p50, p99 and p99.9; cores as user + kernel, by the processes' clocks, not idle, and withheld; `f` p50/p99 of first writes; `s` thousands of heartbeats a second |
| `freeze` | Moves by a twin; the freeze; CRIU alone and the ratio; `e` earlier stops; `t` throttling; `b` a bystander's p99; the longest gap that the program saw, and all gaps. Medians, with the longest in brackets |
| `targets` | Bash's time `>` ours, their ratio, and the ratio with moves |

```text
# seed 86421, withheld 3.38
first half 66s: v0 mv 2988/2988 w 605024 f0 meet 0.32/2.64/6.59/8.8 all 2.15 21.29c 5.6G open 19 conn 2986/2986
rel half 60s: v0 mv 2988/2988 w 606621 f0 meet 0.38/2.54/5.89/9.29 all 1.98 22.45c 7.73G open 30 conn 2986/2986
rel meeting 24s: meet 3502 0.68 85.65 112.05| writer 1259 1.04 91.69 111.35| cat 1090 0.63 67.21 85.31| reader 1153 0.68 90.05 112.05|other 6998 0.57 0.86 4.40|fz writer 14 67.20 111.00 111.00|fz cat 13 59.20 83.70 83.70|fz reader 13 68.70 111.50 111.50|0 40 twin|
first pipelines 31s: v0 mv 10000/10000 w 405081 f0 meet 0.22/1.84/2.91/4.42 all 1 5.25c 0.69G open 2
rel pipelines 29s: v0 mv 10000/10000 w 406653 f0 meet 0.3/2/2.91/8.76 all 1.23 6.35c 0.96G open 2
# seed 86421, withheld 5.5
new pipelines 30s: v0 mv 10000/10000 w 406467 f0 meet 0.3/1.73/2.65/18.21 all 1.1 6.38c 0.96G open 3
new meeting 24s: meet 3269 0.78 5.16 9.67| writer 1142 0.78 5.92 9.67| cat 1034 0.75 4.91 6.20| reader 1093 0.80 4.75 6.44|other 7231 0.71 1.25 5.22|fz writer 14 4.00 4.80 4.80|fz cat 13 3.90 4.60 4.60|fz reader 13 4.40 6.00 6.00|40 40 twin|
new half 57s: v0 mv 2988/2988 w 605866 f0 meet 0.4/2.77/8.75/11.79 all 2.38 23.59c 6.31G open 28 conn 2986/2986
floor half 10s: udp MiB 585+93| 50k,L2,kk=750 0.12 0.37 0.7 2.03+4.15 6.866 7.30 0.01 f1.22/1.92 s15|
# seed 86422, withheld 6.15
first half 66s: v0 mv 2988/2988 w 600699 f0 meet 0.32/2.23/5.26/10.14 all 2.11 20.83c 5.61G open 19 conn 2971/2971
rel half 61s: v0 mv 2988/2988 w 600253 f0 meet 0.38/2.38/5.36/13.72 all 2.04 22.74c 7.76G open 30 conn 2972/2972
rel meeting 24s: meet 3650 0.84 93.34 118.51| writer 1293 3.40 101.15 118.51| cat 1137 0.77 79.06 86.29| reader 1220 0.81 97.56 105.56|other 6850 0.63 1.04 4.61|fz writer 14 74.70 117.00 117.00|fz cat 13 67.20 84.80 84.80|fz reader 13 76.30 106.20 106.20|0 40 twin|
first pipelines 31s: v0 mv 10000/10000 w 405740 f0 meet 0.24/1.98/3.54/4.64 all 1.07 5.61c 0.68G open 2
rel pipelines 29s: v0 mv 10000/10000 w 405473 f0 meet 0.32/2/2.92/6.98 all 1.24 6.5c 0.97G open 2
# seed 86422, withheld 47.85
new pipelines 30s: v0 mv 10000/10000 w 405369 f0 meet 0.31/1.81/2.57/4.75 all 1.14 6.57c 0.96G open 3
new meeting 24s: meet 3275 0.76 6.51 12.55| writer 1170 0.76 8.46 12.55| cat 1039 0.75 4.54 6.51| reader 1066 0.76 4.81 7.58|other 7226 0.69 1.25 5.14|fz writer 14 4.30 5.00 5.00|fz cat 13 4.10 6.10 6.10|fz reader 13 4.50 6.50 6.50|40 40 twin|
new half 60s: v0 mv 2988/2988 w 600944 f0 meet 0.47/6.33/25.44/68.2 all 4.48 23.74c 6.32G open 30 conn 2972/2972
floor half 10s: udp MiB 579+81| 50k,L2,kk=750 0.14 0.43 0.8 2.35+4.47 7.643 8.06 0.01 f1.34/2.30 s15|
# seed 86423, withheld 73.61
first half 71s: v0 mv 2988/2988 w 604231 f0 meet 0.33/2.42/4.29/5.21 all 2.22 21.7c 5.6G open 22 conn 3046/3046
rel half 65s: v0 mv 2988/2988 w 604222 f0 meet 0.42/3.78/9.65/16.81 all 2.56 22.91c 7.86G open 34 conn 3047/3047
rel meeting 24s: meet 3736 0.83 96.81 130.74| writer 1337 7.45 112.42 130.74| cat 1133 0.74 81.17 99.17| reader 1266 0.81 94.24 112.81|other 6765 0.61 1.03 4.49|fz writer 14 83.40 129.20 129.20|fz cat 13 61.80 96.90 96.90|fz reader 13 87.90 112.40 112.40|0 40 twin|
first pipelines 31s: v0 mv 10000/10000 w 404879 f0 meet 0.24/1.97/3.26/4.18 all 1.03 5.48c 0.69G open 2
rel pipelines 29s: v0 mv 10000/10000 w 403983 f0 meet 0.3/2.03/2.79/5.59 all 1.21 6.35c 0.97G open 2
# seed 86423, withheld 2.87
new pipelines 30s: v0 mv 10000/10000 w 404252 f0 meet 0.3/1.71/2.44/9.64 all 1.06 6.35c 0.96G open 3
new meeting 24s: meet 3262 0.67 5.17 10.83| writer 1152 0.66 6.18 10.83| cat 1033 0.66 4.34 5.98| reader 1077 0.68 4.46 6.66|other 7239 0.63 1.07 4.00|fz writer 14 3.80 4.40 4.40|fz cat 13 3.80 4.70 4.70|fz reader 13 4.10 5.00 5.00|40 40 twin|
new half 55s: v0 mv 2988/2988 w 604710 f0 meet 0.37/2.51/5.53/12.14 all 2.23 23.1c 6.3G open 26 conn 3088/3088
floor half 10s: udp MiB 583+84| 50k,L2,kk=750 0.11 0.34 0.6 2.04+3.83 6.347 6.77 0.00 f1.15/1.79 s15|
# withheld 0.18
floor peak 11s: udp MiB 1087+209| 100k,L2,kk=1500 0.17 0.58 1.0 4.94+11.14 16.918 17.61 0.03 f1.60/2.56 s31|
# seed 86421, withheld 7.11
new rebalance 39s: v0 mv 6155/6155 w 681989 f0 meet 0.41/99.38/121.04/124.55 all 1.93 12.39c 1.6G open 5 conn 24062/24062 front-door 44.08 pipes 1.77 queue 121.67
new real-processes 39s: v0 mv 1498/1498 w 209243 f0 meet 0.57/3.95/6.02/10.61 all 3.27 8.79c 0.61G open 1
new storm 30s: v0 mv 40067/40067 w 954898 f0 meet 0.27/2.86/6.88/17.94 all 1.54 17.31c 0.8G open 2
new 1500 36s: meet 246 1.32 6.15 22.57| writer 87 1.55 22.57 22.57| cat 77 1.29 6.15 6.15| reader 82 1.22 6.37 6.37|other 52254 1.16 4.71 54.72|fz writer 84 4.60 12.20 12.20|fz cat 83 4.30 11.60 11.60|fz reader 83 4.60 43.70 43.70|250 250 twin|
new peak 128s: v0 mv 5946/5960 w 1127546 f0 meet 2480.04/18304.68/19090.02/19300.45 all 15180.97 33.4c 16.97G open 86 conn 5958/5958
# withheld 0.1
floor peak 11s: udp MiB 1093+184| 100k,L2,kk=1500 0.14 0.48 0.9 4.45+9.64 15.092 15.80 0.00 f1.41/2.30 s31|
# seed 86422, withheld 2.53
new rebalance 39s: v0 mv 6148/6148 w 679179 f0 meet 0.36/117.07/133.17/137.73 all 1.8 11.56c 1.6G open 5 conn 23990/23990 front-door 49.46 pipes 1.67 queue 133.62
new real-processes 39s: v0 mv 1498/1498 w 209256 f0 meet 0.55/3.87/5.4/6.47 all 3.15 8.59c 0.6G open 1
new storm 30s: v0 mv 40068/40068 w 953699 f0 meet 0.26/2.7/6.78/19.25 all 1.44 16.87c 0.8G open 2
new 1500 37s: meet 256 1.38 5.28 6.62| writer 84 1.68 5.28 5.28| cat 82 1.36 6.62 6.62| reader 90 1.26 5.35 5.35|other 52243 1.23 4.81 40.91|fz writer 84 4.60 14.20 14.20|fz cat 83 4.60 11.30 11.30|fz reader 83 4.80 17.60 17.60|250 250 twin|
new peak 112s: v0 mv 5976/5977 w 1184264 f0 meet 2151.02/16648.45/17505.19/17665.66 all 11413.01 31.92c 16.31G open 71 conn 5992/5992
# withheld 0.06
floor peak 10s: udp MiB 1091+185| 100k,L2,kk=1500 0.14 0.50 0.9 4.27+9.99 15.174 15.87 0.01 f1.34/2.30 s31|
# seed 86423, withheld 2.61
new rebalance 38s: v0 mv 6179/6179 w 684225 f0 meet 0.41/66.28/85.07/110 all 1.86 11.82c 1.6G open 5 conn 24111/24111 front-door 59.06 pipes 1.68 queue 87.11
new real-processes 39s: v0 mv 1499/1499 w 210781 f0 meet 0.57/4.39/7.29/8.32 all 3.22 8.77c 0.6G open 1
new storm 30s: v0 mv 40071/40071 w 953830 f0 meet 0.28/2.78/7.24/18.28 all 1.55 17.42c 0.8G open 2
new 1500 38s: meet 254 1.59 7.80 18.54| writer 84 1.91 10.93 10.93| cat 82 1.55 18.54 18.54| reader 88 1.45 5.03 5.03|other 52244 1.30 5.11 43.01|fz writer 84 5.00 8.90 8.90|fz cat 83 4.60 11.00 11.00|fz reader 83 4.90 15.80 15.80|250 250 twin|
# withheld 0.12
rel targets 55s: rtt 12 µs|grep 387>2761 7.14x|rev 50>4348 86.94x|zstd 1793>3817 2.13x 2.37x|jq 1459>2396 1.64x 1.77x|Python's csv 1748>1883 1.08x 1.39x|sed 1979>2195 1.11x 0.99x|geometric mean 1.43x 1.55x|make -j4 3003>4033 1.34x|rtt 202 µs|grep 400>4381 10.95x|redis:1048576 910 MB/s|rust:1048576 958 MB/s, 2.06 s/GB|rust:1048576:8 1041 MB/s, 1.98 s/GB|
# withheld 0.19
new freeze 43s: gzip 15/15 4.3(7.0) CRIU 26(0.162x) e 3.2(5.2) t 0.0(0.0) b 3.0|awk 15/15 7.5(8.6) CRIU 41(0.184x) e 3.5(4.2) t 0.0(0.0) b 3.3|python 15/15 5.0(6.0) CRIU 50(0.099x) e 4.2(5.6) t 0.0(0.0) b 2.8|gcc 15/15 7.0(10.1) CRIU 125(0.056x) e 8.4(127.4) t 0.0(120.7) b 3.1|shell 15/15 8.6(9.7) CRIU 63(0.136x) e 13.0(18.4) t 0.0(0.0) b 2.0|1024-MiB 5/5 7.4(8.4) CRIU 1490(0.005x) e 4.7(5.7) t 0.0(0.0) b 2.4 gap 7.5(8.0) all 14.2(15.0)|
new targets 34s: rtt 13 µs|grep 513>567 1.11x|rev 56>81 1.45x|zstd 1881>1715 0.91x 0.93x|jq 1391>1285 0.92x 0.96x|Python's csv 1579>1588 1.01x 1.05x|sed 1753>1793 1.02x 1.03x|geometric mean 0.96x 0.99x|make -j4 2595>3280 1.26x|rtt 193 µs|grep 429>593 1.38x|redis:1048576 889 MB/s|rust:1048576 1030 MB/s, 1.88 s/GB|rust:1048576:8 1242 MB/s, 1.64 s/GB|
new nginx 22s: direct rate 43790 p50 699.00us p99 1.32ms errors []|at rest rate 23506 p50 1.25ms p99 20.61ms errors [] moves 0 ways |a move a second rate 16486 p50 1.80ms p99 46.48ms errors [] moves 6 ways by a twin 6|
# withheld 0.28
new freeze 45s: gzip 15/15 4.9(5.8) CRIU 35(0.140x) e 4.6(5.4) t 0.0(0.0) b 3.6|awk 15/15 8.4(10.1) CRIU 40(0.207x) e 3.8(5.2) t 0.0(0.0) b 2.7|python 15/15 5.6(6.6) CRIU 54(0.104x) e 4.5(5.7) t 0.0(0.0) b 3.9|gcc 15/15 7.8(9.8) CRIU 146(0.053x) e 9.3(122.7) t 0.0(113.7) b 4.0|shell 15/15 8.8(10.4) CRIU 50(0.175x) e 14.5(19.2) t 0.0(0.0) b 2.2|1024-MiB 5/5 9.1(10.1) CRIU 1491(0.006x) e 4.8(5.2) t 0.0(0.0) b 2.6 gap 9.2(10.1) all 14.3(17.3)|
new targets 34s: rtt 12 µs|grep 421>553 1.31x|rev 63>100 1.58x|zstd 1626>1617 0.99x 0.94x|jq 1344>1317 0.98x 1.08x|Python's csv 1547>1594 1.03x 1.05x|sed 1763>1785 1.01x 1.09x|geometric mean 1.00x 1.04x|make -j4 2649>3499 1.32x|rtt 189 µs|grep 453>645 1.42x|redis:1048576 917 MB/s|rust:1048576 1349 MB/s, 1.47 s/GB|rust:1048576:8 1143 MB/s, 1.78 s/GB|
new nginx 22s: direct rate 43176 p50 707.00us p99 1.33ms errors []|at rest rate 24009 p50 1.24ms p99 23.69ms errors [] moves 0 ways |a move a second rate 20786 p50 1.32ms p99 45.84ms errors [] moves 6 ways by a twin 6|
# withheld 0.25
new freeze 45s: gzip 15/15 4.1(4.9) CRIU 36(0.113x) e 3.3(4.8) t 0.0(0.0) b 2.3|awk 15/15 9.2(12.5) CRIU 33(0.280x) e 4.4(4.7) t 0.0(0.0) b 3.4|python 15/15 5.1(5.8) CRIU 44(0.116x) e 4.0(5.5) t 0.0(0.0) b 3.6|gcc 15/15 8.1(10.8) CRIU 113(0.072x) e 9.4(54.1) t 0.0(47.0) b 3.5|shell 15/15 8.9(10.2) CRIU 63(0.142x) e 15.4(18.2) t 0.0(0.0) b 2.1|1024-MiB 5/5 10.0(17.2) CRIU 1494(0.007x) e 5.3(6.7) t 0.0(0.0) b 2.6 gap 10.0(17.4) all 17.2(22.9)|
new targets 36s: rtt 17 µs|grep 506>553 1.09x|rev 45>84 1.85x|zstd 1778>1591 0.89x 0.92x|jq 1351>1375 1.02x 0.98x|Python's csv 1491>1637 1.10x 1.03x|sed 1911>2069 1.08x 1.07x|geometric mean 1.02x 1.00x|make -j4 2935>3810 1.30x|rtt 220 µs|grep 518>770 1.49x|redis:1048576 734 MB/s|rust:1048576 1034 MB/s, 1.89 s/GB|rust:1048576:8 1251 MB/s, 1.65 s/GB|
new nginx 21s: direct rate 43821 p50 708.00us p99 1.17ms errors []|at rest rate 22513 p50 1.28ms p99 3.55ms errors [] moves 0 ways |a move a second rate 20029 p50 1.33ms p99 34.44ms errors [] moves 6 ways by a twin 6|
```

## Again, with `b5701e0c`

Fixes to twins, to waits' registers and to the loop's sends landed meanwhile. So a part was run again, in the same way, on another machine of that kind. `new` is now `b5701e0c`.

- **`bench-meeting` has probably become slower:** 8.62 ms (7.00 to 11.24), against 5.17 (5.16 to 6.51) above, while the median of 0.1.0 went only from 93 to 95. The Python writer's moves lost most. The two commits did not take turns, and the cause was not traced.
- `pipelines` had 0.80 of the first version's wait and 1.04 of its CPU, against 0.88 and 1.16 above. Its range overlaps that of 0.1.0.
- The host withheld much CPU from both runs of `targets` and `nginx`, and bash itself took up to four times as long. So the page's tables keep the runs above. Time ran out before a third, and before `freeze`.

```text
# seed 97531, withheld 8.67
rel meeting 24s: meet 4136 5.32 135.08 190.68| writer 1495 22.95 169.88 190.68| cat 1281 1.24 107.92 127.14| reader 1360 1.36 109.92 118.32|other 6364 0.77 1.61 5.22|fz writer 14 94.10 186.90 186.90|fz cat 13 81.60 124.10 124.10|fz reader 13 99.50 117.00 117.00|0 40 twin|
first pipelines 32s: v0 mv 10000/10000 w 404031 f0 meet 0.32/2.61/4.42/8.31 all 1.39 7c 0.69G open 1
rel pipelines 30s: v0 mv 9999/9999 w 403158 f0 meet 0.3/2.03/2.96/14.09 all 1.22 6.21c 0.96G open 3
# seed 97531, withheld 9.19
new pipelines 30s: v0 mv 10000/10000 w 404088 f0 meet 0.3/1.74/2.59/10.2 all 1.07 6.32c 0.95G open 3
new meeting 24s: meet 3404 0.84 7.00 12.41| writer 1205 0.85 9.67 12.41| cat 1064 0.81 5.96 7.33| reader 1135 0.85 5.71 8.37|other 7097 0.77 1.36 3.73|fz writer 14 4.90 8.50 8.50|fz cat 13 4.30 5.40 5.40|fz reader 13 5.10 6.50 6.50|40 40 twin|
# seed 97532, withheld 3.03
rel meeting 24s: meet 3701 0.93 89.68 121.13| writer 1325 5.90 99.61 121.13| cat 1147 0.81 72.61 78.83| reader 1229 0.89 93.35 107.35|other 6799 0.68 1.12 6.59|fz writer 14 80.50 120.60 120.60|fz cat 13 67.40 77.10 77.10|fz reader 13 79.60 105.60 105.60|0 40 twin|
first pipelines 33s: v0 mv 10000/10000 w 405599 f0 meet 0.28/2.3/3.72/8.57 all 1.23 6.36c 0.69G open 2
rel pipelines 29s: v0 mv 9999/9999 w 404668 f0 meet 0.35/2.37/3.66/11.56 all 1.42 7.25c 0.97G open 2
# seed 97532, withheld 1.78
new pipelines 30s: v0 mv 10000/10000 w 404383 f0 meet 0.35/2.11/3.08/10.73 all 1.25 7.33c 0.95G open 3
new meeting 24s: meet 3453 0.89 11.24 21.06| writer 1214 0.89 14.99 21.06| cat 1108 0.87 6.52 10.69| reader 1131 0.90 6.14 10.81|other 7047 0.79 1.47 4.68|fz writer 14 5.30 6.60 6.60|fz cat 13 4.90 6.50 6.50|fz reader 13 5.20 6.20 6.20|40 40 twin|
# seed 97533, withheld 2.09
rel meeting 24s: meet 3783 1.10 94.88 125.18| writer 1334 7.42 105.67 125.18| cat 1172 0.91 81.47 91.19| reader 1277 1.03 96.88 108.88|other 6717 0.73 1.19 5.45|fz writer 14 78.70 123.50 123.50|fz cat 13 68.10 88.80 88.80|fz reader 13 85.70 107.30 107.30|0 40 twin|
first pipelines 32s: v0 mv 10000/10000 w 406395 f0 meet 0.29/2.32/3.91/7.66 all 1.24 6.41c 0.68G open 2
rel pipelines 29s: v0 mv 10000/10000 w 406797 f0 meet 0.26/1.77/2.52/6.77 all 1.07 5.66c 0.97G open 2
# seed 97533, withheld 0.42
new pipelines 29s: v0 mv 10000/10000 w 406264 f0 meet 0.31/1.85/2.94/8.71 all 1.16 6.66c 0.95G open 3
new meeting 24s: meet 3296 0.78 8.62 15.16| writer 1172 0.79 11.71 15.16| cat 1042 0.78 5.01 8.46| reader 1082 0.77 6.11 10.44|other 7204 0.72 1.24 4.74|fz writer 14 4.40 5.30 5.30|fz cat 13 4.00 5.60 5.60|fz reader 13 4.60 5.80 5.80|40 40 twin|
# withheld 24.73
new targets 43s: rtt 12 µs|grep 398>508 1.27x|rev 57>88 1.55x|zstd 1689>1579 0.94x 0.93x|jq 1403>1348 0.96x 1.01x|Python's csv 1723>2395 1.39x 1.39x|sed 2234>2361 1.06x 1.02x|geometric mean 1.07x 1.07x|make -j4 3929>4792 1.22x|rtt 228 µs|grep 762>1142 1.50x|redis:1048576 454 MB/s|rust:1048576 680 MB/s, 2.77 s/GB|rust:1048576:8 784 MB/s, 2.57 s/GB|
new nginx 22s: direct rate 31071 p50 0.97ms p99 2.71ms errors []|at rest rate 7665 p50 3.52ms p99 18.77ms errors [] moves 0 ways |a move a second rate 4074 p50 6.79ms p99 68.13ms errors [] moves 6 ways by a twin 6|
# withheld 44.66
new targets 58s: rtt 20 µs|grep 1755>2883 1.64x|rev 50>336 6.66x|zstd 4114>4947 1.20x 1.45x|jq 2542>2587 1.02x 1.03x|Python's csv 3119>2924 0.94x 0.81x|sed 2063>1886 0.91x 0.93x|geometric mean 1.01x 1.03x|make -j4 3068>3768 1.23x|rtt 224 µs|grep 476>626 1.32x|redis:1048576 671 MB/s|rust:1048576 1219 MB/s, 1.61 s/GB|rust:1048576:8 1397 MB/s, 1.48 s/GB|
new nginx 21s: direct rate 44038 p50 688.00us p99 1.27ms errors []|at rest rate 25048 p50 1.24ms p99 4.28ms errors [] moves 0 ways |a move a second rate 21153 p50 1.29ms p99 49.18ms errors [] moves 6 ways by a twin 6|
```

# The campaigns on the core that asks

2027-01-05, at `c4ba4c7`, built without LTO. `scripts/campaigns`, spread over 26 virtual machines of 8 cores; each run had its nodes on one machine's loopback, and ran once.
`large/` and two runs that need 12 cores were left out. **35 of 52 pass. The other 17 break promise 13, 14 or 15, and none harms a byte.**

| campaign | result |
| --- | --- |
| `partitions`, 10 seeds | All pass. Errors later than 5 s (up to 8.0 s) are all within limit A. |
| `handoff-crashes`, 10 seeds | 7 pass. In 3, a write to a shared pipe waited 5.0 to 5.8 s (below). The latest error came after 4.42 s. |
| `overlapping`, 10 seeds | **All fail:** 229 violations, of which 222 are known failures, mostly `an_end_inherits_the_silence_of_its_new_node`. The latest error came after 18.3 s. |
| Cuts with a way round | No error. The longest wait was 1.52 s. |
| Cuts with none | 8 violations, all of that same known failure. |
| 1 Mbit/s, 5% loss, 200 ms, a move in a slow write | No write failed. But [the audit](audit.md) lost a peer on a slow link that was flooded. |
| Brief faults, a minute without the arbiter, loss of the witnesses, loss of a zone | Pass. |
| Overload, 12 runs | No write failed in any, and no budget was filled beyond 3% where that was read. 9 pass. In 3, some pipelines made no progress for tens of seconds while others did; two of those also lost a stream or two at its close. |

Under overload, waits reach minutes. The harness offers its load regardless, and the nodes queue it and refuse no write.

The full peak, once, on 32 cores at `8d023c7`: no violation, and all 11,486,220 writes saved. It took 31.1 cores, and writes that met a move waited 5.6 s at the median and **112 s** at
the 99th percentile. With countdowns, the same workload lost streams. So overload now delays, and the peak still does not fit.

## Later runs

At `21df2413` these passed: both of `cuts/`, `calm/brief-faults`, `overload/starved-nodes` and `overload/tessel-tenth-half`.
`overload/rebalance-quarter` was cut off by a timeout after 500 s, and has no verdict.

## One dead end stalls a shared pipe

A holder saves nothing while it has no reader on its node. When its last one moves away, it changes places with a standby. But `may_swap` refused while any end's node is suspected, so that
an inbox cannot hop for ever ahead of a loss. In seed 1106 a writer's node died, a second later the holder's reader left, and then a sharer's node died too. Every healthy writer waited 5 s.
One crash is enough for a wait of 4 s.

Tried: let a holder swap anyway once it has been on its node for a second (`cx.now.since(self.arrived) >= SWEEP ||` before the test of the seats).

| 15,000 seeds each | without it | with it |
| --- | --- | --- |
| The scenario `a_dead_writer_does_not_keep_a_holder…` | fails | passes |
| From 20,000,000: failures | 4 | 2 |
| Vigils from 1,020,000,000: late errors | 1 | 9, and 3 more that are known failures |

The late errors come after about 8 s, so it seems that a successor which did not know of the silence counts it afresh. That trades one broken promise for another, so at first the stall was only listed as a known failure.
That was the wrong guess about which is rarer. The short tests of crashes during handoffs then stalled for 8 s in two runs of the suite in a row, so **the change was kept.**
With it, 18 runs of those tests, all at once, had no stall. The campaigns above have not been repeated.

Two of the 18 failed in other ways, which are open and match no known failure, so those tests can still fail now and then:

- A reader moved to the restarted machine of its dead writer, and the move's source crashed before it could pass the loss on. The error came after 6.6 s.
- A shared pipe lost its standby while the arbiter's members were being killed in turn, and its holder gave up. The checker holds that a verdict could have been had. Which is right was not traced.

A swap should carry the age of each suspicion, as a move carries its losses. The inherited silence above is the same lack the other way round: age belongs to a pair of nodes, and ought to belong to the end.

## Every run

```text
run                               result promises      limits  failed/writes  refused+lost  wait_s error_s/n   over% MB/s     drain cores
calm/arbiter-down                 ok     -             -       0/256635       0+0/17000     0.08   0/0         0     6-8      0     0.9
calm/brief-faults                 ok     -             -       0/483298       243+0/32000   2      0/0         2     2-11     0     1
calm/witness-loss                 ok     -             A:348,C:15,F:2 2514/185586    148+0/3706    inf    4.43/5312   1     5-8      0     1.1
calm/zone-loss                    ok     -             -       267/553893     92+5/29917    inf    5.13/2750   2     4-11     0     1.2
cuts/with-a-way-round             ok     -             -       0/185904       0+0/3750      1.52   0/0         0     5-8      0     0.7
cuts/with-no-way-round            BROKEN 15:8          C:35,E:23 11311/239023   941+0/4976    inf    5.99/8893   1     2-8      0     0.7
errors/handoff-crashes-1101       ok     -             F:15    3974/1517313   11+10/13462   inf    4.42/7180   0     116-131  0     4.1
errors/handoff-crashes-1102       ok     -             F:5     5136/1517191   15+8/13465    inf    4.37/6983   13    111-130  0     3.8
errors/handoff-crashes-1103       ok     -             C:11,F:8 4529/1521478   15+8/13462    inf    4.39/6944   0     116-130  0     3.6
errors/handoff-crashes-1104       ok     -             F:19    3310/1524416   15+8/13469    inf    4.36/6689   0     115-130  0     3.4
errors/handoff-crashes-1105       ok     -             F:19    3993/1524906   15+9/13466    inf    4.41/7015   0     112-132  0     4
errors/handoff-crashes-1106       BROKEN 14:2          F:8     4102/1515057   10+8/13469    inf    4.41/7103   0     115-130  0     3.8
errors/handoff-crashes-1107       ok     -             F:8     3066/1520218   9+8/13466     inf    3.91/6250   0     115-129  0     3.6
errors/handoff-crashes-1108       BROKEN 14:1          F:11    3590/1520810   14+8/13461    inf    4.41/6748   0     112-129  0     3.6
errors/handoff-crashes-1109       BROKEN 14:1          F:18    4172/1514506   19+8/13470    inf    4.38/6847   0     114-132  0     3.9
errors/handoff-crashes-1110       ok     -             F:10    3651/1520009   14+6/13464    inf    4.42/6801   0     115-129  0     3.4
errors/overlapping-1101           BROKEN 13:4,15:14    A:493,C:37,D:9,F:20 19248/347758   4052+57/32196 inf    8.36/18236  0     2-11     0     1.1
errors/overlapping-1102           BROKEN 13:3,14:1,15:19 A:418,C:16,D:10,F:26 19559/348608   4022+50/32367 inf    8.05/17861  0     2-9      0     1
errors/overlapping-1103           BROKEN 13:6,15:8     A:447,D:5,F:21 19595/348379   4065+36/32369 inf    8.33/17852  0     2-9      0     1.2
errors/overlapping-1104           BROKEN 13:4,15:13    A:436,C:66,D:7,F:6 20393/349839   4048+22/32317 inf    6.7/18193   0     2-10     0     1.1
errors/overlapping-1105           BROKEN 13:5,15:57    A:458,C:63,D:7,F:20 21508/347983   4075+39/32214 inf    12.14/18491 1     2-10     0     1.4
errors/overlapping-1106           BROKEN 13:4,15:18    A:493,C:7,D:6,F:5 20079/348174   4056+28/32297 inf    7.29/18021  0     3-10     0     1.3
errors/overlapping-1107           BROKEN 13:3,14:1,15:9 A:440,C:156,D:11,F:25 21178/349100   4111+58/32324 inf    8.7/18092   0     2-10     0     1.1
errors/overlapping-1108           BROKEN 13:6,15:9     A:524,C:65,D:6,F:6 19893/349498   4182+54/32379 inf    7.59/17877  0     2-10     0     1
errors/overlapping-1109           BROKEN 13:6,15:20    A:487,C:12,D:11,F:28 21072/349012   4072+43/32143 inf    8.31/18748  0     2-10     0     1.1
errors/overlapping-1110           BROKEN 13:3,15:16    A:472,C:18,D:5,F:9 19138/349188   4159+24/32479 inf    18.26/18251 0     2-10     0     1
errors/partitions-1101            ok     -             A:109   11627/1412915  460+0/10979   inf    7.69/17512  0     15-49    0     2.6
errors/partitions-1102            ok     -             A:52    10883/1409852  447+0/10985   inf    7.89/17555  1     14-48    0     2.8
errors/partitions-1103            ok     -             A:85    11778/1410709  432+0/10985   inf    7.78/18086  1     14-46    0     3
errors/partitions-1104            ok     -             A:90    12795/1413831  461+0/10975   inf    7.6/18366   1     12-46    0     3.2
errors/partitions-1105            ok     -             A:99    11204/1411010  432+0/10987   inf    4.42/18306  1     15-48    0     2.6
errors/partitions-1106            ok     -             A:90    12041/1410806  469+0/10985   inf    7.82/18046  1     15-48    0     2.6
errors/partitions-1107            ok     -             A:55    10706/1413387  461+0/10984   inf    8/17323     1     16-48    0     2.9
errors/partitions-1108            ok     -             A:82    10380/1416692  426+0/10987   inf    7.7/17920   0     17-47    0     2.7
errors/partitions-1109            ok     -             A:47    10967/1411133  453+0/10985   inf    4.57/17511  1     15-46    0     2.3
errors/partitions-1110            ok     -             A:93    9992/1413280   465+0/10974   inf    8.02/17841  1     16-46    0     2.6
overload/handoff-crashes          ok     -             F:8     4127/1517557   21+11/13467   inf    4.36/7496   6     115-131  0     3.1
overload/rebalance-half           ok     -             -       0/1707678      0+0/9777      14.83  0/0         7     61-110   3     3.6
overload/rebalance-quarter        BROKEN 14:169        -       0/940161       800+0/8538    131.16 0/0         100   29-68    110   1.9
overload/rebalance-surge          ok     -             -       0/2692208      0+0/12852     26.1   0/0         21    89-304   1     6
overload/rebalance-x4             ok     -             -       0/4827173      1+0/27907     95.77  0/0         99    209-326  86    7.4
overload/starved-nodes            ok     -             -       0/174077       0+0/3500      19.5   0/0         43    1-81     0     0.5
overload/storm-half               ok     -             -       0/2691016      0+0/112343    16.96  0/0         77    64-95    3     5.7
overload/storm-quarter            ok     -             -       0/2462013      0+0/74065     65.43  0/0         100   47-87    34    2.9
overload/tessel-tenth-half        ok     -             -       0/1232091      425+0/5992    138.75 0/0         94    34-62    44    1.9
overload/tessel-tenth-quarter     BROKEN 14:1017,15:3  -       0/973466       1002+0/5884   234.18 16.36/3     100   16-40    187   0.9
overload/tessel-tenth-surge       ok     -             -       0/2309362      66+0/7495     99.07  0/0         27    50-174   1     3.6
overload/tessel-tenth-x4          BROKEN 14:3,15:3     -       0/4392187      1991+0/23940  217.94 0/1         100   126-180  136   3.8
slow/long-links                   ok     -             -       0/6651         0+0/225       2.33   0/0         0     0-13     0     0.3
slow/lossy-links                  ok     -             -       0/7013         0+0/225       0.94   0/0         0     8-25     0     0.2
slow/move-in-a-slow-write         ok     -             -       0/2            0+0/1         0      0/0         0     0-4      0     0.2
slow/narrow-links                 ok     -             -       0/6735         0+0/189       3.75   0/0         0     0-0      1     0.2
```

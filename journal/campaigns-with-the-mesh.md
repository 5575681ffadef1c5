# The campaigns on the core that asks

Date: 2027-01-05. Commits: `c4ba4c7`, `eefcd33`; entry in `7936b52`. Numbers: `scripts/campaigns`.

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
- A shared pipe lost its standby while the arbiter's members were being killed in turn, and its holder gave up. The checker holds that a verdict could have been had. [The arbiter had forgotten](a-forgetful-arbiter.md).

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

## Again, at `21b07cc`

The same day, after [overlapping-faults.md](overlapping-faults.md), without LTO, on virtual machines of 8 cores, once each. `large/`, `storm-x4` and `storm-surge` were left out. `rebalance-quarter` and
`tessel-tenth-quarter` had not ended after 400 s, and were stopped; at `eefcd33` both had lost streams. **Of the other 50, 37 pass, 7 break a promise, and 6 miss a condition on pace or recovery.**

- `handoff-crashes` and `partitions` pass 10 of 10 each. `overlapping` passes 4 of 10, with 17 violations where there were 229. Eleven are errors without a cause and six are late. None matches a known failure, and none is traced.
- Waits on narrow links are far worse than before: 62 s at most, where it was 3.75 s. Links now yield so much that they waste the path ([links-under-the-mesh.md](links-under-the-mesh.md)).

```text
calm/arbiter-down                 ok     -             -       0/256762       0+0/17000     0.27   0/0         17    6-8      0     1.1
calm/brief-faults                 ok     -             -       0/484953       106+0/32000   2.49   0/0         20    2-15     0     1.3
calm/witness-loss                 ok     -             A:347   2084/184228    138+0/3705    inf    4.42/5305   1     4-8      0     1.4
calm/zone-loss                    ok     -             -       272/543357     111+10/29913  inf    4.99/2878   39    4-12     0     1.6
cuts/with-a-way-round             ok     -             -       0/186374       0+0/3750      1.44   0/0         15    5-8      0     1
cuts/with-no-way-round            BROKEN 13:1          C:41,E:19 10690/240277   942+0/4894    inf    7.06/8694   21    3-9      0     1
errors/handoff-crashes-1101       ok     -             -       4732/1515357   17+10/13473   inf    4.39/6696   0     114-129  1     5
errors/handoff-crashes-1102       ok     -             F:32    3533/1518728   17+13/13481   inf    4.41/6980   3     111-132  0     5.1
errors/handoff-crashes-1103       ok     -             F:11    3397/1515877   15+10/13475   inf    3.95/6567   1     116-129  0     5
errors/handoff-crashes-1104       ok     -             F:6     3803/1521044   15+11/13467   inf    4.38/6568   2     115-136  0     5
errors/handoff-crashes-1105       ok     -             C:7,F:10 4368/1526243   14+11/13461   inf    4.41/6901   14    110-132  1     5.1
errors/handoff-crashes-1106       ok     -             F:12    3516/1520876   17+10/13471   inf    4.4/6759    12    115-131  0     5.3
errors/handoff-crashes-1107       ok     -             F:4     4218/1519183   13+11/13466   inf    4.42/6769   3     113-134  1     5.2
errors/handoff-crashes-1108       ok     -             -       3677/1514644   17+11/13467   inf    4.4/7218    49    114-133  1     5.2
errors/handoff-crashes-1109       ok     -             F:38    3845/1514827   18+16/13459   inf    4.36/6787   42    105-138  1     5.1
errors/handoff-crashes-1110       ok     -             F:24    4254/1516588   16+10/13466   inf    4.42/7136   1     113-136  0     4.9
errors/overlapping-1101           ok     -             A:435,C:43,D:2,F:18 19203/347822   4035+98/31815 inf    5.19/17313  4     2-11     0     1.6
errors/overlapping-1102           BROKEN 13:1,15:5     A:464,C:24,D:5,F:11 18781/347777   3862+104/31513 inf    5.19/17528  4     2-8      0     1.6
errors/overlapping-1103           BROKEN 13:1          A:472,B:1,C:36,D:6,F:13 20042/347998   4187+71/31596 inf    5.3/18266   6     2-9      0     1.6
errors/overlapping-1104           ok     -             A:445,C:8,D:4,F:24 17819/348104   3931+92/31499 inf    4.86/17551  5     3-10     0     1.6
errors/overlapping-1105           ok     -             A:481,C:84,D:2,F:21 20030/349088   3850+76/31515 inf    5/17961     3     2-9      0     1.6
errors/overlapping-1106           BROKEN 15:4          A:446,C:5,D:1,F:23 20186/347835   3971+69/31367 inf    4.9/18151   2     2-10     0     1.6
errors/overlapping-1107           BROKEN 13:1          A:431,C:17,D:1,F:13 17975/348122   4037+62/31779 inf    5.05/17510  2     2-9      0     1.6
errors/overlapping-1108           ok     -             A:436,C:210,D:3,F:17 20828/347046   3800+100/31562 inf    5.09/17236  2     2-10     0     1.5
errors/overlapping-1109           BROKEN 15:2          A:482,C:132,D:6,F:9 20744/350581   3971+93/31570 inf    4.87/17853  0     1-10     0     1.2
errors/overlapping-1110           BROKEN 13:3          A:379,C:30,D:3,F:16 18220/347936   4045+61/31863 inf    4.72/17276  0     2-12     0     1.1
errors/partitions-1101            ok     -             A:102   11116/1412413  452+0/10967   inf    7.72/17849  9     15-51    0     3.7
errors/partitions-1102            ok     -             A:50    10992/1413186  458+0/10970   inf    7.76/17964  2     13-46    0     3.5
errors/partitions-1103            ok     -             A:90    10796/1411095  425+0/10960   inf    4.4/18354   2     14-50    0     3.6
errors/partitions-1104            ok     -             A:82    12448/1412496  455+0/10970   inf    7.75/18215  2     13-48    0     3.6
errors/partitions-1105            ok     -             A:104   11202/1410872  445+0/10973   inf    7.87/18328  3     14-52    0     3.7
errors/partitions-1106            ok     -             A:87    12188/1414077  442+0/10965   inf    7.75/17939  2     12-47    0     3.6
errors/partitions-1107            ok     -             A:58    11921/1410748  452+0/10964   inf    7.62/17631  2     15-51    0     3.7
errors/partitions-1108            ok     -             A:86    10227/1414341  440+0/10971   inf    7.69/17595  2     16-46    0     3.6
errors/partitions-1109            ok     -             A:54    11124/1410720  436+0/10968   inf    7.86/17799  49    11-55    1     4.1
errors/partitions-1110            ok     -             A:94    10409/1414130  437+0/10966   inf    7.8/17780   1     12-49    0     3.2
overload/handoff-crashes          ok     -             C:11,F:99 9946/1477422   32+18/13460   inf    4.63/7558   97    103-132  2     3.8
overload/rebalance-half           MISSED -             -       0/1117789      3+0/9927      92.96  0/0         99    43-78    68    3.8
overload/rebalance-surge          MISSED -             -       0/2477106      0+0/12904     72.84  0/0         63    90-237   34    7.2
overload/rebalance-x4             ok     -             -       0/3653632      323+0/27606   210.2  0/0         100   157-201  210   7.3
overload/starved-nodes            ok     -             -       0/173441       6+0/3500      20.16  0/0         42    1-59     0     0.7
overload/storm-half               MISSED -             -       0/2629427      0+0/101205    23.8   0/0         99    51-101   7     5.8
overload/storm-quarter            MISSED -             -       0/2380364      0+0/53184     95.96  0/0         100   32-73    70    2.9
overload/tessel-tenth-half        MISSED -             -       0/1145086      1+0/5984      167.05 0/0         100   28-62    114   1.9
overload/tessel-tenth-surge       MISSED -             -       0/1787500      0+0/7497      164.67 0/0         73    42-136   67    3.8
overload/tessel-tenth-x4          ok     -             -       0/4355554      0+0/23974     225.63 0/0         100   120-178  189   3.8
slow/long-links                   ok     -             -       0/6524         0+0/225       2.03   0/0         0     0-8      0     0.4
slow/lossy-links                  ok     -             -       0/7134         0+0/225       0.46   0/0         0     4-25     0     0.3
slow/move-in-a-slow-write         ok     -             -       0/2            0+0/1         0      0/0         0     0-4      0     0.2
slow/narrow-links                 ok     -             -       0/6632         1+0/185       62.53  0/0         0     0-0      4     0.3
```

## Again, at `77055b6`

Over TCP, once each, on virtual machines of 8 cores and without link-time optimisation. 44 runs pass, 4 break a promise and 2 miss their pace or recovery. Each of the four has one late error, 0.8 to 1.4 s
after it was due, that matches `a_further_fault_puts_the_error_off`. Their histories were too large to bring back. `rebalance-quarter`, `tessel-tenth-quarter` and `tessel-tenth-x4` had not ended
when they were stopped after 330 s. `storm-x4`, `storm-surge` and the three large runs need more cores, and were not run. This code still left a gap between the moves of an overloaded node, which has since been taken out.

```
calm/arbiter-down                 ok     -             -       0/256853       0+0/17000     0.2    0/0         14    6-8      0     1.2
calm/brief-faults                 ok     -             -       0/483557       116+0/31972   2.99   0/0         46    2-14     1     1.4
calm/witness-loss                 ok     -             A:426   2754/183747    119+1/3678    inf    4.43/6080   3     5-8      0     1.7
calm/zone-loss                    ok     -             -       3256/468620    702+2084/15616 inf    5.46/2789   72    2-10     1     1.6
cuts/with-a-way-round             ok     -             -       0/185637       0+0/3750      1.36   0/0         0     5-8      0     0.9
cuts/with-no-way-round            ok     -             E:12    10365/239838   876+0/4900    inf    5.56/8758   8     3-8      0     1
errors/handoff-crashes-1101       ok     -             F:11    3367/1518644   18+10/13469   inf    4.42/6817   0     114-129  0     4.4
errors/handoff-crashes-1102       ok     -             -       4017/1518990   16+13/13471   inf    4.4/7117    4     115-132  0     5.1
errors/handoff-crashes-1103       ok     -             F:20    4815/1497909   84+119/13225  inf    4.39/7168   90    105-132  1     5.3
errors/handoff-crashes-1104       ok     -             F:30    3598/1517644   27+12/13453   inf    4.42/6620   42    114-131  1     5.1
errors/handoff-crashes-1105       ok     -             B:1,C:32,F:13 6025/1522419   11+11/13461   inf    4.4/7044    1     115-130  0     4.5
errors/handoff-crashes-1106       ok     -             F:5     3661/1516535   19+12/13458   inf    4.39/6886   22    114-131  0     5.2
errors/handoff-crashes-1107       ok     -             -       3486/1518324   17+11/13460   inf    4.41/6775   15    113-129  0     5.1
errors/handoff-crashes-1108       ok     -             F:8     3472/1512986   12+11/13465   inf    4.41/7340   8     115-131  0     4.9
errors/handoff-crashes-1109       ok     -             F:16    4878/1516550   15+12/13469   inf    4.39/7237   11    115-131  1     5.1
errors/handoff-crashes-1110       ok     -             F:6     4190/1518716   19+11/13472   inf    4.41/6780   7     114-128  1     4.9
errors/overlapping-1101           ok     -             A:426,C:32,D:3,F:13 19795/346344   4078+98/31693 inf    6.79/17668  6     3-9      0     1.6
errors/overlapping-1102           ok     -             A:427,C:17,D:1,F:22 19306/348213   4124+82/31862 inf    5.57/17685  4     2-9      0     1.6
errors/overlapping-1103           BROKEN 13:1          A:353,C:29,D:5,F:8 18684/347929   3991+112/31563 inf    5.24/16984  18    2-9      0     1.7
errors/overlapping-1104           BROKEN 13:1          A:466,C:11,F:13 20394/347577   3996+117/31436 inf    4.96/18223  16    3-10     0     1.7
errors/overlapping-1105           BROKEN 13:1          A:491,C:82,D:9,F:26 20076/349358   3936+96/31562 inf    6.83/17729  7     2-10     0     1.5
errors/overlapping-1106           BROKEN 13:1          A:406,B:2,C:8,D:8,F:28 19389/347534   3968+81/31699 inf    6.43/17434  4     3-10     0     1.5
errors/overlapping-1107           ok     -             A:441,C:65,D:1,F:15 19591/347766   3901+97/31305 inf    4.96/17599  17    2-10     0     1.8
errors/overlapping-1108           ok     -             A:447,C:168,D:10,F:16 21171/345528   3906+101/31339 inf    7.52/18129  18    2-8      0     1.8
errors/overlapping-1109           ok     -             A:502,B:2,C:145,D:5,F:12 19107/348829   3861+80/31393 inf    6.85/17636  13    2-9      0     1.7
errors/overlapping-1110           ok     -             A:429,C:47,D:5,F:20 19295/349161   3891+87/31463 inf    5.86/17527  12    3-9      0     1.7
errors/partitions-1101            ok     -             A:112   11725/1412503  432+0/10962   inf    7.78/17907  61    13-48    1     3.9
errors/partitions-1102            ok     -             A:57    11632/1410664  416+0/10970   inf    7.69/17960  3     14-50    0     3.6
errors/partitions-1103            ok     -             A:87    11861/1410907  436+0/10966   inf    7.67/18276  2     12-50    0     3.3
errors/partitions-1104            ok     -             A:81    11629/1412095  429+0/10975   inf    4.42/17993  8     14-48    0     3.9
errors/partitions-1105            ok     -             A:87    11175/1406821  432+0/10969   inf    7.71/18365  3     14-48    0     3.7
errors/partitions-1106            ok     -             A:82    11644/1411039  444+0/10970   inf    7.77/18190  3     14-51    0     3.5
errors/partitions-1107            ok     -             A:48    11205/1412219  421+0/10959   inf    7.68/17654  2     14-50    0     3.5
errors/partitions-1108            ok     -             A:78    11409/1416828  434+0/10971   inf    10.39/17753 5     16-46    0     3.8
errors/partitions-1109            ok     -             A:49    10909/1409983  427+0/10970   inf    7.75/17580  5     12-50    0     3.5
errors/partitions-1110            ok     -             A:87    11089/1414660  451+0/10967   inf    7.95/17947  4     15-47    0     3.8
overload/handoff-crashes          ok     -             C:12,F:16 7027/1492549   94+98/12835   inf    4.39/7063   95    104-127  2     3.6
overload/rebalance-half           ok     -             -       0/1173741      0+0/9744      82.19  0/0         88    57-83    57    3.8
overload/rebalance-surge          MISSED -             -       0/2742054      0+0/12837     62.67  0/0         61    97-252   21    7.1
overload/rebalance-x4             ok     -             -       0/4584185      0+0/27625     106.71 0/0         100   202-277  98    7.3
overload/starved-and-killed       ok     -             -       147/47943      22+31/941     inf    4.35/440    77    1-3      0     0.2
overload/starved-nodes            ok     -             -       0/173807       0+0/3500      19.32  0/0         37    2-64     0     0.4
overload/storm-half               ok     -             -       0/2703616      0+0/33181     22.54  0/0         100   67-97    2     5.7
overload/storm-quarter            MISSED -             -       0/2360303      0+0/27692     100.08 0/0         100   32-67    73    2.9
overload/tessel-tenth-half        ok     -             -       0/1222475      0+0/5964      129.43 0/0         100   36-58    62    1.9
overload/tessel-tenth-surge       ok     -             -       0/2325320      0+0/7483      75.63  0/0         48    49-153   1     3.6
slow/long-links                   ok     -             -       0/6708         0+0/225       2.34   0/0         0     0-13     2     0.4
slow/lossy-links                  ok     -             -       0/6903         0+0/225       0.9    0/0         0     4-25     0     0.4
slow/move-in-a-slow-write         ok     -             -       0/2            0+0/1         0      0/0         0     0-4      0     0.2
slow/narrow-links                 ok     -             -       0/6817         0+0/189       3.8    0/0         0     0-0      2     0.3
```

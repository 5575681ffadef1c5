# Sweeps of fresh seeds

## The latest: 2 of 24,000 failed

2027-01-05, at `9098047`: ordinary runs from 31,030,000, 103,100,000 and 303,100,000, 8,000 of each. 31035183 was [a move that did not end](bug-a-straggler-keeps-a-move-from-ending.md), which is cured,
and 303107734 is [a connect that waits](bug-a-connect-waits-for-a-listener-in-doubt.md). 2,000 sieges from 3,032,000,000 all passed.

Of other seeds that failed there, 3021000681 was [a holder that waited](bug-a-holder-waits-for-an-unsent-reader.md) and 1021005200 [a leak](bug-a-holders-question-goes-unanswered.md), both cured.
3025001171 has [a starved standby](bug-a-starved-standby-takes-over-too-late.md) beside a holder that is filtered.

## Before: 4 of 22,000 failed

2027-01-05, just before `9925028`: 11,000 ordinary runs, 5,000 vigils, 2,000 strained runs and 4,000 sieges, from 30,000,000 into each range. That core lacked `8f3158f`, which cures the causes of all four, and of 29000153 below.

| seed | cause | test |
| --- | --- | --- |
| 1030000343 | The old holder forgot a handover that never arrived, and the verdict was forgotten too | `surviving_copy::a_standby_whose_handover_went_missing_goes_on_without_a_verdict` |
| 30002650 | A read that had waited through a pause began its search for the inbox anew | `found::bystanders::a_read_that_has_waited_through_a_pause_of_its_deposed_holder_ends_within_half_a_second` |
| 3030000181, 3030002631 | [An end in a straggler's message closed cleanly](bug-a-stragglers-parcel-closes-cleanly.md) | `stragglers::an_end_in_a_message_that_is_kept_for_a_straggler_does_not_close_cleanly` |
| 29000153 | A straggler's next claim did not confirm its grant, which had been set aside | `stragglers::a_grant_that_a_straggler_turns_out_to_have_had_is_not_recovered` |

1029010802, of the sweep below, was [a holder that outbid its reader's target](bug-a-holder-outbids-the-target-of-its-reader.md), which is cured.
The late errors of starved nodes now count as a known failure, and not among these.

## Before that: 55 of 114,000 failed

2027-01-05, in three sweeps while the core was changing, so replay each seed at its commit. They lean on sieges and vigils. Two more sweeps, of older cores, had 37 failures in 69,000.

| near | seeds | failed |
| --- | --: | --: |
| `af11a47` | 42,000 | 31 |
| `3b139f2` | 33,000 | 9 |
| `af177bd` | 39,000 | 15 |

Those of the last, of which some may have been cured since:

| promise | what | seeds |
| --: | --- | --- |
| 1 | An error in place of saved bytes | 1029006661, 1029010802, 3029002033, 3029004199 |
| 3 | A clean end, though a writer lay in the message of a reader that had been given up | 1029007681 |
| 8 | `Recover` gave a reader bytes that it had read | 29000153 |
| 13 | A loss reported late | 2029002389, 3029004348 |
| 14 | A long wait | 29009693, 3029007966 |
| 15 | An error with no cause | 29001569 (cured), 3029006607, 2029002063, 2029003933 |
| 20 | A refusal with no cause | 1029011688 |

## Before: 38 of 119,600 failed

2027-01-05, in two halves: at `642dca4` from 500,000,000 into each range, and at `16aec8c` from 600,000,000 into each. The two have the same core, and the later has a stricter checker.
All the failures of the first half are the same at `16aec8c`. Every seed that was started has a result. **No byte was repeated, reordered, changed or silently lost.**

| range | begins at | first half | second half | failed |
| --- | --: | --: | --: | --: |
| ordinary | 0 | 28,000 | 24,000 | 5 |
| vigils | 1,000,000,000 | 14,000 | 12,000 | 7 |
| slow links, starved nodes, detours | 2,000,000,000 | 7,000 | 6,000 | 5 |
| sieges | 3,000,000,000 | 14,000 | 12,000 | 20 |
| long faults, restarts of the arbiter | 4,000,000,000 | 1,400 | 1,200 | 1 |

A further 202 violations matched [the known failures](../lab/history/src/check/known.rs). Each seed counts by the failure that it reports. Those in bold were
once pinned in the tests.

| promise | what | failed | seeds |
| --: | --- | --: | --- |
| 1 | An error in place of saved bytes | 4 | **1500009321**, 1600004578, 2600005804, 3600007970 |
| 13 | A loss reported late | 11 | 500025031, 1500006757, 1600002321, 2500004952, 2600002777, **3500000988**, 3600001355, 3600002586, 3600005807, 3600006914, 3600009445 |
| 14 | A move, a read or a sealed process waited for over 5 s | 3 | 500011017, **600021260**, **1600006694** |
| 15 | An error with no cause | 16 | 500000585, 600023032, 2500002561, 2500006729, **3500004032**, 3500005742, 3500006931, 3500012286, 3500012986, 3600002584, 3600004975, 3600005825, 3600007468, 3600007793, 3600007916, 3600010221 |
| 20 | A refusal with no cause | 2 | 1600003666, 1600009746 |
| | A mirror was never freed | 1 | **3600009738** |
| | An end in a message still waited for a verdict after all had healed | 1 | **4600000740** |

The later violations of these seeds were listed too, and are of the same kinds. 4600000740 stops before its history is checked.
None was traced to its cause, so some may be known issues, and some the checker's false alarms. 500025031 looks like one of those: its stream lost no writer.

These seeds of earlier sweeps still fail at `16aec8c`:

| promise | seeds |
| --: | --- |
| 1 | **1000207913**. The holder and one of two standbys die, and [the other lets go](bug-election-leaves-one-copy.md). At `e2f022a` it was put down to a reader that kept moving, and was evicted before it reached the winner; that has no test of its own. |
| 13 | 50005985, 1000307888 |
| 14 | **70015344** (a move of 5.007 s), 1000207668, 1000301054 |
| 15 | **70010454** (a plain stream under four cuts that overlap), 1000311617, 2000107614, 60010944 ([a false alarm](bug-a-name-had-two-owners.md)) |
| 20 | **60007140**, 1000101333 |

## Earlier: four million on the core that asks

2027-01-05, at `8317e47`. The aim was five million seeds that had never been run, with no failure. **It was missed.**

```sh
cargo xtask sim --from 10000000 --seeds 4400000     # ordinary runs
cargo xtask sim --from 1010000000 --seeds 400000    # vigils
cargo xtask sim --from 2010000000 --seeds 200000    # slow links, starved nodes, detours
```

They ran in chunks on 320 cores, for four minutes. 4,232,000 have a result. The other chunks were ended by the watchdog, at a seed whose
check ran on and on, or had not finished. 1,223 failed, and 1,663 further violations matched [the known failures](../lab/history/src/check/known.rs).
**No byte was repeated, reordered, changed or silently lost.** Any change to the core gives a seed another run, so replay these at that commit.

| failures | what | example | state |
| --: | --- | --- | --- |
| 4 | A write got `BrokenPipe`, though its reader was lost and had not closed | 12777942 | fixed |
| 1 | `WriterLost` in a run with no fault | 13671249 | fixed |
| 8 | A saved write on one node only | 2010008592 | see "The only relay" |
| 44 | An error in a run that allows none | 2010003323 | 35 have gone with that change. Those of the other nine that were traced are openings |
| 305 | An opening or a connect by name took more than 5 s | 12855648 | open |
| 156 | A refusal with no cause, mostly of a connect | 10012809 | open |
| 371 | A loss reported late | 10007980 | open; those looked at have overlapping faults |
| 215 | An error that no fault explains, in a run with faults | 10007628 | open |
| 71 | A move waited more than 5 s | 11258659 | open |
| 12 | A read, a close or a sealed move stalled | 13934726 | open, not traced |
| 27 | Something was not freed, or a drain did not end cleanly | 10101949 | open, not traced |
| 9 | The arbiter was asked with no fault | 10174470 | open, not traced |
| 34 | The check did not end (not among the 1,223) | 11338573 | the checker's cost; cured for two of the three tried |

### The two that were fixed

**A loss looked like a close.** A reader had passed a copy of itself into its own pipe, and was then lost. The copy was now unreachable, and the collection of cycles
closed it in good order, so the writer saw what a clean close gives. The ledger now remembers how its latest reader went, and a cycle goes the same way.

**A live writer was reported lost.** A process passed a pipe's writer, and moved to the carrier's node with that pipe's inbox. There the carrier's keeper was the later of the two,
so the sender's was dropped, and with it the inbox's new address. The seat still named the old node, which had no forward, since the reference had travelled with its inbox.
The later keeper now takes the better address. Each has a scenario in `found/parcels.rs` that fails without its fix.

### The only relay

All eight, and most of the errors, were one story: a cut with a way round through a third node, which the operator drains and switches off. The run counted as having no fault, but after that
there is no way round, so the error is right. Such runs now keep a third node open. The product has a defect here too, which is still open: **a drain does not wait for detours.**

### What to do next

**Openings by name are the last countdown, and the largest class.** They have three patiences of their own (`timing.rs`), which must be short enough for the five seconds and long enough for a slow link, and
cannot be both. On a slow link or a starved node one fails as `Lost` (2010194523, 2010153601), and a process that moves again and again starts its wait for a dead keeper anew on each node (12855648).
They should ask, as references do: the arbiter should stop naming a keeper that the mesh has lost, and an opening should end only on an answer or a loss.

**A third copy does not survive two crashes.** In 6013408 an old standby crashed, the holder won the election that this caused, and it crashed half a second later. The new standby, which had everything,
found that question decided against it and let go. The error is explicit, but the bytes could have been saved.

The checker's cost is in `hit_adrift`, which searches every nearby process against every nearby shared stream.

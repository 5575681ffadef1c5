# Four million fresh seeds on the core that asks

Date: 2027-01-05. Commits: `8317e47`, `21b07cc`; entry in `c4ba4c7`. Numbers: `cargo xtask sim`, with the ranges that it gives.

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

## The two that were fixed

**A loss looked like a close.** A reader had passed a copy of itself into its own pipe, and was then lost. The copy was now unreachable, and the collection of cycles
closed it in good order, so the writer saw what a clean close gives. The ledger now remembers how its latest reader went, and a cycle goes the same way.

**A live writer was reported lost.** A process passed a pipe's writer, and moved to the carrier's node with that pipe's inbox. There the carrier's keeper was the later of the two,
so the sender's was dropped, and with it the inbox's new address. The seat still named the old node, which had no forward, since the reference had travelled with its inbox.
The later keeper now takes the better address. Each has a scenario in `found/parcels.rs` that fails without its fix.

## The only relay

All eight, and most of the errors, were one story: a cut with a way round through a third node, which the operator drains and switches off. The run counted as having no fault, but after that
there is no way round, so the error is right. Such runs now keep a third node open. The product has a defect here too, which is still open: **a drain does not wait for detours.**

## What to do next

**Openings by name are the last countdown, and the largest class.** They have three patiences of their own (`timing.rs`), which must be short enough for the five seconds and long enough for a slow link, and
cannot be both. On a slow link or a starved node one fails as `Lost` (2010194523, 2010153601), and a process that moves again and again starts its wait for a dead keeper anew on each node (12855648).
They should ask, as references do: the arbiter should stop naming a keeper that the mesh has lost, and an opening should end only on an answer or a loss.

**A third copy does not survive two crashes.** In 6013408 an old standby crashed, the holder won the election that this caused, and it crashed half a second later. The new standby, which had everything,
found that question decided against it and let go. The error is explicit, but the bytes could have been saved.

The checker's cost is in `hit_adrift`, which searches every nearby process against every nearby shared stream.

## Five million more, at `21b07cc`

4,250,000 ordinary seeds from 73,900,000, 595,000 vigils from 1,078,900,000 and 255,000 strained ones from 2,079,600,000: the first 85,000 of each 100,000. **499 of the 5,100,000 fail outside the list,**
and 34 violations are on it. Before, it was 1,223 and 1,663 in 4,232,000, by a more lenient checker. No byte was repeated, reordered, changed or silently lost.

| failures | what |
| --: | --- |
| 202 | An error that no fault explains. Three are in runs that allow none: 74041336, 74705914, 76209492. |
| 121 | A loss reported late. |
| 89 | A move, an opening or a read that waited more than 5 s. |
| 44 | A refusal with no cause. |
| 27 | Something was not freed, or a drained node still relayed. |
| 12 | The arbiter was asked with no fault. |
| 3 | A write seemed to be saved without two copies. In 76620529 the reader's node did have it. 74179160 and 74784692 are not traced, and come first. |
| 1 | A process was lost in a move: its source crashed, and the arbiter forgot just as the target woke from a pause (78531693). |

Of the errors without a cause that I read in an earlier sweep, about a third were one story. A long cut heals for a moment, new streams cross, and the next cut finds the clock for stuck frames still
running. I could not make a scenario of it, so it is neither cured nor listed.

## Four sweeps in one day

Each on new seeds, 82 to 83% ordinary and the rest vigils and strained runs. In the last two, half were over channels. The checker was made more exact and the list of known failures grew in between, so both columns count.

| commit | seeds, from | failed outside the list | violations on the list |
| --- | --- | --: | --: |
| `b8e29c7` | 1,800,000 from 100,000,000 | 199 | not totalled |
| `eb7cafa` | 3,000,000 from 110,000,000 | 147 | 56 |
| `49b2751` | 2,000,000 from 120,000,000 | 248, of which 202 over channels | 53 |
| `3393036` | 1,600,000 from 130,000,000 | 30 | 126 |

[overlapping-faults.md](overlapping-faults.md), [errors-without-cause.md](errors-without-cause.md), [stalls-and-leaks.md](stalls-and-leaks.md) and [between-two-cuts.md](between-two-cuts.md) have the stories.
3131054373 in the last sweep says that a write was saved too soon. It first shows in the simulator's count of copies when `Recover` asks for it, and that count does not see bytes that are set aside. I read it as a false alarm, and did not change the rule.

**Five million at `77055b6`:** 4,995,000 seeds from 140,000,000, 18% of them over channels. **81 fail outside the list,** where 499 did before, and 276 violations are on it, where 34 were. 31 are errors without a cause, 18 late
errors, 14 refusals, 15 hangs or stalls and 2 leaks. One was a refused write that was read, which is cured. None repeated, reordered or silently lost a byte. After that cure, 15 of a million more failed (`a9719c7`, from 150,000,000).
None of these has been traced. 143439212 and 3145406905, whose moves never end, and 3150925305, a lost writer after 0.15 s, come first.

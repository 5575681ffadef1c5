# The transport paced by a queue that had gone

Status: fixed

**Found by** a study of overload in the simulator.

**How it showed.** Five seconds after 13 slow readers had recovered, 482 of their 2,600 writers' links still had frames waiting.

**Cause.** A share of under four packets pauses for its smoothed round trip divided by its size. That average falls by an eighth with each answer, and a pausing share gets one answer a second.

**Fix.** The round trip counts as no more than four times the latest sample. The first version took the latest itself. Any queue lets some packets through quickly, so that ended the pauses which keep a full network fair, and failed the test of `full-uneven`.

| the bound, with nothing else changed | links waiting after 5 s | `full-twice`, writes a second | `full-uneven` |
| --- | --: | --: | --: |
| None | 654 | 36,900 | 26,800 |
| The latest sample | 0 | 33,200 | 22,100 |
| Twice that | 0 | 36,300 | 22,800 |
| **Four times** | **0** | **37,100** | **27,000** |

**Test.** `frames_flow_within_five_seconds_of_a_queue_that_has_gone`.

**Cost.** None was measured.

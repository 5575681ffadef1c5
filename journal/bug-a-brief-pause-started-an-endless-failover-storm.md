# A brief pause started an endless storm of failovers

Status: fixed

**How it showed.** Found by a tester of the core, on real nodes. One of five nodes held 20,000 idle FIFOs, each with a reader there and one on a second node, and was paused for 1.2 s.
From then on most reads and writes never returned, with no error, and every daemon's memory rose: to 1.3 GB after 130 s.

**Causes.**

- A standby that misses its holder asked after each reader every 200 ms, answered or not. All of a holder's standbys are on one node, which so asked faster than its link carried.
- A tick looks at every shared stream, and during an election the next is due within 50 ms. With so many it took longer than that, so each turn of the loop had one. But a turn reads and writes only 128 KiB of a link.

Pings waited behind the questions, so living nodes seemed silent, and their streams began elections too.

**Fix.** A standby asks a node again only once that has echoed a later ping (`inbox/canvass.rs`), so a link holds one question for each reader at most.
While links have work, a tick waits until they have had twice as long as the last one took, and 0.5 s at most (`daemon/admission.rs`).

One run of each, with five nodes and three members on three cores that other work shared:

| FIFOs, and the holder's fault | before | after |
| --- | --- | --- |
| 20,000, paused for 1.2 s | No call that began after 20 s returned. The idle nodes went from 19 to 144 MB in 40 s. | The slowest call took 1.4 s. The idle nodes stayed at 20 MB. |
| 10,000, paused for 1.2 s, on much busier cores | | The slowest call took 3.2 s. The idle nodes stayed at 20 MB. |
| 10,000, switched off | | The slowest call took 16.9 s, and all was calm after 20 s. |

**What that left.** Every stream fails over by itself, with its own verdicts and its own new standby. So when thousands lost one holder, calls waited for well over 5 s, and were told nothing.
An idle holder of 20,000 also used about half a core. On the much busier cores, the opening of 20,000 did not end in two runs, of 150 and 240 s. In the second the idle nodes grew to 60 and 110 MB with no fault,
so needless failovers had probably begun; whether they would have ended is not known. Shared streams now [rest, and fail over in turn](resting-streams.md).

**Tests.** `crowded::a_standby_asks_after_a_reader_again_only_once_its_node_has_read_the_last_question`, and in `admission.rs`, `long_ticks_leave_busy_links_most_of_the_time_and_are_put_off_for_nothing_else`.

**Cost.** A ping for each pair of nodes in each round of questions. Over a round trip of more than 200 ms a question is repeated less often. On a node whose links are busy, what a tick decides
can come later by twice the length of a tick. No format changes.
On two cores that builds shared, `overload/starved-nodes` passed without the fix and twice with it; the longest waits were 99 s, and 104 and 96 s. `calm/brief-faults` was cut off there after 330 s, with no verdict.

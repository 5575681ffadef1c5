# Some fixed seeds fail on channels

Status: open

Most of CI's fixed seeds run on the model of TCP, though the daemons use channels. At `20a02488` the same 13,702 were run on channels: 0 to 10,000, and those of `lab/sim/tests/random.rs`.
Seven failed, and none for a byte that was lost, repeated or skipped. Each has a test in that file. Those that are open are expected to fail.

| seed | what the trace shows | state |
| --- | --- | --- |
| 13000000169 | A writer exits while its `Duplicate` waits for a paused holder, and its node loses its power. The holder wakes, registers the duplicate, and counts two lost writers. The loss is real, and the count is one too high. | open |
| 10000008170 | An opener waits for 3.4 s for a dead node, moves, and tries for 2.8 s more. | open |
| 15000000031, 11000000749 | The caller keeps moving while the name leads to a dead node, and its error takes 5.12 s and 5.01 s. | pass since a later fix to openings |
| 13000000597 | A write waits for 4.3 s behind a wrong MTU, on a path that loses a tenth of its packets. Its receipt comes 1.6 s after that has healed. Why it takes so long was not found. | open |
| 13000000917 | A reader is frozen for a move whose target is cut off, and then starved. It is thawed, and told of its loss, after 5.7 s. | open |
| 10000002595 | A path that loses a tenth of its packets is reported as blocked, and a standby bids with no fault. The run ends there. | open |

Seven against none looks like a cost of channels, but the fixed seeds pass on TCP because their failures there have been mended. Fresh seeds, at the same commit, show no difference. These were not traced.

| seeds | failed on TCP | failed on channels |
| --- | --- | --- |
| 3,000 sieges from 3300000000 | 3300000125, 3300002174 (late losses), 3300000682 (a shutdown that waits), 3300002076 (`Unknown` with no cause) | 13300000843, 13300000868, 13300000950, 13300001412, 13300002950 (late losses) |
| 3,000 vigils from 1300000000 | 1300001840 (a late opening) | none |

At `6c6cb959` the 13,702 were run again. The five open ones fail still, and so does 10000003811, in which a move to a machine that has just lost its power and restarted waits 4.8 s before its freeze, and ends after 5.07 s.

## Why the count of lost writers cannot be exact

In 13000000169 the holder has sent its answer to `Duplicate`, and the caller's node dies. Whether the call had returned depends on whether that last frame arrived, which the holder cannot know.
A further round trip only moves the doubt to another frame. To count a duplicate only once it has attached would miss one that a process did have, and could end its stream cleanly. So the count errs upwards, and only where a writer is truly lost.

That rule was tried. It passes `found::traced::a_duplicate_that_no_process_ever_had_is_no_lost_writer`, and counts one too few in the test after it, whose holder has received the same frames.

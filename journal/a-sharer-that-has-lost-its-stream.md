# A sharer that has lost its stream

## The problem

Both sides drew a final conclusion from ignorance, and each lost saved bytes to one cut and one restart.

- A holder took the restart of a straggler's node for its death, though it had moved away in the cut.
- A straggler took the restart of the copies that it knew, or their "gone", for the end of the stream, though they had handed it on.

## What was chosen

**A sharer moves only after every copy has its destination.** The word goes out with the reservation, and no call is held back while its answer is awaited. A pipe's sole reader has its inbox with it, and waits for nothing.
A sharer that reaches no copy is refused the move, unless the copies that it knows are dead: otherwise a stream that ended long ago would pin a process for ever. That knowledge travels with the move, since the target may have started later.

**A restart frees bytes only for a reader that this rule has held back.** Two kinds are not held back: one that lies in a message, and one whose last known holder is dead. Each copy notes which nodes have held the inbox since each reader
last attached, and keeps the bytes if one of them is gone.

**Ignorance is never final.** A dead copy counts as a silent one, and a reference remembers every node that it has named since a holder last answered. A former holder keeps a trail to the next, and the node where a stream
with stragglers ended keeps that fact, so most stragglers still get their `Lost`. [A trail is kept for as long as it may be needed](trails.md).

**An operator can declare a node dead,** which ends all of these waits.

## What it costs

Bytes now stay until an operator acts in about 1% of the simulator's runs (195 of 22,600, where it was 1): those in which a node dies with a reading end in an unread message, or a sharer's node dies as well as its holder's.
The simulator's finale plays that operator only in such runs. The added wait of a sharer's move, two round trips beside the reservation's, was not measured.

## What was tried or weighed

| option | why not |
| --- | --- |
| Record in each seat the one holder at which it last attached, and let it move unrecorded only if that one is dead | Built first. It refused moves for ever when that holder had handed on to a node that then died, or was the reader's own node: 4 of 22,600 runs, and still 2 with the second case mended |
| Free the bytes if the inbox is still at the standby that the reader knew | The holder cannot know that the reader has heard of that standby, without an answer from every sharer to each change |
| Hold back the move of a process whose unread messages carry reading ends | The carrying stream can become shared, and then leaves by a swap or a failover that nothing holds back |
| Never take "gone" for final | Every stream that ended while its node forgot it would leave its stragglers cut off for ever |

Tests: `stranded::`, and `passed_readers::they_outlast_the_restart_of_a_node_that_their_message_has_left_in_a_cut`.

One cost was found by the simulator. A frozen process can be passed a straggler, whose search for its stream takes 300 ms, and a move with news of a loss was called off after 200 ms. The move now waits for that search.

# A reading end in a message that failed as unknown lost its saved bytes

Status: fixed

**How it showed.** On real nodes, a reading end was sent to a node that could hear but not send. Its receiver got `CutOff` and then `Lost`, though no node died ([seed 211](audit-of-the-promises.md)).
That record is gone, so the story was staged in the simulator. It passed as told, and failed once the sender moved between the end's getting its seat and the message's arrival (10 runs of 20), or the receiver did (20 of 20, with a killed sender).
Both moved all the time in the audit. The simulator's seed 2240001484, which replays at `c0384b39`, has the same cause: there the carrying stream was swapped.

**Cause.** A passed end's seat has a *destination*, which is where the carrying stream was when the write was called. Four places took that for where the message is.

| where | what went wrong | cure |
| --- | --- | --- |
| The write fails as unknown | The sender said "gone". The holder asked the destination, which knew nothing, or had forgotten it in the sender's move. | The sender lets the end lapse, and names the node that it last sent the write to. |
| The sender is killed | Its ends were given up one by one, before their write. | Those that have been sent go the way of their write. |
| The sender's node restarts | The holder asked the destination. | A destination speaks only for a process's own reader. |
| The same, and that node held the end's stream | A dormant standby dropped the only copy when the destination knew nothing. | It stays for any end that may be in a message, and publishes itself. |

A fifth showed in that seed. A shared carrier becomes the keeper of an end only once its standbys have the message. While it waited for a verdict it would have said "gone" of an end in its own queue. It now holds the question.

**Options.** The sender could have told the end's stream each new address of the carrier, and waited for every copy to have it before sending the write again. That puts two round trips on each redirected write that passes an end,
and the carrier can still move once it has the message. The cost of what was chosen is that of limit J: if a sender's node dies with such a write open, the bytes stay until the receiver comes or the node is declared dead.

Bytes that are saved after an end has been given up are for the other readers, as for any straggler.

Tests: the last four of `passed_readers::`.

# A doubt freed the saved bytes of a reading end in a message

Status: fixed

Tests: `passed_readers::`.

## The problem

On real nodes, 24 workers each had an unread message with the reading end of a pipe in it, and were asked to move just as their node's packets were dropped for 6.5 s.
Nobody died. The workers whose moves were in doubt, and were then refused, read `Lost` in place of the saved bytes.

A source that has lost its target and gets no verdict tells the process's peers not to wait. For the ends in unread messages it did so with `Custody::Lost`, so their
keeper said "gone" to their inboxes. That takes a seat away for good, and with the last reader's seat go the bytes. A process's own readers were never treated so: they lapse, and become stragglers.

## The other cases

Every use of `Custody::Lost` was read with one question: can anybody still read the message? In four more places somebody could.

| where | who may still read the message |
| --- | --- |
| The carrying stream's last reader lapses | That reader, as a straggler |
| A grant with the message is set aside for a straggler | The straggler, which may even have the end already |
| The carrier's holder lies dormant | A straggler, or a reader at the standby |
| The carrier's holder gives up | A reader at the standby that inherits |

Scenarios for the first two failed in 20 seeds of 20, as did the one for the move. The last two have no scenario of their own.

The rest of what a source forsakes is sound. Its readers lapse. Its writers are lost, and their saved writes stay in the queue. The writers of its travelling inboxes drop their
second copies, but those bytes are then wherever the process is.

## Options

- **Tell the ends nothing.** That loses no byte, but their writers would wait for as long as the doubt lasts.
- **Take the loss back when the move is refused.** The bytes are gone by then, and an error is final.
- **Let reading ends lapse** (`Custody::Lapses`), which was chosen. Peers get the same errors at the same times as before, and the end keeps its seat as a straggler.

The holder now stays the keeper of the ends in a grant that is set aside. When that grant is recovered by another reader, it passes them to the node that the grant was sent to, since only that can say whether they live.
Stragglers can now lie in each other's messages, so the search for unreadable cycles counts them once a stream has no reader left.

In 22,600 seeds of all kinds the same five failed as before, none for a byte.

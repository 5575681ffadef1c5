# A move can hide that a worker left bytes unread

Status: fixed. Tests: `serve::unread::` of `programs`.

**Found by** an independent test of services under `--churn`. A worker read one line, answered, closed its stdout and exited 30 ms later, with 3,000 bytes unread. Its client should be reset.

**How it showed.** 10 of 1,710 clients got a clean end instead, with and without `--buffered-writes`. So did 7 of 466 at de285743, and none of 739 without moves. Six moves well before or after the close were all right.

**Cause.** Not traced. By reading, the stage acts on its unread input only while it is not frozen, and that fact does not travel. So an exit that meets a move's last stop would lose it.

No fix has been tried, and it has no test yet.

## Later

That reading was one cause of five, and not the common one.

| cause | fix |
| --- | --- |
| Bytes that the stage had taken were released, so the door's outbox was empty and it [asked nothing at the end](unread-bytes-are-a-reset.md#the-order). It counted on the receipt of the forfeit coming first. After a move the door is not attached to the inbox, and gets no receipt. | A worker that has forfeited bytes ends its answer as lost. One stream then has both facts. |
| A read was in flight when the program closed its input. The close let it finish, and its bytes were dropped with no forfeit. | The read is cancelled and awaited, as for a shared input. |
| The end of the answer did not wait for the close of the input, nor, after an exit, for bytes that had yet to reach the kernel pipe. | It waits for both. |
| The warden noted that a program had closed its pipe over unread bytes, and that note did not travel. A second independent test found this one. | The note is gone. The warden keeps the bytes in the pipe, and those travel. |
| An exit with bytes in the pipe was heard while the stage was frozen. | That move is postponed until the stage has thawed and forfeited them. |

**What failed.** With all but the first and the wait for the close, 8 of 11,325 clients still got a clean end. My guess was that the close was overtaken. With the wait it was 17 of 4,386. With the first row it was 0 of 4,413, in 2,307 moves.
To have the door ask at every end would have been exact too, and would have cost every connection a round trip.

**The tests** pause the warden, so that the program exits in the freeze. Two of the three fail without the fixes. The one for the last row passes without them too, as that move is mostly refused for an exit; no test stages the first row.

**Cost.** A client on the libraries that calls a service's listener gets `WriterLost` after the answer if the worker has forfeited bytes. `Input` has a new field in protocol 51.

**A sixth cause** was found by an independent test of that fix: 22 of about 2,050 clients that had shut down for writing still got a clean end. The warden took the bytes for left only if the pipe had no reader, and the helper that copies pipes for a move is one.
It now looks whether any process of the program has the pipe. No test in the repository stages that moment.

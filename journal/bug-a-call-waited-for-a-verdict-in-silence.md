# A call waited for a verdict in silence

Status: fixed

**How it showed.** In audits of real nodes with one cut at a time. A read on the smaller side of the cut, whose claim had reached a copy, ended only with the healing: one with a timeout of 3 s took 30 s.

**Cause.** A stream that waits for a verdict refused only the calls of which no copy had heard.

**Fix.** Each reference now answers every call once it is told of the wait.

| call | answer |
| --- | --- |
| A read with an open claim | Refused. The claim is retracted in a new attachment, as a straggler's is |
| A write that has been sent | `Unknown`, and the writer is lost |
| A close | It returns, a writer's as `Unknown`, and takes effect when the stream goes on |
| A duplicate | Refused. The unborn reference is closed, so it counts as no lost writer |
| The return of a loan | `Unknown`. The offer stays open with no caller, and the loan is set aside if it cannot go back. A straggler does the same, where it used to end for good |

Two retracted grants reach the holder in the order of their claims, so the first seems overtaken by the second. A kept grant therefore rejoins the queue once every later one has.
One that has truly been overtaken is kept for its node, and shows in no status until no reader there is left.

**The write.** It cannot be refused: the other copy may have won and delivered it. To keep the writer alive after `Unknown` would break the rule that an error is final, on which the libraries rely.
So a writer with a write in flight no longer outlasts such a wait, where before it did, in silence. One case is spared. When a copy's node restarts, the wait can be announced within a second, and the write is then given 3.8 s of its own.

**Not done.** A timeout of under 5 s still waits for the notice of the wait. To retract at the timeout itself would let a fault of one second put kept bytes, and so a `Skipped` end, into a stream.

**Tests.** `open_calls::`.

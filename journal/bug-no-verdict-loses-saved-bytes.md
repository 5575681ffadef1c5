# A copy that could get no verdict gave the saved bytes up

Status: partly fixed

**How it showed.** One copy of a shared stream failed while the arbiter was away. The other, with its reader, dropped the queue 200 ms after it had lost its rival.

**Cause.** To deliver without a verdict might repeat a byte, so the copy ended the stream to keep the five seconds.

**Fix.** Saved bytes outrank time. The copy stays, goes on asking, and tells its references, which refuse every call that can be taken back with `ArbiterUnavailable`. Doors and stages try again by themselves.
The wait ends by a verdict, when the two copies meet again, or when the rival yields. A standby that waits with a reader refuses the seed of a holder that has lost every reader: at first that emptied it.
A stream whose readers are all with the holder needs no verdict at all.

**Left.** If the arbiter has forgotten the question and a later run of the other copy's node has joined, nobody can ever know what that copy granted. The stream then ends with `Lost`.
Its bytes should be offered to `recover` as maybe delivered. That was not tried, for lack of time: a reference would have to recover after it has ended.

**Test.** The scenarios in `no_verdict.rs`. `saved_bytes_can_be_recovered_when_the_verdict_is_forgotten_and_the_other_copy_is_dead` is expected to fail.

**Cost.** The protocol has changed. Such a stream now waits for as long as the arbiter is away, as limit C says. A read with an open claim, a write that was sent, and a close wait with it.

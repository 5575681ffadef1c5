# A copy that could get no verdict gave the saved bytes up

Status: fixed

**How it showed.** One copy of a shared stream failed while the arbiter was away. The other, with its reader, dropped the queue 200 ms after it had lost its rival.

**Cause.** To deliver without a verdict might repeat a byte, so the copy ended the stream to keep the five seconds.

**Fix.** Saved bytes outrank time. The copy stays, goes on asking, and tells its references, which refuse every call that can be taken back with `ArbiterUnavailable`. Doors and stages try again by themselves.
The wait ends by a verdict, when the two copies meet again, or when the rival yields. A stream whose readers are all with the holder needs no verdict at all.

**Test.** The scenarios in `no_verdict.rs`.

**Cost.** The protocol has changed. Such a stream now waits for as long as the arbiter is away, as limit C says. A read with an open claim, a write that was sent, and a close wait with it.

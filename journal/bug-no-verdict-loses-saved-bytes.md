# A copy that could get no verdict gave the saved bytes up

Status: fixed

**How it showed.** One copy of a shared stream failed while the arbiter was away. The other, with its reader, dropped the queue 200 ms after it had lost its rival.

**Cause.** To deliver without a verdict might repeat a byte, so the copy ended the stream to keep the five seconds.

**Fix.** Saved bytes outrank time. The copy stays, goes on asking, and tells its references, which refuse every call that can be taken back with `ArbiterUnavailable`. Doors and stages try again by themselves.
The wait ends by a verdict, when the two copies meet again, or when the rival yields. A standby that waits with a reader refuses the seed of a holder that has lost every reader: at first that emptied it.
A stream whose readers are all with the holder needs no verdict at all.

**A forgotten verdict.** If the arbiter has forgotten the question and the other copy is dead, nobody can ever know what that copy granted. The survivor used to drop its bytes then, and an audit lost 6,144 so.
Now it sets them aside in a *salvage*, a new inbox with no writer. The readers get `Lost` from `read`, and `recover` gives each write to one of them, as maybe delivered. A salvage is copied, moves and is freed like any inbox.
It has an identity of its own, since a successor of the dead copy may be serving the old one, and only a reader that names the survivor's node turns to it. Writes that the dead copy lacked are left out, since it may have refused them.
A copy that is told that the inbox has gone on without it makes no salvage. The ends that lay in the messages are lost, and a duplicate that is made of a lost reader cannot recover.

**Test.** The scenarios in `no_verdict.rs`, and the checker's rule that such bytes can be recovered (`check/owed.rs`), which every simulated run now tries.

**Cost.** The protocol has changed. Such a stream now waits for as long as the arbiter is away, as limit C says. A read with an open claim, a write that was sent, and a close wait with it.

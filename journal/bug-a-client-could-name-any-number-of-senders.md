# A client could name any number of senders

Status: fixed. Test, of the bound alone: `group_signals::tests::only_a_new_sender_finds_no_room`.

**Found by** an independent reading of the quotas. It was not run.

**Cause.** A stage remembers the last group signal of each sender, in its node's memory and outside any quota. Its client names the senders.

**Fix.** A stage fails, and says why, at the 513th sender. To ignore that one would leave a true sender waiting for ever.

**Cost.** A line fails if over 500 of its stages call `kill 0`.

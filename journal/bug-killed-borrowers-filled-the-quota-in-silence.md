# Killed borrowers filled a user's quota in silence

Status: partly fixed

**Found by** an independent test of the core on real nodes.

**How it showed.** Each sharer of a lasting queue that was killed with borrowed bytes left up to 256 KiB set aside. After 254 of them five bytes hung for a waiting reader, with no error.

**Cause.** Those are saved bytes, which only `recover` or the stream's end frees, and they count against `quota-memory`. The search for deadlocks did not count them as stuck, and no write of up to 1 KiB ever asked for that search.

**Fix.** It counts what is set aside and has no claimant, and a declined write of any size asks. So a write that those bytes keep from a waiting reader fails with `EDQUOT` after 3 s, and the message names `recover`.

To drop the oldest of those bytes would keep the queue going, but a borrower's unused bytes have reached nobody, and they were saved.

**Test.** `shut_out::a_small_write_is_refused_while_what_killed_borrowers_have_left_fills_the_quota`.

**Still open.** `streams` does not show those bytes, and no command recovers them.

**Cost.** A declined small write sends one question a second, as a large one did.

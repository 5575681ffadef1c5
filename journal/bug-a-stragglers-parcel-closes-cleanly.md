# A writer in a straggler's message closes cleanly

Status: open

**How it showed.** The last reader of a stream is given up while a message for it carries the writing end of another. That end is closed in good order, so its reader gets a clean end. The straggler then receives the same end, marked as lost.

**Cause.** Not found. The message's copy of the end is marked as lost, and the reference that keeps its seat is closed as if the message had been dropped on purpose.

**Fix.** None was tried, for lack of time.

**Test.** None. `cargo xtask sim --from SEED --seeds 1 --trace` showed it for 3030000181 and 3030002631 just before `9925028`, and for 1029007681 at `af177bd`.

**Cost.** None.

# Some fresh seeds of the simulator break a promise

Status: partly fixed

**How it showed.** 38 of 119,600 seeds that had never been run failed. [seed-sweep.md](seed-sweep.md) lists them, and the later sweeps.

**Cause.** Many. Those that were traced and cured each have a scenario in `found::bystanders::`, and a file here:

- Saved bytes: [a late feed](bug-a-late-feed-evicts-a-waiting-reader.md), [a move in doubt](bug-a-move-in-doubt-drops-a-readers-bytes.md).
- Names: [a standby that missed its dismissal](bug-a-standby-frees-the-name-of-a-living-fifo.md).
- Errors with no cause: [a node that both ends have left](bug-ends-wait-for-a-node-that-both-have-left.md), [an end beside its inbox](bug-an-end-is-lost-beside-its-inbox.md),
  [an unread FIFO](bug-a-cut-off-standby-takes-an-unread-fifo.md), [a move into a cut](bug-a-move-goes-into-a-cut.md), [a source's loss](bug-a-target-inherits-its-sources-loss.md).
- Waits and refusals: [a stuck mirror](bug-a-stuck-mirror-is-not-replaced.md), [a closed pipe](bug-a-broken-pipe-waits-for-a-mirror.md), [an old outage](bug-a-waking-holder-refuses-for-an-old-outage.md).
- A leak: [a ring of mirrors](bug-dismissed-mirrors-keep-each-other.md).

Three were false alarms of the checker: a FIFO whose next writer came before its reader looked, a move that ended within five seconds of a healing, and a verdict forgotten with a dead recruit.
Its own tests have both sides of each. A holder cannot know whether its seed reached a recruit, so that counts as the other copy of limit C, but only if it died at once or stayed out of reach.

**Left.** 2 of the last 26,000 seeds failed, most of which were ordinary runs. That does not count [a starved node's late report](bug-a-starved-node-reports-a-loss-late.md).
Those that were traced and not cured have tests in `found::open::`: [a starved node beside a move](bug-a-starved-node-loses-a-moved-end.md), [a stale address](bug-a-stale-address-puts-an-error-off.md),
and [a listener in doubt](bug-a-connect-waits-for-a-listener-in-doubt.md). No seed is pinned in the tests, since any change to the core gives it another run.

Some seeds of older cores pass now without having been shown to be cured: 1028001910 and 1029006661 (saved bytes), 1028005789 (a listener's name given away), 600021260 and 3029007966 (a read that waited).
The first two look like `stragglers::a_read_that_waits_at_the_standby_goes_back_to_a_holder_that_has_given_it_up`.

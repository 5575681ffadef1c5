# The second tree that was set aside

After `9078b33a` came rolling upgrades, packages and work on speed, mixed with fixes. A test that failed by chance kept that tree from being released.
Its own commits are gone. Its final tree is `c7e91eb2`, the second parent of a merge that takes none of its content.

**Options.** Take the new capabilities out of that tree, or port its fixes to `9078b33a`. Its speed work had bugs of its own, and every reproduction was written against `9078b33a`, so the fixes were ported.

**Taken,** each with its tests, and some written anew:

- [A wait got an earlier one's registers](bug-a-wait-got-an-earlier-ones-registers.md), and [pages went back after `mremap`](bug-pages-went-back-to-older-values.md).
- [Orders of faults that lost a shared stream's bytes](bug-some-varied-stories-lose-their-bytes.md), [a standby without readers that won](bug-a-standby-without-readers-outbids-one-with-them.md), and [the endless `CutOff`](bug-sharers-were-cut-off-from-a-stream-that-had-ended.md).
- [Jobs' lost output, and their wait for the arbiter](jobs.md); [a starting job that held up a drain](bug-a-starting-job-held-up-a-drain.md); [drains without the arbiter](bug-drains-that-wait-for-others.md).

**Left.**

- `upgrade`, clusters of mixed protocols, the Debian package, the wheel and `doctor`.
- All work on speed, and its figures. That includes its wider joining of stdio's writes, which is [now gone altogether](bug-joined-stdio-lost-output.md).
- Its cure of the peak's opening. That rests on a guessed threshold of 500 nodes, had no review, and probably made errors late: at the peak on 40 machines 2,874 were, by up to 13.6 s. The bug is open.
- Its handling of the raw clock in static programs. [That bug](bug-a-clock-went-back-in-a-move.md) is open.

# The long checks of 0.2.0

These ran at e68bc4da, in a development build, side by side on 16 cores. [The check of the record](the-check-of-0.2.0.md) had the other 16.

| check | result |
| --- | --- |
| 30,000 fresh seeds of five kinds, at offsets from 700,000,000 | 15 failed |
| 15,000 of those under a longer `give-up` | 24 failed |
| 30,000 fresh stories from 7,700,000, half under a longer `give-up` | In one, a call did not end. It is not traced |
| `scripts/real-programs` | All 18 gave bash's output, through 692 moves. The script failed all the same: `ffmpeg` ended after two moves, where it asks for three |
| `scripts/real-sockets` | All 11 gave right answers through 20 moves each |
| `scripts/real-builds` | bzip2 and xz-utils were equal, under 161 moves. The others were not run |
| `driftline demo` | 66,277 records arrived once and in order, through 67 moves and a crash |

`cargo xtask planted`, the fuzzers, the campaigns, `scripts/test-in-vm` and `scripts/try-packages` were not run on this code. The tests replay the fuzzers' corpus.

## The seeds

None lost, repeated or misrouted a byte. Besides the 39, the checker put 118 violations down to known failures. The sieges of shared streams' copies had 21 of the 39.
One failure is of order, and one a copy that is never freed. The rest are late or needless errors and refusals, and calls or drains that wait. Only the first was traced.

**Seed 5700004046 reads out of order.** A borrow had been granted two writes as its process moved, and a cut parted the nodes at that moment. The borrow was cancelled, and the next read of that descriptor was refused.
Another sharer read on. After the healing, a second descriptor of the first process got the two writes. No descriptor read backwards.
That is what limit H describes, but for a call that was cancelled and not refused. The checker was not widened to fit, so the seed is pinned and listed.

## Jobs that stayed out of reach

The audit's plot `jobs-keeper-out-without-arbiter` left three of nine jobs out of reach for over four minutes after the healing, two with saved output unread.
The two members that it had killed had come back with empty disks, as they do in half of its rounds. That closes [the register](../docs/arbiter.md#the-register) until an administrator opens it, and no keeper can win a term meanwhile.
The same seed ran again with `reopen-register` 15 s after the healing. `status` had named the cause, and all 21 jobs were whole. The plot still knows nothing of a closed register, so it fails on such seeds.

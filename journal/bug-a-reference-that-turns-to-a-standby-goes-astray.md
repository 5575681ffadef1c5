# A reference that turned to a standby in vain went astray

Status: fixed

A reference that loses its holder turns to the standby, at the address that the inbox would have there. That is a guess, and it outranks every true address.

**How it showed.** In about one siege in 3,000, mostly after one pause of 4.5 s: a read or a move that never ended, or an inbox that was never freed.

**Causes and fixes.**

- It ignored the true holder's question, which has [a file of its own](bug-a-holders-question-went-unanswered.md).
- A deposed holder on the standby's node took its attach, and then sent it on to an address of lower rank, which it ignored. Now the word of the node that it names counts.
- The guess was written into the message in which the reference lay, and whoever read that got a lost end. Now a message gets only the last address before the guess.
- A holder with a wrong MTU evicted it before a standby that had noticed late would bid. Now a standby that misses the holder bids at once when a reference from a third node turns to it.
- A holder with a wrong MTU could replace the standby that had noticed with one that had not, by small frames alone. Its users then turned to a node that saw no reason to take over.
  Now a holder that knows of frames that are stuck on their way to it sends a ping of full size ahead of a seed. If that sticks too, the new standby is never seeded, and the old one stays.

A standby that is starved of CPU has [a file of its own](bug-a-starved-standby-takes-over-too-late.md).

**Tests.** `surviving_copy::a_standby_bids_at_once_for_a_writer_that_has_given_the_holder_up` and `a_message_is_not_readdressed_to_a_standby`. The second cause is pinned only by a seed, in `lab/sim/tests/random.rs`.
`a_writer_finds_a_standby_that_was_changed_during_the_holders_fault` shows the last.

**Cost.** A reference is 8 bytes larger, and such a ping has 9 KiB.

# The checker: names for bytes, and faults that must be relevant

Date: 2027-01-04. Commits: `d3bb1d6`; entry in `0dce378`. Numbers: `cargo bench -p driftline-history`.

**Problem.** One checker has to serve a million small simulated histories and a real run of some 55 million
events. It must know nothing of the protocol, and it must not be lenient: with a kill every four seconds, "some
fault was near" would excuse every error. `docs/history.md` has the resulting rules.

## Naming the bytes

| option | why not |
| --- | --- |
| Keep the bytes in the history | The peak moves tens of gigabytes. |
| A header on each record | A sharer can be given the middle of a record, with no header in sight. |
| Keep short reads raw, and let the checker search for their place | One byte fits in many places. The search would be slow, or would guess and raise false alarms. |
| **Every 8-byte word names its record and how much of that is left** | Chosen. A reader needs no context, and a relay can make a record again from its id. |

The price: where several descriptors read one stream, reads must begin at multiples of eight bytes. These were
compared by reasoning. Only the chosen one was built: `cargo bench -p driftline-history` made records at 4.9 GB/s
and verified them at 9.6 GB/s, on one core.

## Cost

The same benchmark, in its first version, on a machine with a load average above 50: 54.8 million events over
400,000 pipes and 2,000 logs took 28 bytes and 323 ns each to record, and 63 s to check. It visits streams in the
worst order for the cache. Most of the time is the one pass that matches results to calls, which cannot be divided
by stream, since descriptors move between processes. Decoding and the checks of each stream run beside it.

Events go into a mapped file, with each frame's first byte set last. A `write` for each event would also survive
`kill -9`, at a system call each; a buffer would lose just the events that matter.

## Relevant faults

The checker follows both ends of a stream through their moves, and asks whether *those two* were apart for 1.5 s.
A real fault takes time to apply, so it has two spans: when it may have been in force, which excuses, and when it
surely was, which obliges.

## Wrong guesses

All the planted violations but one were caught at the first run, and that one under the wrong name. The simulator's
first 600 seeds showed the other side: the first rules raised many false alarms. Each fix is a commit whose subject
starts with `checker:`.

- **Starvation.** "A later write was saved first, after 5 s" also describes two writers behind a stalled reader. Now
  others must keep flowing past for 5 s.
- **A closed reader is where its process is.** It is where it closed: that node has the news for the writer.
- **An inbox is on a reader's node.** A named pipe's is on its first opener's, until it has a reader.
- **Isolation is a kind of fault.** It is also what happens when every other node is down.
- **Everything unread in a record is missing** once a later part of it is read. Only what comes before is.

One relaxation was written and taken back: that an isolated holder which still reaches the arbiter may cost the
other sharers their pipe. The alarm was right, and the protocol changed.

The same rules found real faults in the core that no other check had: moves refused with no fault at all, a last
reader's orderly close that reached a moving writer as a loss, and an exit that failed for a stream its process
never got.

# Three causes from a wide sweep

Status: fixed

**Found by** sweeps of fresh seeds. None loses or repeats a byte.

| seeds | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| 12013494, 13031511 | With no fault but the kill of a FIFO's last reader, an opening to write failed as unknown. These were two of the four failures in 70,000 plain seeds. | The word that the stream had ended overtook the answer to the opening, which waited for a standby. That looked like the loss of the holder. | The holder's own word of an ending has the opening try again, as after a clean close. | `found::openings::an_opening_makes_a_new_fifo_if_the_last_reader_dies_as_it_confirms_its_seat` |
| 1014002907 | A duplicate was refused with `NoSecondNode`, 0.3 s after a mirror had answered. | Only the next sweep noted that the holder was no longer alone. | It is not, as soon as it owes no answer. | `alone::no_duplicate_is_refused_once_a_mirror_has_come` |
| 3014000412 | Three tombstones stayed for good, which would hold up their nodes' drains. | A standby missed its dismissal. The stream came round to its node and ended there. The old copy then heard its verdict, and its tombstone led back to the first holder. | A node drops its earlier standbys when it is handed the stream, and when that ends there. It did so only on a takeover, and for outbid copies. | `found::leftovers::a_forgotten_standby_closes_no_ring_of_tombstones` |

**Wrong guesses.** For the second, a seeded plain mirror was first taken to mean that the holder is not alone. But that mirror may be the node that has gone silent, and a timed write then waited for ever.
Scripts for the first passed without the fix until they had a straggler: without one the standby is demoted along with the ending, and the answer comes first.

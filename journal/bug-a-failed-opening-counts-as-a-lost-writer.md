# An opening that failed counted as a lost writer

Status: fixed

**How it showed.** Seed 3075002891 of an older core. A FIFO's reader got `WriterLost`, though every writer that had opened it closed it. No byte was missing.

**Cause.** The holder gave an opening its seat, and lost that node before it had heard the answer. The holder could not tell this from a writer that had opened, and whose first write was lost with it.

**What no design avoids.** Take the last frame that reaches the opener before its call returns. In one run it arrives, and the program's node then dies. In another it is lost, and the opening fails.
The holder sees the same in both, and must report the first. We first took that to mean that no fix exists. But it only means that the opener cannot always know, as with a write, and so must be told that.

**Options.**

| option | result |
| --- | --- |
| Count a writer once it has confirmed its seat, and return at once | One that dies just after its opening goes unreported, and a reader may wait for it for ever. |
| Give a lost descriptor in place of every failure | An opening that has only tried a dead keeper could not try the next. |
| **Confirm the seat, and return when that has been answered** | Chosen. |

**Fix.** A joining writer's seat is tentative, in every copy of the ledger, until it attaches a second time. The loss of a tentative seat is no loss. So an opening that is refused or tried again is never reported,
and one that is cut off after its confirmation fails as `Unknown`. This replaces the holder's own note of [an unanswered opening](bug-an-unanswered-opening-counts-as-a-lost-writer.md), which a failover or a swap forgot.

**Tests,** in `found::slowness::`: `an_opening_that_fails_is_no_lost_writer`, `nor_is_it_one_to_a_standby_that_takes_over` and `an_opening_that_readers_may_count_as_a_lost_writer_fails_as_unknown`.

**Cost.** To open an existing FIFO or datagram socket for writing takes another round trip to its holder and standby. That was not measured.

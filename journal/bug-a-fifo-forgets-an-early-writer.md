# A FIFO forgets a writer that ends before its reader opens

Status: partly fixed. A line waits for its reader; the end of a job or a client is kept for 5 s

**Found by** an independent test of the clients.

**How it shows.** A producer with an empty output opens and closes a FIFO just before its consumer opens it. The consumer waits for ever. So it does if the producer is killed that early.

**Cause.** An opening returns at once, and only writes wait for a first reader. So the FIFO and its name go with the writer, and the reader makes a new one.

| option | why not |
| --- | --- |
| The close waits for a first reader, as the kernel's opening does | A program that gives up on a FIFO which nobody reads would never end. It does today, as documented. |
| The FIFO stays until a reader has seen its end | Nothing would free it. Tomorrow's consumer would get that end in place of its own producer's bytes. |

**Tried.** The close's receipt was held back until a reader had come. That cured it, and failed `naming::a_writer_that_has_given_up_on_a_fifo_does_not_end_it_for_the_next`: a consumer got a clean end in place of its own producer's bytes.
The two tests make the same calls at the same times until that read is due, so no rule passes both. The second is what is documented, and a wait is the lesser harm.

**It was worse than a wait.** If the early writer had died and a second one then wrote and closed, the reader got a clean end, though an earlier reader would have been told of the loss.

**Fix.** The outcome no longer depends on who opened first. A FIFO whose writers have all ended stays, on its two nodes and with its name, until a first reader has come, or for ten minutes.
The time answers both objections above: something frees it, and tomorrow's consumer does not get today's end. A draining node hands it to its standby, or drops it if no node is to stay.

| further option | why not |
| --- | --- |
| An opening for writing waits for a reader, as the kernel's does | It needs no timer, but a program that opens the FIFO and then starts its reader would hang, and the manual promises that it does not. |
| Keep it until its place is needed | A consumer of next week would get a clean, empty end. |
| Leave no trace of a writer that was killed while it waited, as the kernel does | The holder cannot tell a kill from a crash, and a second writer would hide both. |

**Cost.** A producer that is interrupted before any consumer has come, and started again within ten minutes, counts as a lost writer to that consumer, as it would have to an earlier one.
Each such FIFO takes one of its node's `shared-streams` meanwhile. A reader that comes later than ten minutes waits for the next writer.

**Tests.** `naming::a_fifo_ends_alike_whether_its_reader_opened_before_its_writer_ended_or_after` and the three after it. The last is the test of a writer that has given up, with its reader ten minutes later in place of one second.

## The count of lost writers is an upper bound

If a node dies while it duplicates a writing end, the holder has heard the same whether or not the call had returned. It counts the duplicate, since to count too few could turn a loss into a clean end.
The manual now defines the count so, and `found::traced::the_count_of_lost_writers_is_an_upper_bound_that_includes_a_duplicate_in_the_making` asserts it.

## Ten minutes spoiled the next run

An independent test ran `run --stdout-fifo` and `run --stdin-fifo` on three real nodes, after a first producer had ended with no consumer.

| first producer | started next | with the ten minutes |
| --- | --- | --- |
| interrupted | the producer | a lost writer after the last byte (by the scenario that asserted it; not run) |
| interrupted | the consumer | status 125 at once, and the producer waits |
| a command that is not found | the producer | all lines, status 0 |
| a command that is not found | the consumer | **no line, status 0,** and the producer waits. `c7121f03` gave all lines. |

Worse, to interrupt that waiting producer leaves another such end. So a script that starts its consumer first would fail at every try, until it was left alone for ten minutes.

**Two changes.** A writer that finds all earlier ones ended finishes that FIFO and makes a new one. So a second writer does hide the death of a first, if they were never open together and no reader came between.
The kernel keeps no trace of such a writer either, and the manual has always said to start all writers before the first can finish. Writers that were open together are counted as before.

And the end is kept for 5 s. That covers a producer and a consumer that are started together, which is how the bug was found. A later reader waits, as it always did, and a wait is still the lesser harm beside an empty result with status 0.
A consumer that is started again within those 5 s gets the old end.

| option | why not |
| --- | --- |
| Ten minutes for a clean end, and no trace of a loss | The kernel does that, but its failed producer is there to be seen, waiting in `open`. Ours has ended, so the empty result comes unannounced. |
| A reader that finds such an end waits a little for a new writer | It cures a script, but not two terminals. Not built. |

The name stays taken meanwhile, so a `connect` to it fails as the wrong kind. The checker of histories did not know that, and now does.

**Tests.** `naming::a_producer_that_is_started_again_before_any_reader_has_come_makes_a_new_fifo` and those after it. The last is expected to fail.

## A line waits for its reader

No length of that timer passes both cases, so `run` now does what a shell does. It opens a line's FIFOs, and starts the line only once each that it writes has a reader (`run/fifo_ends.rs`).
A line with an empty output is then there to be seen, and its reader is never late. Lines that were started before the reader are all open together, so none hides another's death.

The wait is an empty write, which the holder already declined until a reader had come. So no message is new. The holder has one new rule: a writer that is lost while such a write waits is withdrawn, as if it had never opened.

| option | why not |
| --- | --- |
| The writer joins only a FIFO that a reader has made, and tries until then | Of two waiting writers, the first could finish before the second had tried again. |
| Start the line at once, and wait before its close | A line that is interrupted has then run, so its death must leave a trace, and that spoils the next run. |
| Mark the waiting seat as tentative | A write that has timed out would leave the mark, and hide a later death from a reader. The queue of declined writes counts only before the first reader. |
| Make the libraries' opening wait too, and delete the 5 s | A program that opens a FIFO and then starts its reader would hang, and the manual promises that it does not. Such a program can now wait by an empty `send`. |
| Have `run --detach` wait | A script that starts a job and then its reader would hang. |

All reading ends are opened before the wait, so two lines may each write what the other reads. A drain of `run`'s own node ends the wait, since a `run` can leave its node only once its line has started.

**Tests.** `fifos::a_writer_starts_only_once_it_has_a_reader_which_then_gets_even_an_empty_end` and the four after it. The first three failed before.

**Cost.** A script that waits for a writing line to start or end before it starts the reader now hangs, as with a kernel's FIFO. Each written FIFO takes one more write and a duplicate at the start, which was not timed.

**What is left.** Jobs, the libraries' writers that do not wait, and a line whose wait a drain has ended still have the 5 s. So has a waiting line while its FIFO's holder is of an earlier release or has just died; its reader is then told of a lost writer.
A reader that is started first still gets its end from a writer that finishes before the next has opened, as the kernel's does.

**A regression of that wait.** It first held for `--write-fifo` too. An independent test then hung `prepare; seq >PATH` against a reader that waited for `prepare`, since a shell waits only in `open`. Only `--stdout-fifo` waits now, so a line that writes by a path keeps the 5 s. Test: `fifos::a_line_that_may_write_a_path_starts_without_a_reader`.

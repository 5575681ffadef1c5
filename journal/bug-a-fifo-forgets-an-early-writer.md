# A FIFO forgets a writer that ends before its reader opens

Status: open

**Found by** an independent test of the clients.

**How it shows.** A producer with an empty output opens and closes a FIFO just before its consumer opens it. The consumer waits for ever. So it does if the producer is killed that early.

**Cause.** An opening returns at once, and only writes wait for a first reader. So the FIFO and its name go with the writer, and the reader makes a new one.

| option | why not |
| --- | --- |
| The close waits for a first reader, as the kernel's opening does | A program that gives up on a FIFO which nobody reads would never end. It does today, as documented. |
| The FIFO stays until a reader has seen its end | Nothing would free it. Tomorrow's consumer would get that end in place of its own producer's bytes. |

**Tried.** The close's receipt was held back until a reader had come. That cured it, and failed `naming::a_writer_that_has_given_up_on_a_fifo_does_not_end_it_for_the_next`: a consumer got a clean end in place of its own producer's bytes.
The two tests make the same calls at the same times until that read is due, so no rule passes both. The second is what is documented, and a wait is the lesser harm.

**Test.** `naming::a_fifo_ends_though_its_writer_closed_before_its_reader_opened` is expected to fail.

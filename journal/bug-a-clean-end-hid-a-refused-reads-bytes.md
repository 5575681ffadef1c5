# A clean end hid the bytes of a read that was cut off

Status: partly fixed

**How it showed.** Found by random stories of a shared pipe in the simulator. A sharer's node was cut off while bytes were on their way to its read, and another sharer read later bytes.
After the cut that node said that the bytes had never come. The other sharers then got a clean end, though no program had had them.

**Cause.** The grant was set aside as maybe delivered, which only the status reports. The word that it had not been delivered changed nothing, unless it could rejoin the queue.

**Fix.** Such a grant is marked as not delivered. `recover` gives it to any sharer, and until one has taken it the stream ends with `Skipped`.

**Left.** No plain read gets those bytes. To put them back would show a sharer the stream out of order, since later bytes have been read. To hold those later reads back would let one sharer's fault
stop all the others. The sharer whose read was refused could have them in order, but only if it reads again and has not closed. That was not tried.

**Test.** `found::returns::no_clean_end_hides_the_bytes_of_a_read_that_was_cut_off`.

**Cost.** None.

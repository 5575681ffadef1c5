# A holder that knows itself deposed first looks for heirs

Status: open

**How it showed.** Found by the simulator's sweep, in a vigil. A reader on a holder's node moved just after a long pause of that node, and got its error 0.68 s after the pause, where 0.5 s are promised.

**Cause.** The holder is told at once that its standby has taken over. It still waits 0.35 s for an heir before it asks for the verdict, and only then sends its reader on. The move starts the reader's search anew.

**Attempt.** To ask at once cures it. But the reader is then a straggler within 0.1 s, and so shows its writers as lost, which `found::holders::a_deposed_holder_does_not_report_a_living_writer_lost` forbids that early. It was taken back.

**Test.** `found::deadlines::a_reader_that_wakes_beside_a_deposed_holder_is_told_at_once` is expected to fail.

**Cost.** None.

# A holder that knew itself deposed first looked for heirs

Status: fixed

**How it showed.** Found by the simulator's sweep, in a vigil. A reader on a holder's node got its error 0.68 s after a long pause of that node, where 0.5 s are promised.

**Cause.** The holder was told at once that its standby had taken over. It still waited 0.35 s for an heir before it asked for the verdict, and only then sent its reader on.

**Fix.** A holder that has been told of a later term asks at once.

**Test.** `found::deadlines::a_reader_that_wakes_beside_a_deposed_holder_is_told_at_once`. `found::holders::a_deposed_holder_does_not_report_a_living_writer_lost` had relied on that wait to look at a holder which does not know
that it is deposed. It now keeps the news from it.

**Cost.** None.

# A reader that moved while it waited at a standby forgot its holder

Status: fixed

**How it showed.** Seed 60060922, and seed 5636 of an older core. A reader lost its holder, turned to the standby and was moved. The holder came back, and the reader got `Lost` in place of its saved bytes.

**Cause.** A reference that turns to a standby remembers the holder, in case the standby never takes over. The seal of a move left that out, so on its target the reader could ask only the standby.

**Fix.** The seal carries it.

**Test.** `found::losses::a_reader_that_moves_while_it_waits_at_a_standby_goes_back_to_the_holder`.

**Cost.** The protocol has changed.

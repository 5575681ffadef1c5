# A holder's question went unanswered, and its inbox was never freed

Status: fixed

**How it showed.** An inbox and its standby stayed for good after all their ends had gone. Seed 1021005200 showed it.

**Cause.** A reader had turned to the standby, and so named the next term, which never came. It then moved. The node that it left took the living holder for a deposed one, and did not answer it.

**Fix.** A holder of an earlier term is told where the reference has gone, as a salvage is.

**Test.** `found::bystanders::a_holder_learns_of_a_reader_that_has_left_in_search_of_a_later_term`.

**Cost.** None.

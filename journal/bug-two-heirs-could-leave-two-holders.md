# Two heirs and a renewed question could leave two holders

Status: fixed

**How it showed.** By reading only. No seed has met it, and [succession.pml](../models/succession.pml) has one heir and no renewal.

**Cause.** A holder names two heirs, and renews its question while it bids. One heir gets the new question and beats the holder at it. The other has missed the renewal, and beats the
first at the heirs' question. The outbid holder and the winner then derived different questions for the second round, so each could win its own and grant the same bytes.

**Fix.** A holder that is outbid after it has won a question also derives one from the heirs' question, which every heir must win.

**Test.** `an_outbid_holder_shares_a_question_with_an_heir_that_missed_a_renewal`, in `crates/core/src/inbox/election.rs`. It checks the derivation, and does not run the whole story.

**Cost.** One more verdict in that case.

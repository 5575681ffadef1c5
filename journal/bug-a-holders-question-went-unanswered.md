# A holder's question went unanswered, and its reader waited for ever

Status: fixed

**How it showed.** A reader moved, and its writer lost the old node before it had heard of that. The writer got an error, but the reader was never told, and its move never ended.

**Cause.** The writer turned to a standby that had been dismissed. The new holder asked after it just then, and the question was dropped, as the standby's
term is higher. The writer then ended at the standby. A holder asks only once.

**Fix.** A question is held while its reference waits for an answer from a higher term. If the reference ends there, the holder is told that it is gone.

**Test.** `asking::a_question_is_answered_though_its_reference_has_gone_to_a_former_standby`.

**Cost.** None.

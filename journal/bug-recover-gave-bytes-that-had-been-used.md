# `recover` gave bytes that their borrower had used

Status: fixed

**How it showed.** In the fresh seeds 5731400433 and 5731401959, the checker found bytes both read and recovered.

**Cause.** In both, a borrower offered to give a loan back while its stream waited for a verdict, so the offer failed as unknown. If the loan then could not go back, all of it was set aside, also the part that the offer called used.
In the second seed that was all of it, so the other readers also got a needless error before their end.

**Fix.** Only the unused part is set aside, and nothing if there is none.

**The first seed is the checker's gap.** Its borrower had used nothing, and was told not to. The loan had brought a passed end, so it could not go back, and `recover` was right to give it. A history has no word for bytes that were read and then given up.
To take them out of the read made the checker call them skipped, so that was undone.

**Test.** `open_calls::only_the_unused_part_of_such_a_loan_is_left_for_recovery`.

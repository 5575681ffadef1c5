# `recover` gave bytes that had been read

Status: fixed

**How it showed.** Seeds 51002191, 5050004134 and 5050002338. The bytes were marked as maybe delivered, though a living node knew that they had been.

**Causes.**

- One copy went on by a verdict, and the stream was read to its end. The other copy was back only when the arbiter had forgotten that verdict. It heard only that its rival was gone, and made a salvage.
- A borrower was given up, and its loan set aside. It came back as a straggler and read on, which says that it has used the loan. That stayed set aside.

**Fix.** A node remembers the copies that its holder went on without, until their nodes have been back for ten minutes or have restarted, and tells them when they ask.
An old holder that is told so tells its other standbys. And a straggler's read or close takes its loan out of what is set aside.

Where no living node knows, the bytes are still offered as maybe delivered, since to withhold them could lose them.

**Tests.** In `found::losses::`: `a_copy_that_was_left_behind_offers_nothing_of_a_stream_that_was_read_to_its_end` and `a_loan_that_a_straggler_has_used_is_not_recovered_too`.

**Cost.** The protocol has changed. A node remembers up to 65,536 such copies, in about 100 bytes each.

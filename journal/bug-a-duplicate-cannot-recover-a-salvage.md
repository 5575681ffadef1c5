# A duplicate or a passed end could not recover the bytes of a salvage

Status: fixed

**How it showed.** Seed 51365753. A copy had died and the verdict was forgotten, so the saved bytes were offered to `recover`. A process that had been given a duplicate got `Lost` for that, and the bytes went with the original.

**Cause.** Only the references that processes held at that moment turned to the salvage. Those that were being made, lay in messages or were made later, were lost.

**Fix.** All of them turn to it. A reader asks the salvage for its duplicates' seats, and an end in a message is asked after at each of its keepers.

**Tests.** In `found::losses::`: `a_duplicate_recovers_what_its_sponsor_could_have` and `a_passed_end_recovers_what_its_sender_could_have`.

**Cost.** Such a duplicate takes a round trip, as any other does.

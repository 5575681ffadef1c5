# A name that had been closed was still in use after an election at the arbiter

Status: fixed

**How it showed.** A tester of the core found it on real nodes. Names were closed and at once taken on another node, while members of the arbiter were killed in turn. In 11 kills, 10 calls got a false `NameInUse`.

**Cause.** A name is released in the background, so a call that finds it in use asks again for 0.2 s. That counted from the call's start, and the election, which had held up the release too, had used it up.

**Fix.** An answer that took 0.1 s or more counts as none did before: the call then asks for 3 s, which outlasts an election.

**Test.** `naming::a_name_that_was_closed_is_free_though_the_first_answer_is_slow`.

**Cost.** Where the arbiter is that slow to answer, a true `NameInUse` takes 3 s.

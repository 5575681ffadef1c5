# A tangle of pipes that nobody can read lasted for minutes

Status: partly fixed

**How it showed.** Seed 3061003206: the readers of several pipes lay only in each other's messages. A write to one of them waited for over 200 s before it got `BrokenPipe`.

**Cause.** Where rings cross, a way is seen to go round only once it is far longer than the inboxes on it can explain: 24 steps, and three for each inbox. Past 32 steps it grew by one step a second.
Five pipes took up to 13 s in 32 runs.

**Fix.** A change of depth is passed on at once for 128 steps, which is enough for 32 pipes. A larger tangle still grows by a step a second: `so_is_a_ring_of_hundreds` is expected to fail.

Readers that lie in the messages of a FIFO with a name are no such tangle, since any process may yet open it.

**Test.** `found::leftovers::a_tangle_of_pipes_that_carry_each_others_readers_is_soon_broken`, which was expected to fail.

# A tangle of pipes that nobody can read lasts for minutes

Status: open

**How it showed.** Seed 3061003206: the readers of several pipes lay only in each other's messages. A write to one of them waited for over 200 s before it got `BrokenPipe`.

**Cause.** Not traced to the end. Past 32 steps a way's depth grows by one step in each sweep, and it seems that a way which changes between several rings is not seen to go round until much later.

**Fix.** There was no time to try one.

**Test.** `found::leftovers::a_tangle_of_pipes_that_carry_each_others_readers_is_soon_broken`, which is expected to fail.

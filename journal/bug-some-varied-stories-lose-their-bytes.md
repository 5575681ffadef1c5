# Some varied stories end with `Lost` in place of their saved bytes

Status: open

**How it showed.** At `78ea16c5`, 100,000 fresh seeds from 81000000 on were played as both kinds of story. All the plain ones passed. Of the varied ones, which have FIFOs, passed ends, loans, drains and outages of the arbiter,
about 23 failed: every reader got `Lost`, and 5 to 8 saved words were read by nobody. None of those repeated a word. The first are 81001755, 81002478, 81003382 and 81010116.

**Cause.** Not traced. They may be the [forgotten verdict beside a late handover](regrouping.md), which ends in the same way.

**Test.** Expected to fail: `a_varied_story_whose_readers_are_all_lost_keeps_its_bytes`. A change to the core gives that seed another run, so its passing then proves no cure.

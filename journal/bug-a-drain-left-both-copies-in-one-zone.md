# A drain left both copies of a shared stream in one zone

Status: fixed

**How it showed.** A zone was lost during the drain of a node in another zone, and a shared stream went with it.

**Cause.** A standby that stays ranked above one that drains, wherever it was. After a swap within the holder's zone the only far standby was demoted, while its successor had only been asked.

**Fix.** Far standbys are kept for as long as a far one is being recruited.

**Test.** `draining::a_draining_standby_in_another_zone_stays_until_its_successor_there_is_seeded`.

**Cost.** Such a drain waits for one more seed.

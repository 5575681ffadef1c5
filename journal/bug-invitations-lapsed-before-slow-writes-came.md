# Invitations lapsed before slow writes came

Status: fixed

**Found by** an independent test of the core on real nodes.

**How it showed.** Three writers sent 4 MiB at a time to a FIFO over slow links, with no fault. None was saved in 40 s, while the reader waited.

**Cause.** A full inbox declines writes, and later invites their writers in turn. It kept room for each for 500 ms, and then invited the next. A write that took longer to come was declined as uninvited, and was sent whole again, for ever.

**Fix.** When those 500 ms are over the room goes to the next writer, as before, but the late write is still taken when it comes, if the budget and the quota hold it. So the patience now only bounds how long a silent writer holds up the rest.

To take any write that finds the inbox empty would have ended the standstill too. But quick writers that keep the inbox full would still have shut a slow one out.

**Tests.** `invitations::`. On real nodes 150 writes were saved in those 40 s.

**Cost.** An inbox can pass its 1 MiB by the writes of all late writers, within the budget and the quota.

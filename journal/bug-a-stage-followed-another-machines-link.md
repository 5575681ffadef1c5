# A stage followed another machine's link

Status: fixed

**Found by** an independent test on machines with disks of their own.

**How it showed.** Each machine had a link `current` above the shared path, to another version. A line read and wrote in the wrong one, with status 0.

**Cause.** The mask copied the node's links.

**Fix.** The plan carries the caller's, and any other is denied. See [the design](the-caller-describes.md).

**Test.** `machines::masks::a_link_on_the_way_is_the_callers_also_after_a_move`, and the oracle.

**Cost.** Set-user-ID programs have no effect in a stage that has a link which its node lacks.

# Overload starves some pipelines while others flow

Status: open

**How it shows.** In 3 of 12 runs of `scripts/campaigns overload/`, some pipelines made no progress for tens of seconds. Nothing is refused, so a wait has no bound.

**Cause.** Nearly all of them pass through a node with a door. That node takes on new connections by the clock, however far behind it is, so thousands are under way and a pipeline's write waits behind them all.

**What is left to do.** There was no time to fix it here. In the tree with datagrams, these together ended the stalls: new work is taken once for each round of the links, connections have queues apart from programs',
and a door accepts what would overflow the kernel's backlog but connects only a few at a time.

**Test.** `new_work_waits_until_what_came_before_the_last_has_been_served` is expected to fail, and shows the cause. The stall itself needs real daemons that are short of CPU, and comes by chance.

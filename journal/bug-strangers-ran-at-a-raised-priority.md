# Strangers could have work done at a raised priority

Status: fixed

**How it showed.** With no certificate, and with a cluster of two nodes on one core:

- 500 connections to a node's port that began as lifelines, and then sent 4,500 single bytes a second, kept its heartbeat thread 75% busy. That thread runs ahead of the main loop.
- 15,000 TLS hellos a second to the arbiter left an ordinary process on that core 5% of it. A node on the arbiter's machine would have had no more.

Also, a node that ran under `SCHED_BATCH` or `SCHED_IDLE` passed a lent priority on to a program that it started just then.

**Cause.** The heartbeat thread lets datagrams gather when many come, but did not count bytes by TCP, and each waking looks at every connection.
The arbiter's threads [run ahead of everything](bug-a-full-machine-gave-living-nodes-up.md), and greet any caller. The flag that resets a child's priority was set only under the default policy.

**Fix.** A caller that sends something and is still nobody counts as a datagram does, and the first attack now takes 4% of the core. Since callers then gather, the oldest makes way only after it has been read.
The arbiter's threads give their priority up while over 1,000 callers a second come, after the first 4,096, and the ordinary process gets 23%.
To lower it only for each step of a handshake was tried first, and did not help at all. The flag is set under all three policies.

**Tests.** `a_caller_that_sends_a_byte_at_a_time_counts_as_traffic`, `a_crowd_of_callers_is_bounded_and_pushes_no_knock_out_unread`, `a_flood_of_callers_is_served_at_no_raised_priority`
and `a_program_inherits_no_lent_priority_under_the_batch_policy_either`.

**Cost.** During such a flood, lifelines and knocks wait up to 25 ms longer at that node, and the arbiter has no lead over other work on its machine. Its etcd keeps its own.

# A full machine gave living nodes up

Status: fixed

**How it showed.** `scripts/campaigns overload/rebalance-quarter` puts 400 nodes on two cores. With no fault, nodes were given up some 49,000 times, and 136,601 errors had no cause. Overload excuses no loss.

**Causes.**

- The arbiter's threads, and those of its clients, waited for a core past the 2 s that a renewal may take. All 400 nodes dialled again, and gave up before they were greeted, for ten minutes.
- Single nodes fell silent for over 4 s. The heartbeat thread runs ahead of the main loop, but shares locks with it: the mesh's, the allocator's, and some in the kernel. A loop that loses its core with one of them
  holds the heartbeats up for as long. That cause was traced in [the tree that was set aside](the-tree-that-was-set-aside.md), from which both fixes come. Here only the silences were seen.

**Fix.** The arbiter's threads, its clients' and its etcd have a raised priority. `liveness/lender.rs` gives the main loop the heartbeat thread's priority while that thread is blocked and late, whichever lock it waits for.
In four such runs since, no node lost touch with the arbiter. Three lost no node, and one met [a storm of probes](bug-a-storm-of-probes-feeds-itself.md). The rest of what they showed is in [bug-overload-starves-some-pipelines.md](bug-overload-starves-some-pipelines.md).

**Tests.** `clients_and_servers_run_ahead_of_ordinary_work`, in `crates/arbiter/src/background.rs`, and `the_holder_of_any_lock_has_the_priority_of_the_thread_that_it_blocks`, in `lender.rs`.

**Cost.** One more thread in each node. Both fixes need `CAP_SYS_NICE` or `RLIMIT_NICE`, which root and the systemd units have. Without that, the heartbeat threads wait for a core, and [hold their verdicts back](bug-a-storm-of-probes-feeds-itself.md).

# `bench` failed every connection unless root ran it

Status: fixed

**How it showed.** An ordinary user ran the README's `driftline bench workloads/smoke.toml`. All 200 connections to its listener failed, and the run ended with 205 broken promises.

**Cause.** A simulated worker gives the core a bare name, which is root's. The harness opened its doors through the control socket, where a name is the caller's own.

**Fix.** The harness names the listener as `~0/NAME`, which the nodes' own user may.

**Test.** `a_user_benches_a_listener_on_nodes_of_their_own`.

**Cost.** None.

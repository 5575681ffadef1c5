# A path that passes only heartbeats goes unnoticed while it is idle

Status: open

**How it shows.** A firewall drops TCP, or a wrong MTU drops large packets, between two nodes that have no third to go through. An idle stream between them is told nothing.
The error comes 5 s after the first byte that cannot cross, and not 5 s after the fault. Nothing is lost. The guarantees used to call this limit E.

**Cause.** Heartbeats are small datagrams, and a link is tested only while it has something to send.

**What was tried.** Nothing. A cure would send a full-size frame over every idle link every second or so.

**Test.** `an_idle_path_that_passes_only_heartbeats_goes_unnoticed` in `crates/sim/tests/scenarios/known.rs`, which is asserted to fail.

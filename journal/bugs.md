# The bugs

Each file says how the bug showed, what caused it, what was done, which test shows it and what the fix cost.
What is left of those that are open or partly fixed is in the [README](../README.md#known-issues).

## Open

- [A dead caller holds up an accept](bug-a-dead-caller-holds-up-an-accept.md)
- [A Python finalizer writes after its stream has ended](bug-a-finalizer-writes-after-the-end.md)
- [A starved node reports a loss late](bug-a-starved-node-reports-a-loss-late.md)
- [A starved standby takes over too late from a holder with a wrong MTU](bug-a-starved-standby-takes-over-too-late.md)
- [A process that is exiting holds up a drain](bug-an-exiting-process-holds-up-a-drain.md)
- [Blocked UDP and slowness together lose streams](bug-blocked-udp-and-slowness-lose-streams.md)
- [A filter on a congested path is reported late](bug-congestion-hides-a-filter.md)
- [A drain waits for the arbiter, and for a dead partner of a move](bug-drains-that-wait-for-others.md)
- [A stream's ends on other nodes are not counted where it is held](bug-far-ends-are-not-counted-at-the-holder.md)
- [A sharer that was given up misses the bytes that the last other sharer leaves](bug-given-up-sharer-misses-the-last-bytes.md)
- [A path that passes only heartbeats goes unnoticed while it is idle](bug-idle-path-goes-unnoticed.md)
- [Overload starves some pipelines while others flow](bug-overload-starves-some-pipelines.md)
- [A refused move leaves a cut-off reader waiting for a verdict](bug-refused-move-leaves-a-reader-waiting.md)
- [Some fresh seeds of the simulator break a promise](bug-some-fresh-seeds-fail.md)

## Partly fixed

- [A long chain of passed pipes was taken for a cycle](bug-a-long-chain-is-taken-for-a-cycle.md)
- [A recipe saw a false end of its input](bug-a-recipe-sees-a-false-end-of-input.md)
- [A reference that turned to a standby in vain went astray](bug-a-reference-that-turns-to-a-standby-goes-astray.md)
- [A second fault delays a sharer's error](bug-a-second-fault-delays-an-error.md)
- [Both checkers passed lost bytes](bug-checkers-passed-lost-bytes.md)
- [Commands and the guide said what was not so](bug-commands-say-what-is-not-so.md)
- [A library program's crash looked like a clean close](bug-crash-looks-like-a-clean-close.md)
- [An election left one copy, and the winner's crash lost the stream](bug-election-leaves-one-copy.md)
- [Flooded slow links lost healthy nodes, and refused moves](bug-flooded-links-lost-healthy-nodes.md)
- [A question that the arbiter has forgotten costs a shared stream its saved bytes](bug-forgotten-question-loses-saved-bytes.md)
- [A shared stream's last reader loses its saved bytes just after a move](bug-last-reader-away-from-both-copies.md)
- [The mesh lost living peers in rare sequences of faults](bug-mesh-lost-living-peers.md)
- [A move changed what the kernel held for a program](bug-move-changed-kernel-state.md)
- [A move cut sleeps short, lost signals, and let a shell run ahead](bug-move-cut-sleeps-and-lost-signals.md)
- [A move killed the program](bug-move-killed-the-program.md)
- [A move lifted a Landlock sandbox](bug-move-lifted-landlock.md)
- [A move swapped an open file, missed changes, and left a deleted file behind](bug-move-swapped-or-missed-files.md)
- [A copy that could get no verdict gave the saved bytes up](bug-no-verdict-loses-saved-bytes.md)
- [Openings by name waited too long, or were refused for the wrong reason](bug-openings-waited-or-were-refused-wrongly.md)
- [Pipelines deadlocked at the quota](bug-pipelines-deadlock-at-the-quota.md)
- [An exception in the Python library gave a reader another stream's bytes](bug-python-interrupted-call-misroutes-bytes.md)
- [Bytes that one sharer took and never used did not reach the others](bug-read-ahead-bytes-miss-the-other-sharers.md)
- [`run` changed the meaning of a line](bug-run-changes-the-meaning-of-a-line.md)
- [All of `serve` died with its first node](bug-serve-dies-with-its-first-node.md)

## Fixed

- [A program that had closed its output could not move](bug-a-closed-output-kept-a-stage-from-moving.md)
- [A new connection was lost when its first frames overtook its grant](bug-a-connection-overtook-its-grant.md)
- [A door dropped saved bytes](bug-a-door-drops-saved-bytes.md)
- [A drain left both copies of a shared stream in one zone](bug-a-drain-left-both-copies-in-one-zone.md)
- [A frozen process counted as a late error](bug-a-frozen-process-counted-as-a-late-error.md)
- [A holder's question went unanswered, and its reader waited for ever](bug-a-holders-question-went-unanswered.md)
- [A lost worker closed its connection cleanly](bug-a-lost-worker-closes-cleanly.md)
- [A move put off the refusal of a connection](bug-a-move-put-off-a-refusal.md)
- [A move put off the error of a write that could not cross](bug-a-move-put-off-the-error-of-a-stuck-write.md)
- [A name had two owners, and nobody was told](bug-a-name-had-two-owners.md)
- [A node could plant a key for heartbeats in another's name](bug-a-node-could-plant-a-heartbeat-key.md)
- [A worker that polled `accept` starved, and a connection was never refused](bug-a-polling-worker-starved.md)
- [A reader waited for ever at a deposed holder](bug-a-reader-waits-at-a-deposed-holder.md)
- [A refused write was read](bug-a-refused-write-was-read.md)
- [A target that gave way never ran the process, and a drain said "safe"](bug-a-target-that-gave-way-never-ran.md)
- [Aborting one endpoint took the whole process off its node](bug-abort-of-one-stream-loses-all.md)
- [An administrator of one node had no quota on the others](bug-administrator-elsewhere-had-no-quota.md)
- [An end in a saved message was called gone](bug-an-end-in-a-message-is-called-gone.md)
- [An end inherited the silence of the node that it moved to](bug-an-end-inherited-a-silence.md)
- [An end that was sent to a killed reader closed cleanly](bug-an-end-sent-to-a-killed-reader-closes-cleanly.md)
- [An inbox was never freed, and the arbiter was asked with no fault](bug-an-inbox-is-never-freed.md)
- [An interrupted read of a stage dropped bytes of a shared FIFO](bug-an-interrupted-read-drops-bytes.md)
- [The arbiter's key started programs, and a final dot hid a stolen node](bug-arbiters-key-was-a-nodes.md)
- [Several arrivals counted the same free bytes](bug-arrivals-counted-the-same-free-bytes.md)
- [`check` passed a history that was empty or cut short](bug-check-passed-a-cut-history.md)
- [The checker accused sound runs in which a machine lost its records](bug-checker-accused-runs-that-lost-records.md)
- [The checker took any reader that had ever moved for one that was away](bug-checker-took-any-moved-reader-for-away.md)
- [A deposed holder reported a living writer as lost](bug-deposed-holder-reports-a-living-writer.md)
- [A door held messages that no quota counted](bug-door-held-messages-outside-the-quota.md)
- [A door reached its own machine once the UDP ports had run out](bug-door-reached-its-own-machine.md)
- [Switching off a drained node lost the streams that it relayed](bug-drained-relay-lost-streams.md)
- [A draining node was never offered a dead mirror's place](bug-draining-node-never-offered-a-mirror.md)
- [Losing hundreds of peers stopped a full node for seconds](bug-each-reset-walked-all-references.md)
- [Two ends that left a dying node never met](bug-ends-that-left-a-dying-node-never-met.md)
- [A peer's reservation could overflow the budget](bug-forged-reservation-overflowed-the-budget.md)
- [A peer's forged simulated process could panic a node](bug-forged-simulated-process-panicked-a-node.md)
- [A holder waited for the arbiter, though its standby had heard the verdict](bug-holder-waits-though-its-standby-has-lost.md)
- [A library program ran its error handlers while its copy might be running](bug-library-program-acts-in-two-places.md)
- [The libraries tore some writes, and cut others short](bug-library-writes-torn-or-cut-short.md)
- [A socket that lingers aborted a node on kernels before Linux 6.16](bug-lingering-socket-aborted-a-node.md)
- [Ten minutes of doubt killed a process](bug-long-doubt-killed-a-process.md)
- [An unread log, a slow reload or a slow `/proc` aborted a node](bug-loop-waited-for-log-reload-and-proc.md)
- [A peer's malformed stage could panic a node](bug-malformed-stage-panicked-a-node.md)
- [One user's many ends of one stream aborted the node that held it](bug-many-ends-of-one-stream-aborted-a-node.md)
- [Thousands of FIFOs were lost with their standbys' node](bug-many-fifos-lost-with-their-standby.md)
- [A move dropped POSIX locks on mapped files](bug-move-dropped-posix-locks.md)
- [A move that met an `execve` in a threaded program hung it or killed it](bug-move-met-an-exec.md)
- [A move scrambled listings and walks of `$TMPDIR`](bug-move-scrambled-tmpdir.md)
- [A move swallowed a signal handler's write](bug-move-swallowed-a-handlers-write.md)
- [A moving reader missed the failover](bug-moving-reader-misses-the-failover.md)
- [One sharer's death reset a door's connection](bug-one-sharer-resets-a-doors-connection.md)
- [One user could use up root's fanotify groups](bug-one-user-used-up-roots-fanotify-groups.md)
- [Overload and one crash lost a shared stream](bug-overload-and-a-crash-lose-a-stream.md)
- [A node's key ran programs elsewhere as any user and in any group](bug-peers-claim-taken-for-the-kernels.md)
- [A user who held a pipe's lock aborted the node](bug-pipe-lock-aborted-the-node.md)
- [Users' programs shared the node's keyring](bug-programs-shared-the-nodes-keyring.md)
- [The Python library hung in a signal handler, in the collector and after a fork](bug-python-deadlocks-when-re-entered.md)
- [Python dropped buffered output at an exit or a move](bug-python-drops-buffered-output.md)
- [Refused moves filled a node's memory](bug-refused-moves-filled-the-nodes-memory.md)
- [A member could end the session of two other nodes](bug-relayed-probe-could-be-forged.md)
- [Renewing certificates silenced heartbeats](bug-renewed-certificates-silenced-heartbeats.md)
- [A restarted node was taken for dead for good](bug-restarted-node-taken-for-dead.md)
- [The side that could not serve won the election](bug-side-that-cannot-serve-wins.md)
- [A `SIGCONT` made a moving program act twice, and gave its user root's file](bug-sigcont-woke-a-moving-program.md)
- [A signal that comes as a Python read returns loses its bytes](bug-signal-as-a-read-returns-loses-its-bytes.md)
- [A stage's buffers took 16 MiB that no quota counted](bug-stage-buffers-passed-the-quota.md)
- [A stage could trace a tool that had the node's terminal, and CRIU could trace root's init](bug-stage-could-trace-the-nodes-helpers.md)
- [A standby with no reader won, and dropped the saved bytes](bug-standby-without-a-reader-wins.md)
- [Two nodes that were not in each other's rosters could not meet](bug-strangers-could-not-dial-each-other.md)
- [Five tests failed with no defect behind them](bug-tests-failed-by-chance.md)
- [A program on tokio that awaited a call outside its `select!` stood still for 10 s in a move](bug-tokio-call-deadlocks-with-a-move.md)
- [A child that asked to be traced aborted its node](bug-traced-child-aborted-the-node.md)
- [A tunnel outlasted its certificate](bug-tunnel-outlasted-its-certificate.md)
- [A writer's crash was reported late if the standby crashed too](bug-two-crashes-delayed-an-error.md)
- [Two heirs and a renewed question could leave two holders](bug-two-heirs-could-leave-two-holders.md)
- [The watchdog aborted a node that was only starved](bug-watchdog-aborted-a-starved-node.md)

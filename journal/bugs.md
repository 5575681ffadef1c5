# The bugs

Each file says how the bug showed, what caused it, what was done, which test shows it and what the fix cost.
What is left of those that are open or partly fixed is in the [known issues](../README.md#known-issues).
[fixes-since-9078b33a.md](fixes-since-9078b33a.md) has the test of each recent fix.

## Open

- [Slow clients stop a service for all others](bug-slow-clients-stop-a-service-for-all-others.md)
- [Nodes below `/tmp` refuse a move of a stage's own files](bug-nodes-below-tmp-refuse-a-move-of-own-files.md)
- [A drain of a service's node waits while the register is closed](bug-a-drain-waits-for-a-closed-register.md)
- [A node of a dropped authority is still heard](bug-a-node-of-a-dropped-authority-is-still-heard.md)
- [A connection that Python has accepted ahead waits for a stalled sharer](bug-a-connection-accepted-ahead-waits-for-a-stalled-sharer.md)
- [A fault that changes its shape puts an error off](bug-a-fault-that-changes-puts-an-error-off.md)
- [A standby that has just won gives an empty stream up in a brief cut](bug-a-new-holder-gives-up-in-a-brief-cut.md)
- [A relay misjudges resets after a shutdown](bug-a-relay-misjudges-resets-after-a-shutdown.md)
- [A witness that knows nothing passes for the silence of all](bug-an-empty-table-passes-for-silence.md)
- [A starved node reports a loss late](bug-a-starved-node-reports-a-loss-late.md)
- [A drain waits for the arbiter, or for a dead node](bug-drains-that-wait-for-others.md)
- [Some fixed seeds fail on channels](bug-fixed-seeds-fail-on-channels.md)
- [New names wait for a lease after the arbiter has forgotten](bug-new-names-wait-for-a-lease.md)
- [Open bugs of services and doors](bug-services-have-open-bugs.md)
- [The test of a program that holds its pipe's lock failed once](bug-the-test-of-a-pipes-lock-failed-once.md)
- [A loan is read out of order after a cut](bug-a-loan-is-read-out-of-order-after-a-cut.md)
- [A FIFO's name was freed behind a silent standby](bug-a-fifos-name-was-freed-behind-a-silent-standby.md)
- [A lock in a private `$TMPDIR` excludes nobody](bug-a-lock-in-a-private-tmpdir-excludes-nobody.md)
- [An open file with only another name refuses a move](bug-a-file-with-only-another-name-refuses-a-move.md)

## Partly fixed

- [Killed borrowers filled a user's quota in silence](bug-killed-borrowers-filled-the-quota-in-silence.md)
- [A node with another `give-up` joined a restarted arbiter](bug-a-node-with-another-give-up-joined.md)
- [A late peer passed for a silent one](bug-late-passed-for-silent.md)
- [Eight seeds that fewer packets turned up](bug-eight-seeds-that-fewer-packets-turned-up.md)
- [A call waited for a verdict in silence](bug-a-call-waited-for-a-verdict-in-silence.md)
- [One client's close killed a whole Unix server](bug-a-clients-close-killed-a-unix-server.md)
- [The monotonic clock went back in a move](bug-a-clock-went-back-in-a-move.md)
- [A closed detached descriptor hung its reader](bug-a-closed-detached-descriptor-hung-its-reader.md)
- [A pipe that a line had closed did not end](bug-a-closed-pipe-did-not-end.md)
- [A cordon or a second restart just after a restart reset connections](bug-a-cordon-after-a-restart-reset-connections.md)
- [A descriptor lacks what `readline` holds](bug-a-descriptor-lacks-what-readline-holds.md)
- [A door stayed down with its first nodes](bug-a-door-stayed-down-with-its-first-nodes.md)
- [A drained `run` lost its pipeline for want of the arbiter](bug-a-drained-run-died-without-the-arbiter.md)
- [A dropped `AsyncRead` goes on taking bytes](bug-a-dropped-async-read-goes-on-taking-bytes.md)
- [A failed dump killed the program on a processor without `XSAVE`](bug-a-failed-dump-killed-the-program-without-xsave.md)
- [A `serve` that failed on a cut-off machine ended a running service](bug-a-failed-serve-ended-a-running-service.md)
- [A reader of many streams was dropped, with its saved bytes](bug-a-fan-in-dropped-its-reader.md)
- [A few nodes flooded a narrow network with a deep queue](bug-a-few-nodes-flooded-a-narrow-network.md)
- [A service's first leader took no door over](bug-a-first-leader-took-no-door-over.md)
- [A job had two pairs of keepers](bug-a-job-had-two-pairs-of-keepers.md)
- [A job that lost a background writer succeeded](bug-a-job-that-lost-a-background-writer-succeeded.md)
- [Under `ulimit -f` a stage's output was repeated](bug-a-limit-on-file-size-repeated-output.md)
- [A line still differs from bash's in small ways](bug-a-line-still-differs-from-bash-in-small-ways.md)
- [A lock on an output excluded no other command](bug-a-lock-on-an-output-excluded-nobody.md)
- [A merge of shared FIFOs deadlocked](bug-a-merge-of-shared-fifos-deadlocked.md)
- [A misspelt level silenced the log](bug-a-misspelt-level-silenced-the-log.md)
- [A move gave a waiting thread another file](bug-a-move-gave-a-wait-another-file.md)
- [A move parted a removed file from its writer](bug-a-move-split-a-removed-file.md)
- [A new copy took far longer than five seconds](bug-a-new-copy-took-too-long.md)
- [A new sharer overtook earlier writes](bug-a-new-sharer-overtook-earlier-writes.md)
- [A node that is not root changed a file's group](bug-a-node-that-is-not-root-changed-a-files-group.md)
- [On a node that is not root, files of other owners look like nobody's](bug-a-node-that-is-not-root-hides-owners.md)
- [A lock that names a pid excludes no other stage](bug-a-pid-file-excludes-no-other-stage.md)
- [A program waited for processes that were not its own](bug-a-program-waited-for-processes-that-were-not-its-own.md)
- [Make took a stale or half-made target for up to date](bug-a-recipe-outlives-the-deletion-of-its-target.md)
- [A restored disk brought back a service that `kill --from` had ended](bug-a-restored-disk-brought-a-planted-service-back.md)
- [A retired worker's stderr was dropped](bug-a-retired-workers-stderr-was-dropped.md)
- [A rotated certificate killed a `run` whose node was drained](bug-a-rotation-killed-a-drained-run.md)
- [A second fault delays a sharer's error](bug-a-second-fault-delays-an-error.md)
- [A signal failed calls that the seccomp filter reports](bug-a-signal-failed-calls-that-the-filter-reports.md)
- [A stage kept an old `/etc/hosts`](bug-a-stage-kept-an-old-hosts-file.md)
- [A process was lost to its target's crash beside a starved arbiter](bug-a-starved-arbiter-forgot-a-moves-question.md)
- [A starved heartbeat thread lost living peers](bug-a-starved-heartbeat-thread-lost-living-peers.md)
- [A starved standby takes over too late from a holder with a wrong MTU](bug-a-starved-standby-takes-over-too-late.md)
- [A tangle of pipes that nobody can read lasted for minutes](bug-a-tangle-of-unreadable-pipes-lasts-minutes.md)
- [A throttle spent its time on stopping the program](bug-a-throttle-spent-its-time-on-stopping.md)
- [Another copy of a program kept its files busy](bug-a-twin-kept-files-busy.md)
- [A Unix client's sends succeeded in vain](bug-a-unix-clients-sends-succeeded-in-vain.md)
- [A worker's temporary files were destroyed](bug-a-workers-temporary-files-were-destroyed.md)
- [An earlier scaling won by a fast clock](bug-an-earlier-scaling-won-by-a-fast-clock.md)
- [After a move, a program's working threads could crawl for an hour](bug-an-escort-made-threads-crawl.md)
- [A process that was exiting held up a drain](bug-an-exiting-process-holds-up-a-drain.md)
- [An idle borrower kept a message that passed an end](bug-an-idle-borrower-keeps-a-message-with-an-end.md)
- [An output was no pipe to some programs](bug-an-output-was-no-pipe-to-some-programs.md)
- [The benches of the end-to-end tests starved each other](bug-benches-of-the-tests-starved-each-other.md)
- [Calls wait on a node that is cut off](bug-calls-wait-on-a-node-that-is-cut-off.md)
- [`jobs cancel` and `remove` spared work on a silent node](bug-cancel-and-remove-spared-work-on-a-silent-node.md)
- [Changes to services took effect though they had failed, or the reverse](bug-changes-to-services-went-astray.md)
- [Both checkers passed lost bytes](bug-checkers-passed-lost-bytes.md)
- [Commands mixed their output in a shared pipe](bug-commands-mixed-their-output-in-a-shared-pipe.md)
- [A filter on a congested path is reported late](bug-congestion-hides-a-filter.md)
- [`/dev/stdin` differed from its file](bug-dev-stdin-differed-from-its-file.md)
- [epoll never heard of a declared connection](bug-epoll-never-heard-of-a-declared-connection.md)
- [Flooded slow links lost healthy nodes, and refused moves](bug-flooded-links-lost-healthy-nodes.md)
- [A path that passes only heartbeats went unnoticed while it was idle](bug-idle-path-goes-unnoticed.md)
- [`kill 0` spared the other stages](bug-kill-0-spared-the-other-stages.md)
- [Errors beside a wrong MTU are needless or late](bug-needless-errors-beside-a-wrong-mtu.md)
- [Under `.ONESHELL`, a later line that begins with `@` or `-` does not run](bug-oneshell-skipped-lines.md)
- [Ordinary lines failed for their temporary files](bug-ordinary-lines-failed-for-their-temporary-files.md)
- [Ordinary programs never moved](bug-ordinary-programs-never-moved.md)
- [Overload starves some pipelines while others flow](bug-overload-starves-some-pipelines.md)
- [Pipelines deadlocked at the quota](bug-pipelines-deadlock-at-the-quota.md)
- [Python dropped an empty message, and joined others](bug-python-dropped-or-joined-messages.md)
- [Settings and batches were misread](bug-settings-and-batches-were-misread.md)
- [Sharers were cut off for ever from a stream that had ended](bug-sharers-were-cut-off-from-a-stream-that-had-ended.md)
- [Some fresh seeds of the simulator break a promise](bug-some-fresh-seeds-fail.md)
- [Stages lost each other's temporary files](bug-stages-lost-each-others-temporary-files.md)
- [Stalled borrowers hold a read up one after another](bug-stalled-borrowers-hold-a-read-up-in-turn.md)
- [Suspicion fed the overload, and living nodes were given up](bug-suspicion-fed-the-overload.md)
- [TCP between nodes did not cross a wrong MTU](bug-tcp-did-not-cross-a-wrong-mtu.md)
- [Open bugs of the operator's tools](bug-the-operators-tools-have-open-bugs.md)
- [The preloaded library took other libraries' names](bug-the-preloaded-library-took-others-names.md)
- [Timers rang early after a move by CRIU](bug-timers-rang-early-after-a-move.md)
- [Two stages could have one `$$`](bug-two-stages-had-one-pid.md)
- [What a stage left in its temporary directory was destroyed](bug-what-a-stage-left-was-destroyed.md)
- [Writers that paused in the middle of large calls were dropped](bug-writers-that-paused-in-large-calls-were-dropped.md)
- [Writes waited in silence for memory that nobody would free](bug-writes-waited-in-silence-for-memory.md)
- [`attach` and `serve` fared badly when their node had left](bug-commands-that-lost-their-node.md)
- [Nodes that stood still together lost each other](bug-nodes-that-stood-still-together-lost-each-other.md)
- [A FIFO forgets a writer that ends before its reader opens](bug-a-fifo-forgets-an-early-writer.md)
- [A move cut a library program's stdout short](bug-a-move-cut-a-library-programs-stdout-short.md)
- [A node with many peers heard of its losses late](bug-a-node-with-many-peers-heard-of-losses-late.md)
- [A stage called a pid dead that it had once given out](bug-a-stage-called-a-pid-dead-that-it-once-had.md)
- [A stall destroyed what an idle sharer had borrowed](bug-a-stall-destroyed-a-loan.md)
- [Three seeds that the fixes of the rations turned up](bug-three-seeds-that-the-fixes-of-the-rations-turned-up.md)
- [The tries of many nodes added up at a slow machine](bug-tries-add-up-at-a-slow-machine.md)
- [A server's failed child ended its connection cleanly](bug-a-failed-child-ended-its-connection-cleanly.md)
- [After a move, `localhost` was another machine's server](bug-localhost-became-another-machines-server.md)
- [A line was killed for a file that it had finished reading](bug-a-line-was-killed-for-a-file-that-it-had-read.md)
- [A later stage lost its directory in silence](bug-a-later-stage-lost-its-directory-in-silence.md)

## Fixed

- [Two SIGTERMs dropped both copies of a job](bug-two-sigterms-dropped-both-copies-of-a-job.md)
- [`status` was healthy with a door down](bug-status-was-healthy-with-a-door-down.md)
- [`status` was healthy while a service's command could not start](bug-status-was-healthy-while-a-command-could-not-start.md)
- [Slow moves held all others up](bug-slow-moves-held-all-others-up.md)
- [After a failover, one user's copies stopped the others' shared writes](bug-one-users-copies-stopped-small-shared-writes.md)
- [Names could crowd renewals and verdicts out of the arbiter's queue](bug-names-could-crowd-out-verdicts.md)
- [An upgrade took a link from under a running job](bug-an-upgrade-took-a-link-from-under-a-job.md)
- [An upgrade drained all of a service's nodes at once](bug-an-upgrade-drained-all-of-a-services-nodes.md)
- [A withdrawn write kept its place at the inbox](bug-a-withdrawn-write-kept-its-place.md)
- [A third copy came too late for the writers](bug-a-third-copy-came-too-late-for-the-writers.md)
- [A stage got another machine's files](bug-a-stage-got-another-machines-files.md)
- [A silent standby locked the name of a FIFO that had ended](bug-a-silent-standby-locked-an-ended-fifos-name.md)
- [A silent reader sent its holder into an endless loop](bug-a-silent-reader-sent-its-holder-into-a-loop.md)
- [A signal failed the openings of a static program of musl](bug-a-signal-failed-the-openings-of-static-musl.md)
- [A second upgrade ended an attached service](bug-a-second-upgrade-ended-an-attached-service.md)
- [A node could not join behind a queue](bug-a-node-could-not-join-behind-a-queue.md)
- [Under a long `give-up`, a name lapses before its streams](bug-a-name-lapses-before-its-streams.md)
- [A move changed a process's start time](bug-a-move-changed-a-start-time.md)
- [A killed or stopped warden hung its stage](bug-a-killed-or-stopped-warden-hung-its-stage.md)
- [A FIFO between two machines hung](bug-a-fifo-between-machines-hung.md)
- [Datagrams for a dead rack could silence a node to the living](bug-a-dead-rack-could-silence-the-living.md)
- [A cut-off node took its own probes for starvation](bug-a-cut-off-node-took-its-own-probes-for-starvation.md)
- [A crowd of readers hears of a loss late](bug-a-crowd-of-readers-hears-of-a-loss-late.md)
- [A cordoned node's door stayed down after the loss of its disk](bug-a-cordoned-nodes-door-stayed-down.md)
- [A busy door starved the other doors](bug-a-busy-door-starved-the-others.md)
- [A twin's stack began elsewhere than its original's](bug-a-twins-stack-began-elsewhere.md)
- [A stage was blamed for a stranger's file](bug-a-stage-was-blamed-for-a-strangers-file.md)
- [A lock was passed over in the machine's list, and a move dropped it](bug-a-lock-was-passed-over-in-the-machines-list.md)
- [A stage on its way to its first node was listed as running](bug-a-stage-on-its-way-was-listed-as-running.md)
- [A killed daemon kept its names](bug-a-killed-daemon-kept-its-names.md)
- [A partition left a node no buddy](bug-a-partition-left-a-node-no-buddy.md)
- [A holder that was cut off took its stream back](bug-a-cut-off-holder-took-its-stream-back.md)
- [Three causes from a wide sweep](bug-three-seeds-of-a-wide-sweep.md)
- [A shutdown of a carried Unix connection was a reset](bug-a-shutdown-of-a-carried-unix-connection-was-a-reset.md)
- [A backup from protocol 50 opened unasked](bug-a-backup-from-protocol-50-opened-unasked.md)
- [A borrower that waited to be readable was never woken for the end](bug-a-borrower-never-saw-the-end-as-readable.md)
- [A brief pause has a slow opening refused](bug-a-brief-pause-refuses-a-slow-opening.md)
- [A brief pause started an endless storm of failovers](bug-a-brief-pause-started-an-endless-failover-storm.md)
- [A write to a closed pipe waited for as long as a filter lasted](bug-a-broken-pipe-waits-for-a-mirror.md)
- [A write got `BrokenPipe`, and a straggler read it](bug-a-broken-write-is-read-by-a-straggler.md)
- [A worker with `--buffered-writes` ended cleanly over unread bytes](bug-a-buffered-worker-ended-cleanly-over-unread-bytes.md)
- [A cancelled accept took a connection](bug-a-cancelled-accept-took-a-connection.md)
- [Two errors in a row were timed as one of 7.6 s](bug-a-cascade-was-timed-as-one-error.md)
- [A clean end hid the bytes of a read that was cut off](bug-a-clean-end-hid-a-refused-reads-bytes.md)
- [A timer that had been cleared ran, and broke the Python library](bug-a-cleared-timer-broke-the-python-library.md)
- [A name that had been closed was still in use after an election at the arbiter](bug-a-closed-name-was-in-use-after-an-election.md)
- [A program that had closed its output could not move](bug-a-closed-output-kept-a-stage-from-moving.md)
- [A garbage collection made a Python call fail, and lost good streams](bug-a-collection-broke-a-python-call.md)
- [`move` and `kill` waited for a paused node that they did not need](bug-a-command-waited-for-a-bystander.md)
- [A connect waits for a listener whose move is in doubt](bug-a-connect-waits-for-a-listener-in-doubt.md)
- [A new connection was lost when its first frames overtook its grant](bug-a-connection-overtook-its-grant.md)
- [A `sendfile` from stdin lost bytes, or hung, on older kernels](bug-a-copy-from-stdin-lost-bytes-on-older-kernels.md)
- [A crashed child reported success after two moves](bug-a-crashed-child-reported-success.md)
- [A cut destroyed a loan on its way back](bug-a-cut-destroyed-a-loan-on-its-way-back.md)
- [A cut freed the saved bytes of an unmodified sharer](bug-a-cut-freed-the-bytes-of-an-unmodified-sharer.md)
- [A standby that was cut off outbid a starved holder](bug-a-cut-off-standby-outbid-a-starved-holder.md)
- [A standby that was cut off took over a FIFO that had no reader yet](bug-a-cut-off-standby-takes-an-unread-fifo.md)
- [A cut that had a way round refused every move of an unmodified program](bug-a-cut-with-a-way-round-refused-moves.md)
- [A cycle of passed ends was freed though a FIFO's name led to it](bug-a-cycle-behind-a-fifo-was-freed.md)
- [A dead caller held up an accept](bug-a-dead-caller-holds-up-an-accept.md)
- [A dead sharer blocked the drain of every node with a copy of its stream](bug-a-dead-sharer-blocks-every-drain.md)
- [A new connection to a declared path was reset late](bug-a-declared-connection-was-reset-late.md)
- [A holder that knew itself deposed first looked for heirs](bug-a-deposed-holder-looks-for-heirs.md)
- [A door dropped saved bytes](bug-a-door-drops-saved-bytes.md)
- [A door led to a worker's loopback listener](bug-a-door-led-to-a-workers-loopback-listener.md)
- [A doubt freed the saved bytes of a reading end in a message](bug-a-doubt-freed-a-passed-ends-bytes.md)
- [A drain of the node of `run` dropped saved writes from its output](bug-a-drain-dropped-lines-of-runs-output.md)
- [A drain dropped the last copy of a paused reader's bytes](bug-a-drain-drops-a-dormant-copy.md)
- [A drain left a job's output on one node](bug-a-drain-left-a-job-on-one-node.md)
- [A drain succeeded though no other disk had the service](bug-a-drain-left-a-service-on-no-disk.md)
- [A drain left both copies of a shared stream in one zone](bug-a-drain-left-both-copies-in-one-zone.md)
- [A drain offered each process to the same node for ever](bug-a-drain-offered-a-process-to-one-node-for-ever.md)
- [A `serve` on a drained node was out of its service's sight](bug-a-drained-caller-was-out-of-its-services-sight.md)
- [A standby that drained took the saved bytes from a holder with readers](bug-a-draining-standby-outbids-a-living-holder.md)
- [On tokio, a dropped `abort` or `spawn` closed its streams cleanly](bug-a-dropped-abort-or-spawn-closed-cleanly.md)
- [A dropped opening ended a FIFO cleanly](bug-a-dropped-opening-ended-a-fifo.md)
- [A dropped `recover` loses its bytes](bug-a-dropped-recovery-loses-its-bytes.md)
- [A reader that was being duplicated waited for a verdict on its own node](bug-a-duplicate-at-home-needs-a-verdict.md)
- [A duplicate or a passed end could not recover the bytes of a salvage](bug-a-duplicate-cannot-recover-a-salvage.md)
- [A duplicate reads past the bytes that are kept for its original](bug-a-duplicate-reads-past-kept-bytes.md)
- [An opening that failed counted as a lost writer](bug-a-failed-opening-counts-as-a-lost-writer.md)
- [A failing sharer hid the bytes that it had read ahead](bug-a-failing-sharer-hid-its-unused-bytes.md)
- [A failover undid an attach whose tombstone had gone](bug-a-failover-undoes-an-attach-whose-tombstone-has-gone.md)
- [A FIFO ended cleanly after the loss of an earlier stage, or a killed program](bug-a-fifo-ended-cleanly-after-a-lost-stage.md)
- [A Python stream with a `fileno()` never got its saved bytes after one refusal](bug-a-fileno-ended-at-a-refusal.md)
- [A Python finalizer writes after its stream has ended](bug-a-finalizer-writes-after-the-end.md)
- [A connection that its client's kernel had forgotten looked like a loss](bug-a-forgotten-connection-looks-like-a-loss.md)
- [A forgotten question was replaced slowly](bug-a-forgotten-question-was-replaced-slowly.md)
- [A forgotten verdict lost a stream though no node had died](bug-a-forgotten-verdict-loses-a-stream-whose-copies-live.md)
- [A forked child of a Rust program closed its parent's streams](bug-a-forked-child-closes-its-parents-streams.md)
- [A frozen process counted as a late error](bug-a-frozen-process-counted-as-a-late-error.md)
- [A full machine gave living nodes up](bug-a-full-machine-gave-living-nodes-up.md)
- [A full node failed writes that a pipe takes](bug-a-full-node-failed-writes-that-a-pipe-takes.md)
- [A full quota held back the end that could empty it](bug-a-full-quota-held-back-the-end-that-could-empty-it.md)
- [One user's full quota and any node's death reset everybody's connections](bug-a-full-quota-reset-every-door.md)
- [A full stderr kept `run` from coming back after a drain](bug-a-full-stderr-stranded-run.md)
- [A holder with no verdict left its saved bytes to a standby that was dead](bug-a-holder-leaves-its-bytes-to-a-dead-standby.md)
- [A holder outbid the node that its reader was moving to](bug-a-holder-outbids-the-target-of-its-reader.md)
- [Saved bytes die with a holder that has gone on alone](bug-a-holder-that-goes-on-alone-dies.md)
- [A holder that was back made a salvage of a living stream](bug-a-holder-that-is-back-salvages-a-living-stream.md)
- [A holder waited for ever for a reader that had not been sent](bug-a-holder-waits-for-an-unsent-reader.md)
- [A holder's question went unanswered, and its inbox was never freed](bug-a-holders-question-goes-unanswered.md)
- [A holder's question went unanswered, and its reader waited for ever](bug-a-holders-question-went-unanswered.md)
- [A job read the next job's input](bug-a-job-read-the-next-jobs-input.md)
- [A killed shell left make a fragment](bug-a-killed-shell-left-make-a-fragment.md)
- [A killed stage's connection ended cleanly before its adopter knew](bug-a-killed-stage-closed-its-connection-before-its-adopter-knew.md)
- [A large job never got its second copy back](bug-a-large-job-never-got-its-second-copy-back.md)
- [A late feed took a waiting reader's saved bytes](bug-a-late-feed-evicts-a-waiting-reader.md)
- [A leader left its service short of workers or zones](bug-a-leader-left-its-service-short.md)
- [A listener was given away without its connection](bug-a-listener-was-given-away-without-its-connection.md)
- [A listener was called readable with no connection](bug-a-listener-was-ready-with-no-connection.md)
- [A live listener was known to no desk](bug-a-live-listener-was-known-to-no-desk.md)
- [A local write found no mirror, or found one late, beside a healthy node](bug-a-local-write-found-no-mirror.md)
- [A long chain of passed pipes was taken for a cycle](bug-a-long-chain-is-taken-for-a-cycle.md)
- [A demotion that was lost with its node stopped a stream](bug-a-lost-demotion-stops-a-stream.md)
- [A handover that was lost beside a second standby left the bytes to `recover`](bug-a-lost-handover-beside-a-second-standby.md)
- [A lost worker closed its connection cleanly](bug-a-lost-worker-closes-cleanly.md)
- [A reload that lowered a quota dropped clients](bug-a-lower-quota-dropped-clients.md)
- [A member of the arbiter on a full disk started etcd again and again](bug-a-member-on-a-full-disk-never-rested.md)
- [A member on an old disk let a revoked node back in](bug-a-member-on-an-old-disk-let-a-revoked-node-in.md)
- [A move by CRIU passed for a crash](bug-a-move-by-criu-passed-for-a-crash.md)
- [A move changed the attributes of files without a name](bug-a-move-changed-files-without-a-name.md)
- [A move cut a compressed file short](bug-a-move-cut-a-compressed-file-short.md)
- [A move cut short a peek that waits for all](bug-a-move-cut-a-peek-short.md)
- [A move emptied a FIFO between two readers](bug-a-move-emptied-a-fifo.md)
- [A move failed a waiting connect](bug-a-move-failed-a-waiting-connect.md)
- [A move gave a client's bytes to an earlier connection](bug-a-move-gave-a-clients-bytes-to-an-earlier-connection.md)
- [A move took a process to a node that was cut off from its peer](bug-a-move-goes-into-a-cut.md)
- [A move in doubt dropped its reader's saved bytes](bug-a-move-in-doubt-drops-a-readers-bytes.md)
- [A move killed a Rust program that wrote ahead to many streams](bug-a-move-killed-a-program-that-wrote-ahead.md)
- [A move killed a stage with several writers](bug-a-move-killed-a-stage-with-several-writers.md)
- [A move let a user steer a process of root's](bug-a-move-let-a-user-steer-a-root-process.md)
- [A move missed the calls of a thread that had ended](bug-a-move-missed-the-calls-of-an-ended-thread.md)
- [A move put off the refusal of a connection](bug-a-move-put-off-a-refusal.md)
- [A move put off the error of a write that could not cross](bug-a-move-put-off-the-error-of-a-stuck-write.md)
- [A move repeated bytes of a `sendfile`](bug-a-move-repeated-bytes-of-a-sendfile.md)
- [A move reset the clients that waited at a second listener](bug-a-move-reset-the-clients-of-a-second-listener.md)
- [Two resets were lost on their way from an anchor](bug-a-move-revived-a-broken-connection.md)
- [A move took a stream to a node that was about to lose one of its ends](bug-a-move-takes-a-stream-out-of-reach.md)
- [A move took inherited streams away, and a step with a child never moved](bug-a-move-took-inherited-streams-away.md)
- [A move undid a program's `chdir` and `umask`](bug-a-move-undid-a-programs-chdir.md)
- [A move waited for as long as a stream of its process waited for a verdict](bug-a-move-waited-for-a-verdict.md)
- [A move zeroed part of a file in `$TMPDIR`](bug-a-move-zeroed-part-of-a-file.md)
- [A reader that moved while it waited at a standby forgot its holder](bug-a-moved-reader-forgets-its-holder.md)
- [A listener's name was free while its process was prepared on a target](bug-a-moving-listener-has-no-keeper.md)
- [A name had two owners, and nobody was told](bug-a-name-had-two-owners.md)
- [A name was taken from a node that had just woken](bug-a-name-is-taken-from-a-node-that-has-just-woken.md)
- [A needless failover lost its writer](bug-a-needless-failover-lost-its-writer.md)
- [A new arbiter held free names for less than a lease](bug-a-new-arbiter-holds-names-for-less-than-a-lease.md)
- [A program that started as its node was paused stayed stopped](bug-a-new-program-stayed-stopped.md)
- [A node could plant a key for heartbeats in another's name](bug-a-node-could-plant-a-heartbeat-key.md)
- [A node did not know what its server had closed](bug-a-node-did-not-know-what-a-server-had-closed.md)
- [A node that admits nobody held up drains and removals](bug-a-node-that-admits-nobody-held-up-drains-and-removals.md)
- [A living node that was declared dead stayed so](bug-a-node-that-was-declared-dead-stayed-so.md)
- [A node that was down was known by any of its earlier runs](bug-a-node-was-known-by-an-earlier-run.md)
- [A node with two copies of a stream took it over twice](bug-a-node-with-two-copies-takes-over-twice.md)
- [A node without `state-dir` kept its services where a reboot deletes them](bug-a-node-without-a-state-dir-kept-services-in-memory.md)
- [A node that was out of descriptors kept its callers waiting](bug-a-node-without-descriptors-kept-callers-waiting.md)
- [The passing of an end waited for a verdict in silence](bug-a-pass-waited-for-a-verdict-in-silence.md)
- [A passed duplicate forgot its shutdown](bug-a-passed-duplicate-forgot-its-shutdown.md)
- [A passed end was sought on the wrong node, and lost with no fault](bug-a-passed-end-is-sought-on-the-wrong-node.md)
- [A passed end waited for a verdict beside its holder](bug-a-passed-end-waits-for-a-verdict-beside-its-holder.md)
- [A passed stream lacked the bytes that `readline` held](bug-a-passed-stream-lacked-what-readline-held.md)
- [A poll calls a pipe empty that has just been passed](bug-a-poll-calls-a-passed-pipe-empty.md)
- [A polling sharer got nothing beside an idle borrower](bug-a-polling-sharer-got-nothing.md)
- [A worker that polled `accept` starved, and a connection was never refused](bug-a-polling-worker-starved.md)
- [A program that used up the memory had its node killed](bug-a-program-had-its-node-killed-for-memory.md)
- [A Python duplicate ended its original](bug-a-python-duplicate-ended-its-original.md)
- [A Python duplicate took a loss for a close](bug-a-python-duplicate-took-a-loss-for-a-close.md)
- [A Python text file, and `readlines`, forgot what they had taken when a read failed](bug-a-python-file-forgot-what-it-had-read.md)
- [A quick child lost its stream under an ignored `SIGCHLD`](bug-a-quick-child-lost-its-stream-under-an-ignored-sigchld.md)
- [A read by offset after a loan aborted the daemon](bug-a-read-by-offset-after-a-loan-aborted-the-daemon.md)
- [A read that was closed during a long cut left its bytes to `recover`](bug-a-read-closed-during-a-cut-keeps-its-grant.md)
- [A read that had given up took the caller's input](bug-a-read-that-had-given-up-took-the-callers-input.md)
- [A sharer lost its saved bytes with the node that it had just left](bug-a-reader-is-lost-with-the-node-that-it-has-left.md)
- [A reader waited for ever at a deposed holder](bug-a-reader-waits-at-a-deposed-holder.md)
- [A recipe hung under `fakeroot`](bug-a-recipe-hung-under-fakeroot.md)
- [A recipe saw a false end of its input](bug-a-recipe-sees-a-false-end-of-input.md)
- [After a drain and an uncordon, a node's copy of a service rested on the leader's word](bug-a-recruit-replaced-a-homes-own-copy.md)
- [A reference that turned to a standby in vain went astray](bug-a-reference-that-turns-to-a-standby-goes-astray.md)
- [A refused large write had delivered a part](bug-a-refused-large-write-had-delivered-a-part.md)
- [A last reader moved to a node with no copy, just after another move was refused](bug-a-refused-move-stands-in-for-the-next.md)
- [A Rust stream ended cleanly without a write that had been refused](bug-a-refused-write-ahead-ends-cleanly.md)
- [A refused write ahead said to try again for ever](bug-a-refused-write-ahead-said-to-try-again-for-ever.md)
- [A refused write was read](bug-a-refused-write-was-read.md)
- [A reload took an authority that `config check` refuses](bug-a-reload-took-a-foreign-authority.md)
- [A removed directory got another parent in a move](bug-a-removed-directory-got-another-parent.md)
- [A removed job came back, and a removal called its job lost](bug-a-removed-job-came-back.md)
- [A service that was removed in a partition ran on, unlisted](bug-a-removed-service-ran-on.md)
- [A restarted node hid those that were down](bug-a-restarted-node-hid-those-that-were-down.md)
- [A write that was about to start again was taken for a short one](bug-a-restarted-write-was-taken-for-a-short-one.md)
- [A process that resumed on its source waited anew for a lost peer](bug-a-resumed-process-waits-anew-for-a-lost-peer.md)
- [A recipe's retry went to the node that was just lost](bug-a-retry-went-to-the-node-that-was-just-lost.md)
- [A revocation was void if `ca.pem` lacked its last newline](bug-a-revocation-was-void-after-a-missing-newline.md)
- [A standby made a salvage while a swap was unanswered](bug-a-salvage-beside-an-unanswered-swap.md)
- [A sealed writer missed its stream's end](bug-a-sealed-writer-missed-its-streams-end.md)
- [A second `attach` repeated output in silence](bug-a-second-attach-repeated-output.md)
- [A file on stdin was not always the caller's](bug-a-served-stdin-was-not-the-callers-file.md)
- [A service waited for its own name](bug-a-service-waited-for-its-own-name.md)
- [A user's messages to a service's leader grew the daemon past the quota](bug-a-services-log-grew-a-daemon.md)
- [A sharer that moved to a door's node swamped it](bug-a-sharer-beside-a-door-swamped-its-node.md)
- [A sharer counts a living writer lost](bug-a-sharer-counts-a-living-writer-lost.md)
- [A signal failed a write that had room](bug-a-signal-failed-a-write-that-had-room.md)
- [The silent target of a last reader's move lost its copy](bug-a-silent-target-loses-its-copy.md)
- [A slow answer held a move up](bug-a-slow-answer-held-a-move-up.md)
- [An arbiter that was slower than 300 ms was never heard](bug-a-slow-arbiter-was-never-heard.md)
- [A slow connection trusted a closed listener](bug-a-slow-connection-trusted-a-closed-listener.md)
- [A small heap only grew, in steps of 2 MiB](bug-a-small-heap-only-grew.md)
- [A spawn succeeded at the quota, and its child never ran](bug-a-spawn-succeeded-at-the-quota.md)
- [A stage that had lost its `run` took its loan along](bug-a-stage-that-lost-its-run-took-its-loan-along.md)
- [A stage was not like a child of its caller](bug-a-stage-was-no-child-of-its-caller.md)
- [A stale address puts an error off](bug-a-stale-address-puts-an-error-off.md)
- [A copy that was out of date told sharers that their stream was lost](bug-a-stale-copy-ended-its-sharers.md)
- [A standby waited for ever for the consent of a dead node](bug-a-standby-awaits-the-consent-of-a-dead-node.md)
- [A standby freed the name of a FIFO that lived on](bug-a-standby-frees-the-name-of-a-living-fifo.md)
- [A second standby that lost an election during a renewal dropped its copy](bug-a-standby-that-loses-during-a-renewal-goes.md)
- [A standby that had missed a swap made a salvage of a living stream](bug-a-standby-that-missed-a-swap-salvages-a-living-stream.md)
- [A standby turned a job's writer away as a cut healed](bug-a-standby-turned-a-jobs-writer-away.md)
- [A standby without readers outbids the one that has them all](bug-a-standby-without-readers-outbids-one-with-them.md)
- [A starting job held up a drain](bug-a-starting-job-held-up-a-drain.md)
- [A starved node loses an end that has moved](bug-a-starved-node-loses-a-moved-end.md)
- [A step of the clock ended a node's heartbeats for good](bug-a-step-of-the-clock-ended-heartbeats.md)
- [A storm of probes fed itself](bug-a-storm-of-probes-feeds-itself.md)
- [A sharer that had waited at its own standby missed a holder that was back](bug-a-straggler-at-its-own-standby-misses-the-holder.md)
- [A last reader that had been given up could not recover the bytes whose verdict was forgotten](bug-a-straggler-could-not-recover.md)
- [A straggler was dismissed while its last grant was in doubt](bug-a-straggler-is-dismissed-without-its-grant.md)
- [A straggler kept a move from ending](bug-a-straggler-keeps-a-move-from-ending.md)
- [A reader that was back from a cut missed an inbox that had moved on](bug-a-straggler-misses-an-inbox-that-moved-on.md)
- [A sharer that moved during a long cut lost its saved bytes](bug-a-straggler-that-moves-in-a-cut-is-forgotten.md)
- [A straggler took bytes that were written long after it was given up](bug-a-straggler-took-later-bytes.md)
- [A writer in a straggler's message closed cleanly](bug-a-stragglers-parcel-closes-cleanly.md)
- [A mirror behind a filter was not replaced](bug-a-stuck-mirror-is-not-replaced.md)
- [The target of a move gave up a peer that only its source had lost](bug-a-target-inherits-its-sources-loss.md)
- [A move's target missed the move of a peer](bug-a-target-missed-the-move-of-a-peer.md)
- [A target that gave way never ran the process, and a drain said "safe"](bug-a-target-that-gave-way-never-ran.md)
- [A test missed the twin that it was to kill](bug-a-test-missed-the-twin.md)
- [A test took a node's peak of memory never to fall](bug-a-test-took-peak-memory-never-to-fall.md)
- [On tokio, a refused `send` could never be made again, and a saved one could fail](bug-a-tokio-send-shared-the-fate-of-other-writes.md)
- [A twin lacked pages after an `execve`](bug-a-twin-lacked-pages-after-execve.md)
- [A user can stall the move of their own stage](bug-a-user-can-stall-a-move.md)
- [A wait got the registers of an earlier one](bug-a-wait-got-an-earlier-ones-registers.md)
- [A `run` that waits after a drain heeds neither signals nor losses](bug-a-waiting-run-heeds-nothing.md)
- [A holder that wakes gives up the ends that wait at its standby](bug-a-waking-holder-gives-up-ends-that-wait-at-its-standby.md)
- [A holder that woke refused calls for an outage that was over](bug-a-waking-holder-refuses-for-an-old-outage.md)
- [The winner of an election dies with the only copy](bug-a-winner-dies-with-the-only-copy.md)
- [A worker of `serve` took half an upload for the whole](bug-a-worker-took-a-cut-upload-for-whole.md)
- [A worker's deadline travelled as a time of day](bug-a-workers-deadline-travelled-as-a-time-of-day.md)
- [A write that waited behind others ignored its timeout](bug-a-write-behind-others-ignored-its-timeout.md)
- [A write that was read in part held its stream's window](bug-a-write-that-was-read-in-part-held-the-window.md)
- [A write was taken for that of a dead thread](bug-a-write-was-taken-for-a-dead-threads.md)
- [A writer was lost with a holder that had only just got its queue](bug-a-writer-forgets-the-node-that-swapped.md)
- [A writer behind a wrong MTU was told late if its reader moved](bug-a-writer-is-not-told-of-its-eviction.md)
- [A writer waited twice for the loss of its reader's new node](bug-a-writer-waited-twice-for-a-lost-target.md)
- [Aborting one endpoint took the whole process off its node](bug-abort-of-one-stream-loses-all.md)
- [An administrator of one node had no quota on the others](bug-administrator-elsewhere-had-no-quota.md)
- [An abort closed unread ends cleanly](bug-an-abort-closed-unread-ends-cleanly.md)
- [An anchor got two endings wrong as it began](bug-an-anchor-got-two-endings-wrong.md)
- [An answer that outlasted a one-way cut put an error off](bug-an-answer-outlasts-a-one-way-cut.md)
- [A passed end died with its sender](bug-an-end-died-with-its-sender.md)
- [A reading end in a message that failed as unknown lost its saved bytes](bug-an-end-in-a-failed-message-lost-its-bytes.md)
- [An end in a saved message was called gone](bug-an-end-in-a-message-is-called-gone.md)
- [An end inherited the silence of the node that it moved to](bug-an-end-inherited-a-silence.md)
- [An end was lost on the node that had its inbox](bug-an-end-is-lost-beside-its-inbox.md)
- [An end that was sent to a killed reader closed cleanly](bug-an-end-sent-to-a-killed-reader-closes-cleanly.md)
- [An end that moved back returned to a dead keeper](bug-an-end-that-moves-back-returns-to-its-first-guess.md)
- [An ending was timed from a fault that had nothing to do with it](bug-an-ending-was-timed-from-the-wrong-fault.md)
- [An error waited for a move's dead source](bug-an-error-waits-for-a-moves-dead-source.md)
- [An exit hid a write that had failed](bug-an-exit-hid-a-failed-write.md)
- [An idle end of a shared stream was lost to a wrong MTU at its holder](bug-an-idle-end-is-lost-to-its-holders-mtu.md)
- [An idle holder that received only small packets evicted its healthy ends](bug-an-idle-holder-evicted-its-healthy-ends.md)
- [An idle job stayed in one zone](bug-an-idle-job-stayed-in-one-zone.md)
- [An inbox was never freed, and the arbiter was asked with no fault](bug-an-inbox-is-never-freed.md)
- [An inbox swapped to a node that had just got a wrong MTU, and stayed there](bug-an-inbox-swaps-to-a-node-with-a-wrong-mtu.md)
- [An interrupted Python opening ended a FIFO](bug-an-interrupted-python-opening-ended-a-fifo.md)
- [An interrupted read of a stage dropped bytes of a shared FIFO](bug-an-interrupted-read-drops-bytes.md)
- [An interrupted read made an empty stream readable](bug-an-interrupted-read-made-a-stream-readable.md)
- [An interrupted `serve` exited with 0](bug-an-interrupted-serve-succeeded.md)
- [An io_uring escaped the guards against torn writes and lost input](bug-an-io-uring-escaped-the-guards-of-a-stage.md)
- [An old etcd was started for ever](bug-an-old-etcd-was-started-for-ever.md)
- [A register from a backup took revocations back](bug-an-old-register-took-revocations-back.md)
- [An old standby made a salvage beside the living inbox](bug-an-old-standby-salvaged-a-living-inbox.md)
- [An opening went back to a keeper that had been lost, and held up a move](bug-an-opening-goes-back-to-a-lost-keeper.md)
- [An opening that had moved left a lost writer behind](bug-an-opening-that-moved-left-a-lost-writer.md)
- [An ordinary user's recipe never started](bug-an-ordinary-users-recipe-never-started.md)
- [An opening that was never answered counted as a lost writer](bug-an-unanswered-opening-counts-as-a-lost-writer.md)
- [An unbuffered file waited for a full read](bug-an-unbuffered-file-waited-for-a-full-read.md)
- [A sharer's unconfirmed read looked like a lost writer to the others](bug-an-unconfirmed-read-looked-like-a-lost-writer.md)
- [A FIFO without readers stayed on a node with a wrong MTU](bug-an-unread-fifo-stays-behind-a-wrong-mtu.md)
- [The arbiter's key started programs, and a final dot hid a stolen node](bug-arbiters-key-was-a-nodes.md)
- [Several arrivals counted the same free bytes](bug-arrivals-counted-the-same-free-bytes.md)
- [Messages that asyncio sent arrived in parts](bug-asyncio-tore-messages.md)
- [`balance` panicked when a node was cordoned during a sweep](bug-balance-panicked-at-a-cordon.md)
- [`bench` failed every connection unless root ran it](bug-bench-of-a-listener-needed-root.md)
- [Blocked UDP and slowness together lost streams](bug-blocked-udp-and-slowness-lose-streams.md)
- [Bytes that had gone back to a stream were used by their borrower too](bug-bytes-that-went-back-were-used-too.md)
- [`recover` gave bytes that had been read](bug-bytes-that-were-read-are-recovered-too.md)
- [A connection waited without end on a node that was cut off](bug-callers-waited-for-ever-beside-a-listener.md)
- [Calls waited in silence at a standby that had nothing to keep](bug-calls-wait-at-a-standby-that-nobody-needs.md)
- [`jobs cancel` spared other process groups](bug-cancel-spared-other-process-groups.md)
- [`certs` overwrote the authority's key](bug-certs-overwrote-the-authoritys-key.md)
- [`check` passed a history that was empty or cut short](bug-check-passed-a-cut-history.md)
- [The checker accused sound runs in which a machine lost its records](bug-checker-accused-runs-that-lost-records.md)
- [The checker took any reader that had ever moved for one that was away](bug-checker-took-any-moved-reader-for-away.md)
- [Commands and the guide said what was not so](bug-commands-say-what-is-not-so.md)
- [`config check` passed a key that was not its certificate's](bug-config-check-passed-a-wrong-key.md)
- [`connect` gave a socket that nobody had accepted](bug-connect-gave-a-socket-that-nobody-had-accepted.md)
- [Connections waited for a retiring worker](bug-connections-waited-for-a-retiring-worker.md)
- [Copies were offered to earlier runs of nodes that had restarted](bug-copies-were-offered-to-dead-nodes.md)
- [A library program's crash looked like a clean close](bug-crash-looks-like-a-clean-close.md)
- [CRIU changed a removed FIFO, and a pair for datagrams](bug-criu-changed-a-removed-fifo-and-a-pair-for-datagrams.md)
- [CRIU dropped what a twin had refused](bug-criu-dropped-what-a-twin-refused.md)
- [Ctrl-C of `run` did not stop its script](bug-ctrl-c-did-not-stop-a-script.md)
- [A deposed holder reported a living writer as lost](bug-deposed-holder-reports-a-living-writer.md)
- [Dismissed mirrors kept each other for ever](bug-dismissed-mirrors-keep-each-other.md)
- [A door held messages that no quota counted](bug-door-held-messages-outside-the-quota.md)
- [A door reached its own machine once the UDP ports had run out](bug-door-reached-its-own-machine.md)
- [Switching off a drained node lost the streams that it relayed](bug-drained-relay-lost-streams.md)
- [A draining node was never offered a dead mirror's place](bug-draining-node-never-offered-a-mirror.md)
- [Losing hundreds of peers stopped a full node for seconds](bug-each-reset-walked-all-references.md)
- [An election left one copy, and the winner's crash lost the stream](bug-election-leaves-one-copy.md)
- [Ends that waited at their own node's standby were lost when that found its holder](bug-ends-at-their-own-standby-miss-its-holder.md)
- [Two ends that left a dying node never met](bug-ends-that-left-a-dying-node-never-met.md)
- [Ends waited for a node that both had left](bug-ends-wait-for-a-node-that-both-have-left.md)
- [A stream's ends on other nodes were not counted where it is held](bug-far-ends-are-not-counted-at-the-holder.md)
- [A loss could look like a clean end through Python's `fileno()`](bug-fileno-hid-a-loss.md)
- [A peer's reservation could overflow the budget](bug-forged-reservation-overflowed-the-budget.md)
- [A peer's forged simulated process could panic a node](bug-forged-simulated-process-panicked-a-node.md)
- [A question that the arbiter has forgotten costs a shared stream its saved bytes](bug-forgotten-question-loses-saved-bytes.md)
- [A sharer that was given up missed the bytes that the last other sharer left](bug-given-up-sharer-misses-the-last-bytes.md)
- [Half a line hid every other stream from a wait](bug-half-a-line-hid-other-streams.md)
- [A holder waited for the arbiter, though its standby had heard the verdict](bug-holder-waits-though-its-standby-has-lost.md)
- [Commands for jobs hung on a drained machine](bug-job-commands-hung-on-a-drained-machine.md)
- [Jobs' output was outside the budget](bug-jobs-output-was-outside-the-budget.md)
- [Joined stdio lost output](bug-joined-stdio-lost-output.md)
- [Joining a paused node hung in silence](bug-joining-a-paused-node-hung.md)
- [Keepers passed one quota, and were stranded by another](bug-keepers-and-quotas.md)
- [`driftline kill` missed a process that moved](bug-kill-missed-a-moving-process.md)
- [A shared stream's last reader lost its saved bytes just after a move](bug-last-reader-away-from-both-copies.md)
- [A library program ran its error handlers while its copy might be running](bug-library-program-acts-in-two-places.md)
- [The libraries tore some writes, and cut others short](bug-library-writes-torn-or-cut-short.md)
- [A socket that lingers aborted a node on kernels before Linux 6.16](bug-lingering-socket-aborted-a-node.md)
- [Ten minutes of doubt killed a process](bug-long-doubt-killed-a-process.md)
- [An unread log, a slow reload or a slow `/proc` aborted a node](bug-loop-waited-for-log-reload-and-proc.md)
- [Make kept the half-made target of a recipe that was killed or lost](bug-make-kept-the-half-made-target-of-a-lost-recipe.md)
- [A peer's malformed stage could panic a node](bug-malformed-stage-panicked-a-node.md)
- [One user's many ends of one stream aborted the node that held it](bug-many-ends-of-one-stream-aborted-a-node.md)
- [Thousands of FIFOs were lost with their standbys' node](bug-many-fifos-lost-with-their-standby.md)
- [The mesh lost living peers in rare sequences of faults](bug-mesh-lost-living-peers.md)
- [The small side of a partition gave itself up](bug-a-small-side-gave-itself-up.md)
- [A move changed an `eventfd`, an `epoll` and pairs of sockets](bug-move-changed-counters-and-sockets.md)
- [A move changed what the kernel held for a program](bug-move-changed-kernel-state.md)
- [A move ended `O_ASYNC`, broke `mremap`, repeated a stop and changed files in `$TMPDIR`](bug-move-changed-signals-mappings-and-attributes.md)
- [A move cut sleeps short, lost signals, and let a shell run ahead](bug-move-cut-sleeps-and-lost-signals.md)
- [A move dropped what a thread had set for itself](bug-move-dropped-a-threads-settings.md)
- [A move dropped POSIX locks on mapped files](bug-move-dropped-posix-locks.md)
- [`move` gave up on a long copy](bug-move-gave-up-on-a-long-copy.md)
- [A move killed the program](bug-move-killed-the-program.md)
- [A move lifted a Landlock sandbox](bug-move-lifted-landlock.md)
- [A move that met an `execve` in a threaded program hung it or killed it](bug-move-met-an-exec.md)
- [A move scrambled listings and walks of `$TMPDIR`](bug-move-scrambled-tmpdir.md)
- [A move swallowed a signal handler's write](bug-move-swallowed-a-handlers-write.md)
- [A move swapped an open file, missed changes, and left a deleted file behind](bug-move-swapped-or-missed-files.md)
- [A moving reader missed the failover](bug-moving-reader-misses-the-failover.md)
- [Moving the arbiter as documented lost every job](bug-moving-the-arbiter-lost-every-job.md)
- [NFS hid from a moved stage what it had done itself](bug-nfs-hid-a-moved-stages-own-changes.md)
- [A copy that could get no verdict gave the saved bytes up](bug-no-verdict-loses-saved-bytes.md)
- [Node.js took a stream for a file of 4 EiB](bug-node-took-a-stream-for-a-file.md)
- [Nothing checked the reserved user ids](bug-nothing-checked-the-reserved-ids.md)
- [What a node remembered of an inbox misled references, or stayed for ever](bug-old-memories-mislead-and-leak.md)
- [One death lost saved bytes in a cluster of two](bug-one-death-lost-bytes-in-a-cluster-of-two.md)
- [One sharer's death reset a door's connection](bug-one-sharer-resets-a-doors-connection.md)
- [One slow answer passed for a standing queue](bug-one-slow-answer-passed-for-a-queue.md)
- [One user could use up root's fanotify groups](bug-one-user-used-up-roots-fanotify-groups.md)
- [One user's stage could use up everybody's inotify instances](bug-one-user-used-up-roots-inotify-instances.md)
- [Openings by name waited too long, or were refused for the wrong reason](bug-openings-waited-or-were-refused-wrongly.md)
- [`declare-dead` and SIGTERM freed saved bytes unasked](bug-operators-commands-freed-saved-bytes.md)
- [Other programs' writes could stall a stage's moves and signals](bug-others-writes-stall-a-warden.md)
- [Overload and one crash lost a shared stream](bug-overload-and-a-crash-lose-a-stream.md)
- [Pages went back to older values in a move](bug-pages-went-back-to-older-values.md)
- [Passed ends were forgotten, and so lost](bug-passed-ends-were-forgotten.md)
- [Passes could be kept out, or call a revoked node](bug-passes-could-be-kept-out-or-call-a-revoked-node.md)
- [A node's key ran programs elsewhere as any user and in any group](bug-peers-claim-taken-for-the-kernels.md)
- [A user who held a pipe's lock aborted the node](bug-pipe-lock-aborted-the-node.md)
- [Users' programs shared the node's keyring](bug-programs-shared-the-nodes-keyring.md)
- [Protection keys kept Node.js from moving](bug-protection-keys-kept-node-js-from-moving.md)
- [The Python library hung in a signal handler, in the collector and after a fork](bug-python-deadlocks-when-re-entered.md)
- [Python dropped buffered output at an exit or a move](bug-python-drops-buffered-output.md)
- [Python hid bytes that it had read ahead](bug-python-hid-bytes-that-it-had-read-ahead.md)
- [An exception in the Python library gave a reader another stream's bytes](bug-python-interrupted-call-misroutes-bytes.md)
- [Python's `fileno()` tore the lines of two writers](bug-pythons-fileno-tore-lines.md)
- [Bytes that one sharer took and never used did not reach the others](bug-read-ahead-bytes-miss-the-other-sharers.md)
- [`receive` returns more of a byte stream than was asked for](bug-receive-returns-more-than-was-asked.md)
- [`recover` gave bytes that their borrower had used](bug-recover-gave-bytes-that-had-been-used.md)
- [Redirections went round in a circle](bug-redirections-go-round-in-a-circle.md)
- [A refused move left a cut-off reader waiting for a verdict](bug-refused-move-leaves-a-reader-waiting.md)
- [Refused moves filled a node's memory](bug-refused-moves-filled-the-nodes-memory.md)
- [Writes that were refused counted as written](bug-refused-writes-counted-as-written.md)
- [A member could end the session of two other nodes](bug-relayed-probe-could-be-forged.md)
- [Renewing certificates silenced heartbeats](bug-renewed-certificates-silenced-heartbeats.md)
- [A restarted node was taken for dead for good](bug-restarted-node-taken-for-dead.md)
- [Certificates from a backup did harm in silence](bug-restored-certificates-were-taken-in-silence.md)
- [`run` changed the meaning of a line](bug-run-changes-the-meaning-of-a-line.md)
- [`run` gave up a stand-in whose name had lapsed](bug-run-gave-up-a-stand-in-whose-name-had-lapsed.md)
- [`run` waits in silence on a node that reaches no other](bug-run-waits-in-silence-on-an-isolated-node.md)
- [`run` wrote through the wrong descriptor](bug-run-wrote-through-the-wrong-descriptor.md)
- [All of `serve` died with its first node](bug-serve-dies-with-its-first-node.md)
- [The side that could not serve won the election](bug-side-that-cannot-serve-wins.md)
- [A `SIGCONT` made a moving program act twice, and gave its user root's file](bug-sigcont-woke-a-moving-program.md)
- [A signal that comes as a Python read returns loses its bytes](bug-signal-as-a-read-returns-loses-its-bytes.md)
- [SIGTERM dropped the bytes in a stage's pipe](bug-sigterm-dropped-what-a-stage-had-read-ahead.md)
- [SIGTERM froze a door for a minute](bug-sigterm-froze-a-door.md)
- [Six planted bugs escaped their scenarios](bug-six-planted-bugs-escaped.md)
- [Some varied stories ended with `Lost` in place of their saved bytes](bug-some-varied-stories-lose-their-bytes.md)
- [A stage's buffers took 16 MiB that no quota counted](bug-stage-buffers-passed-the-quota.md)
- [A stage could trace a tool that had the node's terminal, and CRIU could trace root's init](bug-stage-could-trace-the-nodes-helpers.md)
- [Stages tore the records of a FIFO](bug-stages-tore-the-records-of-a-fifo.md)
- [A standby with no reader won, and dropped the saved bytes](bug-standby-without-a-reader-wins.md)
- [Starved daemons held up every start and move on their machine](bug-starved-daemons-held-up-every-move.md)
- [The offset of a file on stdin was shared only at the end](bug-stdins-offset-is-shared-only-at-the-end.md)
- [Two nodes that were not in each other's rosters could not meet](bug-strangers-could-not-dial-each-other.md)
- [Strangers could have work done at a raised priority](bug-strangers-ran-at-a-raised-priority.md)
- [Five tests failed with no defect behind them](bug-tests-failed-by-chance.md)
- [The arbiter's tests of partitions failed on a crowded machine](bug-tests-in-namespaces-were-starved.md)
- [The arbiter failed across round trips of 160 ms](bug-the-arbiter-failed-across-a-slow-network.md)
- [The audit struck a move before the phase that it recorded](bug-the-audit-struck-a-move-too-early.md)
- [The audit took a mailbox's slow poll for a late error](bug-the-audit-took-a-slow-poll-for-a-late-error.md)
- [The keepers' tests failed by chance](bug-the-keepers-tests-failed-by-chance.md)
- [The kernel could join heartbeats to data](bug-the-kernel-could-join-heartbeats-to-data.md)
- [The operator's tools gave wrong reasons, or none](bug-the-operators-tools-gave-wrong-reasons.md)
- [The rest of a call lost its error, its deadline or its count](bug-the-rest-of-a-call-lost-its-error-deadline-or-count.md)
- [The stand-in of `run` was put beside a writer](bug-the-stand-in-was-put-beside-a-writer.md)
- [The test of a hail of ignored signals failed by chance](bug-the-test-of-a-hail-of-signals-failed-by-chance.md)
- [The operator's tools misjudged living nodes](bug-the-tools-misjudged-nodes.md)
- [`timeout make` left a fragment](bug-timeout-left-make-a-fragment.md)
- [Files in `$TMPDIR` lost their extended attributes](bug-tmpdir-lost-its-extended-attributes.md)
- [A program on tokio that awaited a call outside its `select!` stood still for 10 s in a move](bug-tokio-call-deadlocks-with-a-move.md)
- [Two tombstones led to each other, and stayed for ever](bug-tombstones-that-lead-to-each-other.md)
- [A child that asked to be traced aborted its node](bug-traced-child-aborted-the-node.md)
- [A tunnel outlasted its certificate](bug-tunnel-outlasted-its-certificate.md)
- [A writer's crash was reported late if the standby crashed too](bug-two-crashes-delayed-an-error.md)
- [Two heirs and a renewed question could leave two holders](bug-two-heirs-could-leave-two-holders.md)
- [Signals 32 and 33 were ignored in every stage](bug-two-signals-were-ignored-in-stages.md)
- [The watchdog aborted a node that was only starved](bug-watchdog-aborted-a-starved-node.md)
- [The watchdogs could end a daemon that was only slow](bug-watchdogs-ended-a-slow-daemon.md)
- [What a stage left running was killed](bug-what-a-stage-left-running-was-killed.md)
- [Writing to `/dev/null` kept a stage where it was](bug-writing-dev-null-pinned-a-stage.md)
- [A broken pipeline passed its trial](bug-a-broken-pipeline-passed-its-trial.md)
- [A bystander's wrong MTU stopped a FIFO for good](bug-a-bystanders-wrong-mtu-stopped-a-fifo.md)
- [A close did not end a wait among many calls](bug-a-close-did-not-end-a-wait-among-many-calls.md)
- [A dead bystander and a backlog stopped new pipes for good](bug-a-dead-bystander-stopped-new-pipes.md)
- [A dead worker passed for ready](bug-a-dead-worker-passed-for-ready.md)
- [A drain's deadline ended stages that could move](bug-a-deadline-ended-stages-that-could-move.md)
- [A door dropped one urgent byte and added another](bug-a-door-changed-urgent-bytes.md)
- [A door reset clients that only waited](bug-a-door-reset-clients-that-only-waited.md)
- [A drain passed over a service's only copies](bug-a-drain-passed-over-a-services-copies.md)
- [A refused duplicate was reported as a lost writer](bug-a-duplicate-kept-its-originals-wrong-guess.md)
- [A file behind a link passed for absent](bug-a-file-behind-a-link-passed-for-absent.md)
- [One flipped bit removed a service](bug-a-flipped-bit-removed-a-service.md)
- [A flush after a move never returned](bug-a-flush-after-a-move-never-returned.md)
- [A backlog on a mirror's node stopped a byte on an idle one](bug-a-full-mirror-stopped-writes-on-an-idle-node.md)
- [A healed cut destroyed a job's saved output](bug-a-healed-cut-destroyed-saved-output.md)
- [A job passed a masked file for absent](bug-a-job-passed-a-masked-file-for-absent.md)
- [A line that named a link failed](bug-a-line-that-named-a-link-failed.md)
- [A line's signals were sent as root](bug-a-lines-signals-were-sent-as-root.md)
- [A link of many objects was refused](bug-a-link-of-many-objects-was-refused.md)
- [A linked directory lost its name](bug-a-linked-directory-lost-its-name.md)
- [A leader without followers replaced no worker](bug-a-lone-leader-replaced-no-worker.md)
- [A mask opened closed directories](bug-a-mask-opened-closed-directories.md)
- [A member's reload kept a certificate that its file no longer named](bug-a-members-reload-kept-its-old-certificate.md)
- [A move gave a bound UDP socket another address](bug-a-move-changed-a-udp-sockets-address.md)
- [A move froze the dropped pages of a mapped file](bug-a-move-froze-dropped-pages.md)
- [A move took received bytes back from a TCP pair](bug-a-move-took-received-bytes-back.md)
- [A lookup of a pid led out of a sandbox](bug-a-pid-lookup-led-out-of-a-sandbox.md)
- [A refused dump cleared a program's tile registers](bug-a-refused-dump-cleared-tile-registers.md)
- [A rerun built on the lost run's directory](bug-a-rerun-built-on-the-lost-runs-directory.md)
- [A result missed a mount](bug-a-result-missed-a-mount.md)
- [A retired worker was called lost](bug-a-retired-worker-was-called-lost.md)
- [A worker that came back displaced its successor](bug-a-returning-worker-displaced-its-successor.md)
- [A stage followed another machine's link](bug-a-stage-followed-another-machines-link.md)
- [A starved node without UDP passed for one behind a filter](bug-a-starved-node-without-udp-passed-for-filtered.md)
- [A node's stop dropped an only copy](bug-a-stop-dropped-an-only-copy.md)
- [A swamped arbiter gave held names away](bug-a-swamped-arbiter-gave-names-away.md)
- [A timer dropped output on its way to the caller's file](bug-a-timer-dropped-output.md)
- [A trial cluster took a real node's services](bug-a-trial-cluster-took-a-real-nodes-services.md)
- [A truncated ring killed the daemon](bug-a-truncated-ring-killed-the-daemon.md)
- [A request that waited for a minute was dropped](bug-a-waiting-request-was-dropped.md)
- [One writer behind a wrong MTU stopped a FIFO for all](bug-a-writer-behind-a-wrong-mtu-stopped-a-fifo.md)
- [An interrupt let a later stage publish a part](bug-an-interrupt-let-a-later-stage-publish-a-part.md)
- [An upload that no worker had read ended cleanly](bug-an-unread-upload-ended-cleanly.md)
- [An upgrade took over an operator's drain or cordon](bug-an-upgrade-took-over-an-operators-drain.md)
- [Bytes for a declared path where nobody listened vanished with status 0](bug-bytes-for-a-vacant-path-vanished.md)
- [Commands forgot a node that the arbiter still missed](bug-commands-forgot-a-missing-node.md)
- [`df` gave a masked disk no room](bug-df-gave-a-masked-disk-no-room.md)
- [Four faults of the operator's tools](bug-four-faults-of-the-operators-tools.md)
- [Invitations lapsed before slow writes came](bug-invitations-lapsed-before-slow-writes-came.md)
- [Java dropped most of a gzip input](bug-java-dropped-most-of-a-gzip-input.md)
- [Many duplicates at once aborted a node](bug-many-duplicates-aborted-a-node.md)
- [Passed sockets stopped all of a user's streams](bug-passed-sockets-stopped-all-of-a-users-streams.md)
- [The transport paced by a queue that had gone](bug-pauses-followed-a-queue-that-had-gone.md)
- [Slow peers filled the room for huge frames](bug-slow-peers-filled-the-room-for-huge-frames.md)
- [Some writers never got their turn at a full inbox](bug-some-writers-never-got-their-turn.md)
- [Suspicions outlasted a brief partition by ten seconds](bug-suspicions-outlasted-a-brief-partition.md)
- [The arbiter asked too little of its disk](bug-the-arbiter-asked-too-little-of-its-disk.md)
- [The guide to deployment began with root everywhere](bug-the-guide-began-with-root-everywhere.md)
- [The ring made the thread sanitizer fail a sound program](bug-the-ring-failed-the-thread-sanitizer.md)
- [Tools failed for a file that nobody has](bug-tools-failed-for-a-file-that-nobody-has.md)
- [What a stage left was open to all users](bug-what-a-stage-left-was-open-to-all.md)
- [A crash under TLS ended its stream cleanly](bug-a-crash-under-tls-ended-its-stream-cleanly.md)
- [A crowd of writers stood a FIFO still](bug-a-crowd-of-writers-stood-a-fifo-still.md)
- [A forking Python server gave clean, empty answers](bug-a-forking-python-server-gave-clean-empty-answers.md)
- [A later failure reset an answer that had been closed](bug-a-later-failure-reset-a-closed-answer.md)
- [A long message reset a carried connection](bug-a-long-message-reset-a-carried-connection.md)
- [A missing interpreter passed for a loss](bug-a-missing-interpreter-passed-for-a-loss.md)
- [A move ended a library program's stdin](bug-a-move-ended-a-library-programs-stdin.md)
- [A move of a reader of many FIFOs froze its node](bug-a-move-of-many-fifos-froze-its-node.md)
- [A move took a living server's Unix path](bug-a-move-took-a-living-servers-path.md)
- [A new copy waited for a slow reader's link](bug-a-new-copy-waited-for-a-slow-readers-link.md)
- [A child that somebody else had reaped passed for a success](bug-a-reaped-child-passed-for-a-success.md)
- [A retired server ended half an answer cleanly](bug-a-retired-server-ended-half-an-answer-cleanly.md)
- [A shutdown woke no blocked writer](bug-a-shutdown-woke-no-blocked-writer.md)
- [A slow reader lost the tail of a closed connection](bug-a-slow-reader-lost-the-tail-of-a-connection.md)
- [A spawn succeeded and started nothing](bug-a-spawn-succeeded-and-started-nothing.md)
- [A step that had exited ran again](bug-a-step-that-had-exited-ran-again.md)
- [A table that TCP had kept put a loss off](bug-a-table-that-tcp-kept-put-a-loss-off.md)
- [An aborted transport ended cleanly](bug-an-aborted-transport-ended-cleanly.md)
- [Blocked writes kept out the write that would have freed them](bug-blocked-writes-kept-out-the-write-that-would-free-them.md)
- [Clients were dropped for their user's other calls](bug-clients-were-dropped-for-their-users-other-calls.md)
- [Closed writers used up the quota of streams](bug-closed-writers-used-up-the-quota-of-streams.md)
- [Ctrl-C at the exit ended a thread's stream cleanly](bug-ctrl-c-at-the-exit-ended-a-threads-stream-cleanly.md)
- [Launchers starved their user's other programs](bug-launchers-starved-their-users-other-programs.md)
- [`sendfile` to one slow client stopped the event loop](bug-sendfile-stopped-the-event-loop.md)
- [The quota of temporary files did not hold](bug-the-quota-of-tmp-did-not-hold.md)
- [The warden acted on a call that had ended](bug-the-warden-acted-on-a-call-that-had-ended.md)
- [Waiting connects kept their own server from accepting](bug-waiting-connects-kept-their-server-from-accepting.md)
- [A buffered worker's exit aborted its node](bug-a-buffered-workers-exit-aborted-its-node.md)
- [A client could name any number of senders](bug-a-client-could-name-any-number-of-senders.md)
- [A crash without root ended half an answer cleanly](bug-a-crash-without-root-ended-half-an-answer-cleanly.md)
- [A drain cut a worker's grace short](bug-a-drain-cut-a-workers-grace-short.md)
- [A FIFO without a writer hung a line](bug-a-fifo-without-a-writer-hung-a-line.md)
- [A line read its terminal unasked](bug-a-line-read-its-terminal-unasked.md)
- [A long `$TMPDIR` leaves no room for a socket's name](bug-a-long-tmpdir-leaves-no-room-for-a-socket.md)
- [A move can hide that a worker left bytes unread](bug-a-move-can-hide-a-workers-unread-bytes.md)
- [A nested command took its stream for a file](bug-a-nested-command-took-its-stream-for-a-file.md)
- [A recipe that lost its supervisor was not run again](bug-a-recipe-that-lost-its-supervisor-was-not-run-again.md)
- [Sends succeed after a moved client's shutdowns](bug-sends-succeed-after-a-moved-clients-shutdowns.md)
- [`wait` gave up with its own node](bug-wait-gave-up-with-its-own-node.md)
- [A stage tried only one node of its list](bug-a-stage-tried-only-one-node-of-its-list.md)

## No defect

- [Moves are slow to end after a wrong MTU has healed](bug-slow-moves-after-a-wrong-mtu-heals.md)

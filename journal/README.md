# The journal

Each file has one decision: the problem, the options with their numbers, and what failed. A file describes the code as it then was; [the manual](../README.md) describes today's.
Each kind of bug has a file `bug-*.md`. See [the bugs](bugs.md), and [those that are open](../docs/known-issues.md).

## Targets and results

- [The targets of the work on limits, beside the results](limits-targets.md)
- [The targets of the growth after c7121f03, beside the results](growth-targets.md)
- [The peak through faults, on 32 machines](the-peak-through-faults-on-32-machines.md)
- [The figures up to c7121f03](the-figures-up-to-c7121f03.md)
- [The baseline](baseline.md)
- [What became of the bugs of 9078b33a](fixes-since-9078b33a.md)
- [The long checks at `9c7c1241`](the-final-check.md)
- [The last check of the record](the-last-check-of-the-record.md)
- [The check of 0.2.0](the-check-of-0.2.0.md)
- [The long checks of 0.2.0](the-long-checks-of-0.2.0.md)
- [The tree that was set aside](the-tree-that-was-set-aside.md)
- [The second tree that was set aside](the-second-tree-that-was-set-aside.md)

## Streams and moves

- [The move: seal and commit, against a seal that is the commit](seal-and-commit.md)
- [What travels in a move, and what the move waits for](calls-travel.md)
- [Finding the peer: push and redirect, against chains, a home and a relay](finding-the-peer.md)
- [Asking in place of counting down](asking.md)
- [How long a node remembers where a stream went](trails.md)
- [The directory is told only when somebody is looking](directory.md)
- [Credit: send first, decline when full](credit.md)
- [A name outlasts its keeper's silence for a whole lease](names-outlast-a-lease.md)
- [Draining a node](draining.md)
- [The frames of a move, and of a write to a shared pipe](frames-of-a-move-and-a-shared-write.md)
- [The packets of each kind of load](packets-by-kind.md)
- [The cost of the core, and of its crowds](the-cost-of-the-core.md)

## Shared streams and listeners

- [A shared inbox swaps with its standby, and never makes the five-step move](standbys-and-swaps.md)
- [No copy goes until a successor has two](regrouping.md)
- [The copies decide a question that the arbiter has forgotten](polls.md)
- [Shared streams rest, and fail over in turn](resting-streams.md)
- [A sharer that has lost its stream](a-sharer-that-has-lost-its-stream.md)
- [Resting streams, the shared budget and names, on real nodes](shared-streams-on-real-nodes.md)
- [The listener: connections wait where they were made](listener.md)
- [The listener: desks, against one home node](desks-or-a-home.md)

## Deaths and cuts

- [The mesh reports lateness, and gives up only on silence](two-verdicts-in-the-mesh.md)
- [Two verdicts in the core and in the checkers](two-verdicts-in-the-core.md)
- [The cost of the mesh: resting peers, fewer wake-ups, and its own part in an overload](the-cost-of-the-mesh.md)
- [The mesh's work on an overloaded node](the-meshs-work-under-overload.md)
- [What a node costs for being up](what-a-node-costs-for-being-up.md)
- [What a fault costs the streams that it does not touch](what-a-fault-costs-bystanders.md)
- [Faults on overloaded cores](faults-on-overloaded-cores.md)
- [The collapse on one machine, with real processes](the-collapse-on-one-machine.md)
- [The mesh](mesh.md)
- [Signs of life, sessions and the 4.4-second deadline](signs-of-life.md)
- [Making the five seconds true](late-errors.md)
- [A peer is asked many times before it is lost on a lossy path](appeals.md)
- [Showing that a node does not answer](seeing-a-silent-node.md)
- [Two reports of loss on full and poor networks, traced](losses-on-full-and-poor-networks.md)

## Overload

- [Overload: memory, and time](overload.md)
- [Twice the capacity](twice-the-capacity.md)
- [A slow machine is held down](a-slow-machine-is-held-down.md)
- [A node that is short of CPU must not look dead](overload-of-cpu.md)
- [Telling when a node is overloaded, and reporting on a run that was](measuring-overload.md)
- [Why a flooded node held three times its budget](budget-overrun.md)
- [One budget for all that a node sends](one-budget-for-a-node.md)
- [The room for huge frames](room-for-huge-frames.md)
- [Rations](rations.md)
- [Crowds](crowds.md)

## The network

- [Links and signs of life](transport.md)
- [Links under the mesh](links-under-the-mesh.md)
- [Channels in the daemon: their socket, their keys, and when TCP is tried](channels-in-the-daemon.md)
- [A signed handshake: one product a side, for four](a-signed-handshake.md)
- [A release says so, and nobody probes](releases-say-so.md)
- [Channels under faults, on real nodes](channels-under-faults.md)
- [A lone write goes whole](a-lone-write-goes-whole.md)

## The arbiter

- [etcd orders the commands; nodes never talk to it](arbiter-log.md)
- [The arbiter never trusts a disk](arbiter-disks.md)
- [Verdicts are forgotten by era](arbiter-eras.md)
- [A small durable register in the arbiter](register.md)
- [A register that goes back](a-register-that-goes-back.md)

## The peak

- [Cheaper turns, and a build with a profile](cheaper-turns.md)
- [The peak fits on one machine](the-peak-fits.md)
- [Where the time goes at the peak, on one machine](where-the-time-goes.md)
- [The cliff at the peak, and where the time goes](the-cliff.md)
- [What a cold turn costs in user space](what-a-cold-turn-costs.md)
- [A node's memory at the peak](a-nodes-memory.md)
- [The loop's system calls](the-loops-system-calls.md)
- [Where the time goes at the peak, on real machines](where-the-time-goes-on-real-machines.md)
- [The calm peak on real machines](the-calm-peak-on-real-machines.md)
- [Why the peak does not fit one machine](peak.md)
- [The wait of a write that meets a move](the-wait-at-a-move.md)
- [What a write costs at half the peak](cold-wake-ups.md)
- [What the daemon's time goes on](daemon-speed.md)
- [What one more stream and one more node cost](scale.md)
- [The peak on forty machines, over datagrams](the-peak-on-forty-machines.md)

## The speed of pipelines

- [What a small strict write costs beyond its round trip](small-writes.md)
- [Copies of large writes](copies-of-large-writes.md)
- [Larger writes from stdio](larger-writes-from-stdio.md)
- [Whether a daemon stays awake for a busy program](spinning.md)
- [Faster starts](faster-starts.md)
- [Stdio's ring](stdios-ring.md)
- [A window that grows, and what a strict write still costs](growing-windows.md)
- [Strict writes by the ring](writes-by-the-ring.md)
- [What a start costs](the-cost-of-a-start.md)

## Unmodified programs

- [Later stages that must not publish a part](kill-on-loss.md)
- [Copies of a stage, which were not built](copies-of-a-stage.md)
- [Running and moving unmodified programs](unmodified-programs.md)
- [Making a FUSE file pass for a pipe](descriptors-as-pipes.md)
- [The preloaded library in Rust](the-preloaded-library-in-rust.md)
- [Temporary directories are the caller's or private](temporary-directories.md)
- [Lists, make's jobserver, and a `run` whose node is drained](build-scripts.md)
- [Defaults that could hurt, and make's shell](defaults-and-recipes.md)
- [A launcher with no shell, and running a lost recipe again](launchers-and-reruns.md)
- [`run` without its node](run-without-its-node.md)
- [A program's own sockets](own-sockets.md)
- [Stages and their machine's Unix servers](unix-servers.md)
- [The caller describes, and the node never guesses](the-caller-describes.md)
- [Hearing the lookups of Go's programs](hearing-the-lookups-of-go.md)

## Moving real programs

- [Twins: copying a program while it runs](twins.md)
- [The steps of a move by a twin](moving-by-twin.md)
- [The last stop of a twin's move, step by step](the-last-stop-step-by-step.md)
- [What a twin is given besides memory](a-twins-kernel-state.md)
- [Twins, jobs and services on separate machines](twins-on-separate-machines.md)
- [Moving real jobs: any user, any size, and no silent harm](moving-real-jobs.md)
- [Datagrams, and connections within a stage](datagrams-and-loops.md)

## Jobs, services and doors

- [Jobs: who stands in for the caller](jobs.md)
- [Services that belong to the cluster](services.md)
- [Services' lasting facts are in the arbiter's register](services-in-the-register.md)
- [An attached service's stderr is a stream](attached-stderr-is-a-stream.md)
- [Doors](doors.md)
- [Updating a service behind open doors](updating-services.md)
- [A worker borrows its connections](lending-connections.md)
- [Restarting a daemon without resetting its TCP connections](restarting-doors.md)
- [Upgrades without a stop](upgrades.md)
- [Packages, checking a machine, and the commit in `--version`](packages.md)
- [Trying to break sockets and services](trying-to-break-sockets-and-services.md)
- [How a writer learns that its bytes were left unread](unread-bytes-are-a-reset.md)

## The libraries

- [The local API, and how the library waits](local-api.md)
- [A `fileno()` for Python, and moves for tokio](libraries-that-fit.md)
- [Moving a program that is blocked in a call](movable-programs.md)
- [Python reads a stream in one way at a time](python-reads-one-way-at-a-time.md)
- [The standard streams of movable programs](standard-streams-of-movable-programs.md)

## Operation and users

- [The configuration file, and a guide that is run](deployment.md)
- [Seeing a whole cluster from one machine](seeing.md)
- [Commands on thousands of nodes](commands-at-scale.md)
- [The interface for a balancer](balancer-interface.md)
- [Placing and balancing by demand](balancing-by-demand.md)
- [A plug for schedulers, and drains that end](allocations.md)
- [Keeping users apart](users.md)
- [What users and nodes may do to each other](trust-between-users.md)
- [Attacking a node as one of its users](hostile-users.md)

## The simulator and the checkers

- [The simulator: a network as unkind as TCP, and seeds cheap enough to run by the million](simulator.md)
- [What the simulator found](simulator-findings.md)
- [Sweeps of fresh seeds](seed-sweep.md)
- [The checker: names for bytes, and faults that must be relevant](checker.md)
- [What may excuse an error](excuses.md)
- [Planted bugs: the proof that the tests can fail](planted-bugs.md)
- [Fuzzing: lie inside real conversations](fuzzing.md)
- [A review of what the simulator cannot see](review.md)
- [Faults that last](faults-that-last.md)

## Benches, audits and tests

- [The load generator: sources draw their own arrivals](generator.md)
- [A bench on real machines: one clock, lost records, and faults that others make](machines.md)
- [Real faults on one machine](real-faults.md)
- [Fault campaigns](fault-campaigns.md)
- [The campaigns on the core that asks](campaigns-with-the-mesh.md)
- [The lab has its own binary](the-lab-has-its-own-binary.md)
- [An audit from the outside](audit.md)
- [An audit of the promises](audit-of-the-promises.md)
- [Tests in lanes](tests-in-lanes.md)
- [Tests that failed by chance](tests-that-failed-by-chance.md)
- [Undoing the excuses](undoing-the-excuses.md)
- [A second reading of the checks](second-reading-of-the-checks.md)
- [A second reading of the tests that changed after 528560fc](second-reading-after-528560fc.md)
- [A second reading of the tests that changed after 9078b33a](second-reading-after-9078b33a.md)
- [Second reading of the tests that changed after c7121f03](second-reading-of-the-growth-tests.md)

# Journal

One entry for each decision of design: the problem, the options, what was measured, and the wrong guesses. An entry tells what was true on its day, and [docs/](../docs) what is true now.

Under its title, each gives its date, its commits and the command behind its numbers. For the entries of 4 January 2027 and the night after, that line was added later, from the
history: it names the main commits of the work and the one that first had the entry, and it says so where a command was not recorded. Paths and commands may have changed since.

To start with, read [finding the peer](finding-the-peer.md), [seal and commit](seal-and-commit.md), [asking](asking.md) and [the mesh](mesh.md).

## The protocol

- [Finding the peer: push and redirect, against chains, a home and a relay](finding-the-peer.md)
- [The move: seal and commit, against a seal that is the commit](seal-and-commit.md)
- [What travels in a move, and what the move waits for](calls-travel.md)
- [Credit: send first, decline when full](credit.md)
- [The directory is told only when somebody is looking](directory.md)
- [A shared inbox swaps with its standby, and never makes the five-step move](standbys-and-swaps.md)
- [Crowds: the holder stays, and the standby follows](crowds.md)
- [Thousands of sockets, mass moves and Python: what helped and what did not](crowds-again.md)
- [The listener: connections wait where they were made](listener.md)
- [The listener: desks, against one home node](desks-or-a-home.md)
- [Asking in place of counting down](asking.md)
- [Openings that ask, and the last word on a connection](openings-that-ask.md)
- [Faults that overlap](overlapping-faults.md)
- [Draining a node](draining.md)
- [Signs of life, sessions and the 4.4-second deadline](signs-of-life.md): replaced by [asking](asking.md) and [the mesh](mesh.md)
- [Making the five seconds true](late-errors.md): its countdowns were replaced by [asking](asking.md)

## The mesh and the links

- [The mesh](mesh.md)
- [Links under the mesh](links-under-the-mesh.md)
- [Small writes on a narrow path](narrow-paths.md)
- [A moment between two cuts, and the mesh's rarest seeds](between-two-cuts.md)
- [Sealed datagrams against TCP](datagrams.md)
- [One pace for a node, and half an hour of datagrams by default](datagrams-by-default.md)
- [Links and signs of life](transport.md): in part replaced by [links under the mesh](links-under-the-mesh.md)

## The arbiter

- [The arbiter never trusts a disk](arbiter-disks.md)
- [Verdicts are forgotten by era](arbiter-eras.md)
- [etcd orders the commands; nodes never talk to it](arbiter-log.md)
- [The shared pipe that was lost while the arbiter's members died in turn](a-forgetful-arbiter.md)

## Overload

- [Overload: memory, and time](overload.md)
- [A node that is short of CPU must not look dead](overload-of-cpu.md)
- [Why a flooded node held three times its budget](budget-overrun.md)
- [Telling when a node is overloaded, and reporting on a run that was](measuring-overload.md)
- [Why overload starved pipelines and lost streams](overload-at-the-edge.md)
- [Why overload still gave living nodes up, and what a node does first when it is short of time](overload-and-liveness.md)

## Speed and size

- [The baseline](baseline.md)
- [Why the peak does not fit one machine](peak.md)
- [What a cold wake-up costs](cold-wake-ups.md)
- [What the daemon's time goes on](daemon-speed.md)
- [Whether a daemon stays awake for a busy program](spinning.md)
- [What one more stream and one more node cost](scale.md)
- [Large states, large seals and many sockets](large-processes.md)
- [A program's new process starts before the old one stops](starting-before-the-freeze.md)
- [Earlier figures](earlier-performance.md): replaced by [the performance page](../docs/performance.md)

## Programs on the libraries

- [The local API, and how the library waits](local-api.md)
- [Moving a program that is blocked in a call](movable-programs.md)
- [A `fileno()` for Python, and moves for tokio](libraries-that-fit.md)

## Unmodified programs

- [Running and moving unmodified programs](unmodified-programs.md)
- [Making a FUSE file pass for a pipe](descriptors-as-pipes.md)
- [What a small strict write costs beyond its round trip](small-writes.md)
- [Moving real jobs: any user, any size, and no silent harm](moving-real-jobs.md)
- [Fifty more jobs, and the rest of the real machines](more-real-jobs.md)
- [What a program knows a file by, across a move](file-identity.md)
- [Two things that a move lost on a busy machine](calls-and-signals-in-a-move.md)
- [A shorter freeze, and why there is no pre-copy](freeze.md)
- [A program's own sockets](own-sockets.md)
- [Lists, make's jobserver, and a `run` whose node is drained](build-scripts.md)

## Doors, services and operations

- [Doors](doors.md)
- [Restarting a daemon without resetting its TCP connections](restarting-doors.md)
- [Services that belong to the cluster](services.md)
- [Seeing a whole cluster from one machine](seeing.md)
- [The interface for a balancer](balancer-interface.md)
- [The configuration file, and a guide that is run](deployment.md)
- [Upgrades: every value names its version, and the arbiter says which to write](upgrades.md)

## Security

- [Keeping users apart](users.md)
- [Attacking a node as one of its users](hostile-users.md)
- [What users and nodes may do to each other](trust-between-users.md)

## How it is tested

- [One product and one lab](product-and-lab.md)
- [The checker: names for bytes, and faults that must be relevant](checker.md)
- [What may excuse an error](excuses.md)
- [A cheaper checker, held to the five seconds](a-cheaper-stricter-checker.md)
- [The simulator: a network as unkind as TCP, and seeds cheap enough to run by the million](simulator.md)
- [Planted bugs: the proof that the tests can fail](planted-bugs.md)
- [Fuzzing: lie inside real conversations](fuzzing.md)
- [The load generator: sources draw their own arrivals](generator.md)
- [Real faults on one machine](real-faults.md)
- [A bench on real machines: one clock, lost records, and faults that others make](machines.md)

## What the tests found

- [What the simulator found](simulator-findings.md)
- [Four million fresh seeds on the core that asks](seed-sweep.md)
- [Errors and refusals without a cause](errors-without-cause.md)
- [Stalls, leaks, and writes that seemed to lack a copy](stalls-and-leaks.md)
- [Fault campaigns](fault-campaigns.md)
- [The campaigns on the core that asks](campaigns-with-the-mesh.md)
- [Overlapping faults on real daemons, and an arbiter that is slow](real-overlapping-faults.md)
- [A review of what the simulator cannot see](review.md)
- [An audit from the outside](audit.md)
- [What stopped a newcomer with only the map](a-newcomers-walk.md)

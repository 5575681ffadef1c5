# A plug for schedulers, and drains that end

## The problem

A trial as a new operator ran `driftline run` in a Slurm job of one CPU and 100 MB. It used three other machines and 3 GiB, and Slurm saw 18 MB. `--detach` outlived the job.
In the same trial one stage with a UDP socket held a drain up for good, while its owner saw only `running`.

## Where `--nodes` is enforced

| option | |
| --- | --- |
| In each command that chooses a node | There are seven: `run`, `--churn`, `move`, a drain, its dry run, `balance`, and a service's leader. The eighth would forget. |
| At the source of a move | It misses a start whose placement is refused, which then runs on its parent's node. That is the caller's machine, often a login node outside the allocation. |
| **On the node that is to run the stage** | Chosen. Every start and every arrival comes through `Context::confine`. A forerunner is refused there before its original is frozen. |

The choosers still read the list, but only as a hint. Without it a drain would try 2,000 nodes one by one, 10 s apart, to find the one that is allowed.
The list has names and not ids, since a node that restarts has a new id. It travels expanded, so an allocation of 2,000 nodes adds its 2,000 names to each plan and to each row of a listing. Matching the compact form was not tried.

## Whose limit it is

The first idea was a limit for each stage, in the cgroup that a stage has anyway. That is wrong for a scheduler: `make -j64 SHELL=driftline` would get 64 times the job's memory.
Slurm's limits are for each node, so ours are too. A *pool* is a cgroup that all of one user's stages with the same key share on a node. The key of a Slurm job is its id, and that of a flag is drawn.
Pools nest, so a flag can only narrow, and no node has to ask another. A sum over the whole cluster would need that, and no scheduler asks for one.

Sharing has a cost: a stage that moves into a full pool would have the kernel kill a neighbour. So the target first checks the pool's room, as it does the machine's.

Joining Slurm's own cgroup would give `sacct` the figures. It was not built: on the job's other nodes that cgroup exists only while a step runs there, or under `PrologFlags=Contain`, and its path differs between versions.

Cores are a quota (`cpu.max`), and no set of processors, which a program could widen and a move would have to translate. Under version 2 the `cpu` controller is turned on only by the first such limit, so that no other cluster's scheduling changes.
A node that cannot enforce a limit refuses the stage.

## What outlived `scancel`

An attached line already died with its command. Two things did not: `--detach`, which is now refused in a job, and what a line leaves running in the background.
Killing that at the line's end would break `driftline run 'server &'` followed by a client. Instead such a stage does not end, and so keeps the second process of `run`, which is in the job and which Slurm kills.

## Usage

| source | |
| --- | --- |
| `wait4` | Nothing is waited for at a move, and its peak is that of the largest process. |
| Sampling `/proc` | It misses short processes and short peaks. |
| **The stage's cgroup** | Chosen. The warden reads it as the stage leaves or exits, since a reading can wait. What the restore has used is taken off the times. |

The first report under Slurm gave `seq` 1.19 s of waiting for input, of 1.27 s: the node reads ahead for a program that never reads. So that wait counts only if something came.
The first count of bytes was 18 too high for 3,893, as it was taken before the messages' numbers were stripped.

One run in five of a test, on a machine where many clusters were starting, had a stage killed for memory with no word of it. Any node that starts sweeps empty cgroups away, and a stage's is empty just before it is read.
That cause was found by reading the code. A metered stage's warden now holds a `flock` on its cgroups, which the sweep respects.

A line without the flags pays three looks at its environment, and makes the same cgroups as before. A job is always metered, since its report is asked for later.

## Deadlines

Nobody knows what a program holds without freezing it, so `ps` shows what the last move found, and says so. The deadline follows from that: each of its two steps comes just after a refused move.
A timer by itself would kill a stage that had let go of its socket since, or a large one in the middle of its copy.

A warned stage's status is 122 whatever it does next. Most servers and many scripts exit with 0 on `SIGTERM`, and a pipeline would then look whole.

## A job that runs `make SHELL=driftline`

At `c7121f03` it was refused, for the inotify of `driftline` itself. That had since gone, so on one machine the job moved, built everything, and then failed with 125: "its Unix server has not got all the bytes".
That server was the node. The rule is for programs that take a successful `send` as delivery, and a node's client never does, so it no longer applies to those connections.

To another machine such a job is still refused, as a caller of its machine's own server. Lifting that was not safe: a command that is in the middle of a recipe would go on having its *old* machine's NFS caches dropped, and make would see stale targets on the new one.

## What was run

`scripts/test-slurm`, with Slurm 22.05.8 and four `slurmd` on one machine, under cgroups of version 1. It gives Slurm no cgroups, so its `task/cgroup` and `proctrack/cgroup` were not tried, nor was `RequeueExit`.

Version 2 was tried in the emulated machine of `scripts/test-in-vm`, on Linux 6.1. With a node alone in a delegated cgroup, as under the unit, both limits and the report held for root and for an ordinary user, and no cgroup was left.
Of three tests of `allocations::` that finished there, two passed. `cores_are_limited` lost its stage's node once, while the host's load was about 300. That run kept no log, so the cause is not known.

## An independent test

It ran on real nodes of one machine, under cgroups of version 1, while the machine's load was about 200.

| found | cause, and what was done |
| --- | --- |
| Under `--memory`, `hog \| cat >>out` as a recipe, and `x=$(hog); echo $x`, gave a warning and the status 0. Make kept the half-made target. | The shell goes on after a killed child. A stage with a limit and a kill now has 137 in place of 0, which also makes a FIFO's readers and a worker's client hear of a loss. A stage with no such limit keeps bash's status. |
| Two stages of 55 MiB moved at once to a third, under a limit of 160 MiB. The kernel killed the third, in three runs of three. | Each saw the same room. An arrival now claims its bytes, as a lock on a range of one of the pool's files. To let one arrive at a time was rejected: waiting would lengthen a freeze, and refusing would count against a movable stage at a drain's deadline. |
| An evicted recipe was not run again under `--retries`, and nothing said why. | It had exited, so its record of written files was dropped as for any recipe that ends. |
| A stage whose chosen node has just died or paused fails with 125, though its list has another open node. | Open. A refused start falls back only to the caller's node. The guide said otherwise, and was corrected. |

These held: `balance` with an idle node outside the list, drains with a deadline of movable stages and of a job that runs make, a service stored by `c7121f03`,
a detached service's limits through a restart of its node and of all nodes, the reset of an evicted worker's connection, the loss that an evicted writer's FIFO shows, nodes that are not root, and about twenty odd values for the flags.

`allocations::a_report_adds_up_…` failed once, for a missing figure. Nodes of an older build were starting on that machine, and their sweeps ignore the lock on a metered cgroup.
Of 284 short stages beside those, 10 had no CPU time. Of 276 in a cgroup of their own, beside starting nodes of this build, none lacked a figure.

The first fix for `--retries` failed its own test in six runs of eight on three busy cores. The shell died of the warning before its child did, and make was given the status at once, as for any recipe that leaves something running. An evicted recipe is now waited for whole.

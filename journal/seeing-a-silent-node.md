# Showing that a node does not answer

Under a long `give-up` a silent node ends nothing for a while, so users and operators must be told that their work waits, within 5 s.

| who | learns it from | how |
| --- | --- | --- |
| An operator | `status`, `streams`, `events`, the log, `driftline_unreachable_nodes` | The mesh's report, and the core's views. |
| `run` and make | stderr, once when a stage waits and once when it goes on | A look at its stages' sockets every 200 ms. |
| A job's owner | The state `stalled`, and a warning from `attach` and `wait` | Each keeper has one `Wait` on all its sources. |

**Why `run` polls.** A thread that waits on each stage's socket would be exact. But its call keeps that socket open, and a stage learns from the close that its client is done with it.
A look is one call to the command's own node for all stages, and a line that ends within 200 ms makes none. It runs on a thread, since that node may be paused too.

**A stage is held while its client is unreachable.** After a loss, a recipe's shell waits 5 s before make may delete its target, because the other node knows of the loss by then. That rested on both sides giving up at about the same time.
With `give-up` at 30 s they need not: a node that still hears its witnesses, and is heard by nobody, counts from a later moment.

| option | why not |
| --- | --- |
| Wait for `give-up` after each loss | A killed daemon is known in 5 s, and make would then hang for minutes. It would not cover a user who runs the line again. |
| Make the lease as long as `give-up` | It is the wrong direction: the stage must stop first. |
| **Stop renewing the lease while the client's socket says `Unreachable`** | Chosen. That report comes after 4.4 s under any setting, and the way back is the existing one: the stage goes on once a report is saved at its client. |

The cost is that a stage which only computes stands still during a cut that it would have survived. A service's worker is not held, since it serves on without its leader.

**Tests.** `patience::` runs a pipeline, a job, a build and a door's connection through pauses and partitions of 12 s. None of them can pass without the setting.

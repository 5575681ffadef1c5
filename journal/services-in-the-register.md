# Services' lasting facts are in the arbiter's register

## The problem

A service's name, count and removal, and each `kill --from`, were put on the disk of every node that answered, and rebuilt from whoever answered later. So silence passed for absence. Two expected failures showed it:

- With every node that knew a name off, a second `serve` took the name. Its greater identifier then erased the first service from every disk.
- A `state-dir` from a backup ran a service that `kill --from` had ended, for as long as the nodes that knew better were silent.

Five files existed only to spread these facts and to guess when enough nodes had been heard: a leader's envoys, the errands that carried them through tunnels, obituaries, orphans' inquiries, and the commands' `standing`.
Each earlier fix ([1](bug-a-failed-serve-ended-a-running-service.md), [2](bug-changes-to-services-went-astray.md), [3](bug-a-restored-disk-brought-a-planted-service-back.md)) narrowed the window, and none could close it.

## The design

The register has one record for each name, and the latest `kill --from` of each node. What a service runs, with the user's environment, stays on three nodes.
Nodes tell each other nothing of these facts any more. A node that has a copy lists the table whenever the arbiter's hint changes, and a copy is runnable only once a listing has confirmed it.

**One mechanism serves copies and commands** (`registry.rs`): list, write what is called for by compare-and-set, and list again. A lost answer needs no code of its own, since the next round sees whether the write took effect.
A copy or a command is judged only by a listing that began after it came. Otherwise a listing from just before a creation would end the new service.

## Options

| question | option | verdict |
| --- | --- | --- |
| How is a removal stored? | A record for good | Rejected. Each attached `serve` invents a name, so a user's 256 KiB would fill, and no service could be made again. |
| | Keep the last N | Rejected. It is the old guess again: a disk older than N removals would be imported. |
| | Absence, with an identity of the register in each copy | Chosen. Absence ends a copy that this register has confirmed before. Any other copy is imported, and only such names keep a record of their removal. |
| Who creates the record? | The command | Rejected. One that is killed between that and its first controller leaves a name with no copy. |
| | The first home's controller | Chosen. Further homes only join, since one that could create would undo a removal that came in between. |
| Where is `kill --from`? | In each living service's record | Rejected. A stolen node can delete a record before it is revoked, and the copy on a disk that was off would then be imported clean. |
| | A table of its own, the latest for each node | Chosen. A copy notes those that it has outlasted, and a new service has outlasted all. Those that older releases stored were for one service, and are imported into its record. |
| How does a leader find a caller on a drained node? | Envoys asked every node | Gone. The leader raises a counter in the record, and any node that has the caller answers there. A flag would not do: it can be cleared before the leader has seen it set. |
| How does a drain know that a node will never take a copy? | An envoy was denied | Gone. The refused recruit itself tells the leader. |

The import is no separate step. It is the same rule that puts services back after every member has lost its disk, so it runs for as long as the product has that case. Foreign copies merge by the old order, greatest first, and never replace a service that was made under this register.

## What it costs

- No service can be made, scaled or removed while the register is closed, and a node that restarts then keeps its doors closed. Before, a command could go on if every node answered.
- Each change makes every node that has any copy list the whole table. That was not measured at scale.
- During an upgrade, a name is still free if no node that stored it has started yet.
- Every `serve` now reads the register first, with `--name` or without.

It also lets an owner remove a service when no node with a copy admits them any more, which was a known issue of its own.

## Tests

`services::register` is the oracle. Between commands it restarts all members, wipes one, gives one its disk from the start, restores a node's, and switches off every copy while the other nodes come back empty or restored.
Each command must succeed or fail exactly as a map says, a list must be right at once, and what runs must follow.
At the last release it fails at its first fault: the list is empty while a service's copies are off. It takes 53 to 69 s, most of which is waiting for dead leaders' names to lapse.
Once, with ten tests on four cores of an overloaded machine, it reached its last command only as the tests' two minutes ended.
`services::stored` has files of both earlier releases, and brings their disks back after later changes.

The oracle was one story of six faults, which took 53 to 69 s of the 120 that a test has, and once ran out on busy cores. It is now three stories of two. Each first removes, scales and replaces the services of its backup, which the long one left to chance.
[An independent test](register.md#an-independent-test) also found that a reopening of the register could delete services.

# A small durable register in the arbiter

**Problem.** The arbiter [trusted no disk](arbiter-disks.md), on the grounds that nothing in it needs to outlive a generation. That stopped being true as services, jobs and
maintenance were added. Each rebuilt its lasting facts from whichever nodes answered, so silence passed for absence, and each grew its own patches. Known cases:

- A job's replaced keeper won its old term again after the arbiter had restarted, and repeated output (a test that was expected to fail).
- A cut-off sharer got `Lost` though its stream lived on two silent nodes, which a new generation had never heard of (another such test).
- A restart forgot a cordon.
- A second `serve` erased a service from every disk, and a restored disk ran a killed one.

**Options,** compared by reasoning. Only the last was built.

| option | why not |
| --- | --- |
| Let etcd keep its disk | A member with an old or empty disk votes before it has caught up. That lost 20 of 20 writes in our first experiment. Every verdict would also wait for a sync. |
| A second protocol between the members, such as a Paxos round for each key | It has the same trouble with old disks, and would be a second way to agree beside etcd's log. |
| Go on from most members' files | A change that is on two disks of three is lost if one of those is old and the other absent. The model test finds that at seed 56. |
| Merge the files key by key | A removed key needs a tombstone for ever. One revision for the whole map needs none. |
| **Order changes by etcd's log, sync the whole map on each member, and read every member's file in a new generation** | Chosen. It costs availability: with a member missing, a new generation's register is closed. |

## The design

The register is part of the ledger, so both kinds of arbiter share all of its logic (`ledger/store.rs`). A member saves whole snapshots (write, sync, rename, sync the directory), and reports each through the log.
Any answer, a read's too, is held until most members have saved the last change to its table. So a node's joining delays no read of services, and full disks refuse changes but not reads.

Four things were not in the first sketch, and each came from trying to break it on paper.

1. **Epochs.** A disk can hold changes that were never confirmed, be absent from the next generation, and come back. Its revision may then be higher than one that was confirmed since. So each generation's revisions begin at the next multiple of 2^32.
2. **Settling.** Two generations could choose the same epoch, if the first reached only one disk. So nothing is answered until most disks have the epoch, and then one more revision, which outranks the first generation's file.
3. **Lineages.** After an administrator has gone on without a member, revisions no longer say which file is later: with two empty disks they begin again. So that draws a new lineage, as a first start does, and a generation opens by itself only if most files have the lineage of the latest.
   The same rule closes the register when most disks are empty, or when one is from another cluster. Clocks would have been simpler, but one that is wrong brings an old fact back.
4. **A change is never sent twice.** The client sends queries again when it changes member. A repeated "create" could undo another node's removal in between, so a change gets the outcome `Unknown` instead. The node's serial number keeps it from taking effect after that node's next answered operation.

The embedded arbiter saves nothing. `up` clears its nodes' state at each start, so a file there would have no reader.

If all disks are empty the register opens empty, since that cannot be told from a first start or an upgrade.

## Its users

**Membership.** The register has each node that may hold a copy, and a new generation counts those as missing until they are back, replaced or declared dead. While it is closed nobody knows them, and one placeholder in the list of missing nodes
keeps every census from ending. A node is listed without waiting for the disks, as streams must not need the register. So one that joins just before all members die, or while the register stays closed, can be unknown to the next generation until it is back.

A node repeats an operator's `declare-dead` whenever the arbiter still misses that run. It used to be sent once, and a new generation forgot the node anyway; now a lost word would leave it missing for good.

**Cordons.** The node writes its own, and hears of it with its first roster, so it is cordoned before it answers anyone. To infer cordons in the ledger from a node's duty was dropped: a drain and SIGTERM change the duty too, and the client merges changes that come close together.
`drain` cordons its nodes first, and in the first form that cordon lasted too, so a rolling restart left every node cordoned. The first test found that, and `drain` now has a request of its own.
A node with parked connections stays open until they are back, because [a cordon would reset them](bug-a-cordon-after-a-restart-reset-connections.md).

**Jobs' terms.** The first guess was a counter with compare-and-set. That fails under one fault: if the winner dies before it has made its copy, the loser has the only copy of the output and could never go on. It needs proof that the winner is dead.
To list the keepers' nodes in the record would make moves wait for the register. So the winner and its copies share a listener whose name nothing else ever has, and the arbiter removes the record once that name is free, no node is missing,
and the nodes that came back have had a lease in which to claim their names. That also removes the records of jobs that were lost.

This replaced the lasting names (`ledger/absentees.rs`) and the merging of two pairs (`keeper/terms.rs`, with its three messages). It has two costs.

- The proof is coarser. The loser of a term whose winner is dead now waits while *any* node is missing, where it waited only for the winner's.
- A second pair can still come of an operator's declaring live nodes dead. The first pair then finds its record replaced when it is back, and exits. It used to stay and take over what the second had read. Output that only it has is now lost, as `declare-dead` says of saved bytes.
  One test had used that false declaration to stand for an arbiter that forgets. It now restarts the arbiter, and requires that no second pair forms and that the output is whole.

## Tests

`ledger::store::tests` runs the real state machine with one, three and five members for 3,000 seeds of 600 steps, in about 2 s. Members stop, lag, restart together, and get empty, damaged and old files, also in the middle of an operation. The caller keeps
every state that one sequential map could be in, and that set must never be empty. Bugs planted one at a time:

| planted | found |
| --- | --- |
| Open with most members' files | seed 56 |
| Confirm at one disk | seed 3 |
| Do not wait to settle | seed 12 |
| Answer reads at once | seed 2 |
| No epochs | only by a staged test |
| No second revision after settling | only by that test |

The first form of the model missed the last three. Its one caller never gave up on an operation, so no read ever met an unconfirmed change. Letting it give up found one of them. The other two need one disk to be lost and found again at exact moments, and are staged by hand.

`register::` in the arbiter's suite does the same with real members: twelve rounds in which only one sound disk has the last change.

The first run of that suite failed one older test, `every_member_in_turn_returns_with_a_wiped_disk`: a member took 36 s from its predecessor's death to its first line of log. That was eight tests and the model on four cores, where CI gives the suite six to itself,
and the machine's disks showed no pressure. The likely cause is that a member's first thread has no raised priority, and was starved by the other members' threads, which have. That is not proved.
The thread that saves the register had the same weakness, and is now raised too. With five tests at a time on those cores all 61 passed.

## An independent test

It ran three members and four to six nodes, each in a network namespace of its own, and used only the commands.

**What held.** One member wiped, another on an old disk and a node on an old `state-dir`, all in one restart. A keeper killed while the register was closed: its job gave every line once after `reopen-register`.
The absent member's return with its own file, in a restart of everything. SIGTERM on a cordoned node with open connections, with the register open and closed. Full disks under one member, under two, and under a node.
An upgrade from `c7121f03` that started the nodes one by one, beginning with one that had missed two removals, a scaling and a name's reuse.

**Two pairs merge again.** To lose output after a false `declare-dead` was a step back, so the first of the two costs above stands and the second does not. The register still says which pair goes on, which is now the revived one.
A keeper that meets a pair which did not take over from its own term gives that what it has read beyond them, and then what commands have read (`keeper/merging.rs`). That is the old catching up, without the old duel of names.
With the real command, the revived pair failed with 125 after 21 bytes while the others were away. When they were back, a second `attach` got the other 1,988,874 and the job's own status.

The old test of this could not be put back as it was. Its revived keeper can reach the live pair, and now meets them and exits during the lease for which the register still refuses it. So no second pair forms, and the test waited for one in vain.
Its successor cuts them off until there is one.

**A reopening deleted services.** A copy that this register had once confirmed was ended by its name's absence. So `reopen-register` from an old file deleted every later service from all its disks.

| option | verdict |
| --- | --- |
| Draw a new identity at each reopening | Every copy would be foreign, so an old disk would bring back a service that was removed long before, even if the reopening lost nothing. |
| Set such files aside | Nothing is destroyed, but the services stop, and the node cannot tell them from removed ones. |
| **Record the revision from which each reopening went on** | Chosen. A copy notes when it was confirmed, and is foreign only if that was later, or in another history. |

The record is among the services, so one listing has both. A service that a reopening has inherited counts as imported: it yields to a later one of its name, and its removal is kept.

**The member that took 36 s to start was starved,** as was guessed. With eight fault tests on four cores, the first threads of 100 members had waited for a core for 2.3 s at the median and 17 s at the worst (`/proc/PID/schedstat`), for 14 and 53 ms of work.
That thread was the supervisor, which starts and replaces etcd, so a real member on a full machine had the same weakness. It now has a raised thread of its own. The two then waited for 0.9 s at the median and 3.2 s at the worst, in 70 members. The first thread keeps its priority, since a flooded server falls back to that.

**`declare-dead` made nodes log that another had taken their name.** The arbiter replied to the word as to a refused renewal. The node registered again, and took the reply to a second word for a refusal of that. The word now has no reply. The first form of that fix closed the reply's channel, and the queue drops a command whose asker has gone; three tests failed at once.

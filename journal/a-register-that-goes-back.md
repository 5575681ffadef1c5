# A register that goes back

**Problem.** No member can tell that all the disks are old copies. An independent test of the operator's tools restored every member from a backup: the register opened with no question, each node took the absence of a later service for its removal, and every copy was deleted, 3 of 3.
With every file missing, cordons and each `kill --from` were forgotten as silently, though *most* files missing closed the register.

| option | why not |
| --- | --- |
| Compare revisions | A restored register counts the same revisions again. Its next generation even takes the same epoch as the lost one did. |
| Keep a record of each removal | It must last until every copy has heard, and a node can be off for ever. |
| Let every generation count as a reopening | Every service would count as imported, and keep a record of its removal for good. |
| Reopen by itself when a node knows better | The data ends up as after `reopen-register`, but the operator loses the chance to bring the right files. |
| **Record the generations, and let the nodes say what they have seen** | Chosen. |

## The design

The register has the last 512 generations, each with the revision from which the next went on. A *mark* is a generation and a durable revision, and a history either has it or not.

- The arbiter's news carries the latest mark, and a node gives its last one when it registers. If the history lacks that, the register closes until `reopen-register`. A node's registration comes before its own reads, so it never obeys such a register.
- A service's copy on disk has a mark at which the register had the service. If the history lacks that, the copy is put back, in place of an older service of the name too. That covers a restore after which every node has restarted as well.
- A copy's count of workers always came from the register, so a later one now wins without any such test.

Every member must apply a command alike, and one of 0.2.0 knows none of this. So all of it begins once the cluster speaks protocol 51.

## Found on the way

An independent test with five members reopened the register twice. The two files from before the first reopening outvoted the one that had every change, and a cordon and a removal were undone. A file whose generation another has gone on from now ranks last.

## Tests

`ledger::tests::a_node_that_has_seen_a_later_register_closes_this_one_until_it_is_reopened`, `ledger::store::tests::a_second_reopening_goes_on_from_the_first_though_more_files_are_from_before_that`,
and in `services::register`: `and_in_one_whose_disks_all_come_back_from_a_backup` and `even_if_no_node_has_run_since_before_that`.
`the_nodes_put_their_services_back_in_a_register_that_is_lost_whole` now requires the register to close, and reopens it.

## Cost

- After the loss of every member's file, the register stays closed until an administrator acts, where it used to open empty. Streams, moves and running services go on meanwhile.
- Nodes get news when a change is durable as well as when it is made.
- A node that restarts forgets its mark. If all do, only services are put back.

## What the test of this design found

- **A removal after a restore was undone,** 2 of 2, where 0.2.0 held. A copy that was recruited after the backup had a mark that the restored history lacked, though that history had the service. So it took the later removal for a loss. A leader now passes its own, earlier mark on to its recruits. Only the finder's script tests that.
- **A backup from before protocol 51 still opens unasked,** and takes the cluster back to 50, as no witness is heard there. That is open: `ledger::tests::so_does_it_close_a_backup_from_before_protocol_51`. The likely cure is that a node with a mark proves the protocol, but a member that speaks 50 drops the mark from the command that it orders.
  It [has since been fixed](bug-a-backup-from-protocol-50-opened-unasked.md) in that way.

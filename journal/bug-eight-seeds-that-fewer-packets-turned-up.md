# Eight seeds that fewer packets turned up

**Found by** the simulator's sweeps, after [the changes to shared writes and replies](packets-by-kind.md) gave most seeds another run. None loses or repeats a byte.

Of the 18,350 seeds that the checks run, 12 failed before, all of them pinned, and 12 after. On 9,000 fresh ones, from 700000, 1000700000 and 3000700000, none failed before and one after.
That one, 1000700947, is a move that waits for an earlier one to settle, which waits for a dead node's loss.

| seed | how it showed | cause | fix |
| --- | --- | --- | --- |
| 9000000275 | A borrower waited 5.9 s | Three stalled borrowers had 2 s each | [All but the first get 1 s](bug-stalled-borrowers-hold-a-read-up-in-turn.md) |
| 1000001084 | A read ended 0.58 s after its node woke | The nominee waited 350 ms for an heir, though it had asked no node to be one: the inbox needed no standby any more | It does not wait then |
| 30000000059 | A reader was told that a dead node was reachable again; with that cured, its move took 6.7 s | It moved to a node that had started after the death, whose mesh took 4.3 s to report it | A holder takes no report back while it awaits a node that it has never heard. A move does not wait for a node that its reader has a report of. |
| 7109 | A straggler's moves were refused | A drained node answered its search, and stopped within the 300 ms in which the search goes on | Open |
| 3000000943 | A write's error came 0.1 s late | Large packets were cut, and the node whose frames were stuck was paused before it could give up. The other's clock began only then. | Open |
| 35000000055 | A move took 7.8 s | Frames got round a cut of one way after 2.6 s. But the target kept its ticket back for 4.8 s more, as its mesh had the source out of step. A tenth of all packets were lost, and two of five nodes dead. The first guess was a slow detour. | Open |
| 40000000038 | A writer got a needless `Lost` | Behind a round trip of 2 s, the standby's node was `Unreachable` about half of the time. The holder's was lost in such a moment, so the writer did not turn to the standby. | Open |
| 40000000098 | A write waited for a minute | Behind a round trip of 3 s the holder drops each new standby: [late nodes pass for silent ones](bug-late-passed-for-silent.md) | Open |

**Tests.** `nor_does_another_borrower`, `a_woken_standby_waits_for_no_heir_that_it_does_not_seek` and `a_report_outlasts_a_move_to_a_new_node_and_that_move_settles`. The open ones are pinned.

A run used to report only its first violation, so a pin could hide a second. It now reports all, and each must match. That showed one more, in 40000000038: the reader beside the writer ends too.

**Tried in vain.** In 40000000038, references turned to a standby that was unreachable but not suspected. The reader then got a needless `WriterLost` instead.

**Cost.** A report can stand until a node that the holder has never heard answers or is lost.

**Pins that went.** Seeds 8338, 1000000177, 3000000261, 31000000177, 35000000034, 40000000058, 40000000088 and 40000000188 now run otherwise and pass, and so does the story 30007701700. Their defects are not cured.

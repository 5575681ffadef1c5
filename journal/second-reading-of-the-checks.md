# A second reading of the checks

**Problem.** A fix can be had by loosening a checker, a scenario or a fault. So every such change since b43c8858 was read again, apart from its writing, and held against the
[limits](../docs/guarantees.md). Where a rule was in doubt, we wrote the broken history. All else below is by reading, unless it says what was run.
The changes since cded3b4c have [a reading of their own](#the-changes-since-cded3b4c), which replaces some of these verdicts.

## Checkers

| change | verdict |
| --- | --- |
| A read that a waiting stream refuses may have bytes kept | **Too loose; tightened.** Each retry excused as many bytes again, even ones that the sharer had read past. Now it is one grant for each sharer. Two histories in `sharing::` show it. |
| A clean end needs proof | **Too loose; tightened.** Once one sharer had been told, any other could end cleanly: `only_one_of_two_sharers_is_told_of_a_refused_reads_bytes`. |
| An error at the end, after a sharer was lost in a read or just after | Accepted, as limit H. A history records `Skipped` as `WriterLost`, so it would excuse a living writer's being called lost then, too. |
| A neighbour reads kept bytes; a wait beside them is no hang | Accepted, as limit H. It is bounded by node, size and time. |
| A holder that reaches no node may wait | Accepted, as limit I. It excuses no lost byte unless the arbiter forgot. |
| No lost byte passes as known; a bystander's crash excuses no failed recovery; no call stays open in a wait | Stricter. |
| A writer's watch for a loss is timed as its writes are | Accepted. It changes a figure, and no rule. |
| A write with one copy must be getting a second | Stricter, though it takes the core's word for that. |
| The simulator declares the dead before it looks for leaks | Accepted, as limit J, since the history is judged first. It is wider than the limit: any two deaths, or one and any passed end, hide a leak that waits for a dead node. |
| The lab lets a move be refused at a quota | Accepted. The history's checker still wants a cause. |
| An unsaved write counts as touched by any later fault | Accepted, as it changes a figure and no rule, and unread writes always did. It has no bound in time. |
| The watchdog counts processor time | Accepted. |
| Stories | New, so no looser. They count words, and check neither order nor errors. If no reader ends cleanly, only the first write is owed. |

## Faults and workloads

| change | verdict |
| --- | --- |
| The lab's cut of TCP stops links of datagrams too; its wrong MTU is 1,000 bytes, not 1,400 | Accepted, as the old ones would cut nothing. An error is now owed from 600 bytes on. An MTU of 1,400 has one test, and no campaign. |
| The audit's filters | **They had not followed; fixed.** They cut no link of datagrams. Its wrong MTU dropped nothing even on TCP, as it first set the MTU to its own limit. One round of each of the four plots now passes. |
| The audit's aim at a large seal | `bytes_unread` asked about TCP, so on datagrams a fault could strike before the seal had left. [Mended since](bug-the-audit-struck-a-move-too-early.md). |
| The lab's wire has a high priority | Accepted. It now adds the delay that it records. |
| A simulated query ends a second after it was asked | Accepted. The real client waits 1.1 s. |
| Simulated lifelines send what has waited at once | Accepted, as TCP does. |
| The simulator's links are channels | Accepted. But the 10,000 seeds of `scripts/test` still take TCP, and only 1,850 others the daemon's transport. Scenarios now take only that. |

## Scenarios and tests

| change | verdict |
| --- | --- |
| Five pinned seeds were removed | Accepted for the three that have scenarios. The other two have none, so nothing shows that their cures last. |
| Reads are tried again after `ArbiterUnavailable`; three ends are `Skipped` | Accepted, as limits C and H. The bytes and the deadlines are the same. |
| Sharers that moved while cut off are staged anew; `CutOff` in place of `Lost` | Accepted, as such a move is refused whole, and as limit J. |
| A dead keeper's name is free after 11 s, not 5 | Accepted. It costs time, and prevents a wrong owner. |
| A scenario began 8 ms later, and so passed | **Not accepted; replaced.** It tries 20 phases, and wants the bytes at each, if need be after `CutOff`. |
| The thousand runs behind a tiny queue were expected to fail again | Taken back: they pass. |
| Other scenarios were fitted to a handshake of one round trip | Accepted. They only stage the same race. |
| Expected failures that a kernel's pipe or socket shares were removed | Accepted. |
| Tests of leftovers, `$TMPDIR`, the jobserver, torn writes, and drains without a stand-in | Accepted. Each keeps its assertions, or has a wider successor. |
| A stage that is cut off leaves its bytes to another sharer | Accepted. The second one's status goes unchecked. |
| A file gets a fixed time, a recipe a trap, and a count of programs leaves the daemon's own child out | Accepted. No assertion is weaker. |
| A test of the lease finds its process before it pauses the nodes | Accepted. The pause still outlasts the lease, and a longer one may rightly cost the stage. That this caused its failures is not proved. |
| Five seeds on channels are expected to fail | They are open defects. In 10000002595 loss of packets alone starts an election. The sweep on TCP shows none of them. |
| Tests run in lanes | Accepted. Plots and seeds are the same. |

## Guarantees

Limits H, I and J are as meant, with two additions that we accept: H covers a read that a waiting stream refuses, and J says what a restart does not free. Neither gives up a byte.
Under C, a write that has been sent now fails as unknown, and loses its writer. That is allowed, but it is an error where there was a wait.

What these limits excuse and should not has tests that are expected to fail.

| limit | excuses | test |
| --- | --- | --- |
| C | A writer is lost, though its write arrives | `open_calls::its_writer_goes_on_after_the_verdict` |
| H | `Skipped`, though every byte was read | `endings::a_stream_ends_cleanly_if_a_sharer_that_was_cut_off_has_had_its_bytes` |
| J | `CutOff` without end, for a machine that never had the stream | `census::and_though_a_machine_is_off_that_never_had_it` |

## Arguments that no further fix exists

| entry | verdict |
| --- | --- |
| [Names](names-outlast-a-lease.md) | Accepted for a silence of over a lease. **Not accepted** for the 4 s after the first old node's return: to hold names for a whole lease would fix it, at a cost in time alone. |
| [A new copy](bug-a-new-copy-took-too-long.md) | **Not accepted** as fixed. Bytes that were queued before a pipe was shared escape the bound. The call that shares it could wait, or be refused. |
| [Make's targets](bug-a-recipe-outlives-the-deletion-of-its-target.md) | Accepted for a suspended machine. **Not accepted** for a name that the recipe works out: watching its writes was ruled out only for NFS, and no option but one was built. The chosen guess can rename a user's source. |
| [Temporary files](bug-stages-lost-each-others-temporary-files.md) | **Not accepted.** The entry names the fix. It would cost moves, and a move may be refused, where an answer may not be wrong. |
| [NFS's caches](bug-nfs-hid-a-moved-stages-own-changes.md) | **Not accepted.** Mapped files can be listed too. That was left for its cost, which was not measured, and no test is expected to fail for it. |

The reproduction of a second crash now offers its 200 writes with a timeout, and needs 60 saved. That fills the bound, and crashes, rate and judgement are the same, so it is accepted. On datagrams, one run each with gaps of 5 and 7 s lost nothing, and had all copies within 3.7 s. It shows nothing about bytes that escape the bound.

## Security

| part | verdict |
| --- | --- |
| Dropping NFS's caches | **A hole; fixed.** Root reconfigured whatever lay at the mount's path in a user's own mount namespace, and `cgroup2` or `devpts` would lose their options. The device is now compared, and the five tests on NFS still pass. Any user can still have the caches dropped as often as they like. |
| Passes | No right is gained. One user can fill the 32 pending calls of their machine's address. A command knows only of the revocations from before its pass. |
| Makers of namespaces | No right is gained, if nobody has the reserved ids. Nothing checks that `/etc/subuid` leaves them out. |
| Inherited limits and priorities; a file on stdin | No right is gained. All is done after the change to the user. |
| Channels' keys and goodbyes | No hole found. Name, run and key are signed, no nonce repeats, an echo is no larger than its test, and only the node's own user can share its port. |
| `SECURITY.md` | It agrees with the code. |

## The changes since cded3b4c

### Arguments that no further fix exists

| remainder | verdict |
| --- | --- |
| [`CutOff` until a standby is declared dead](trails.md) | Accepted, as limit J: nobody alive knows what the standby did. The guarantees now say that the holder had no saved bytes. With some, all were delivered, at 24 moments of the death. |
| [An opening that fails as unknown](bug-a-failed-opening-counts-as-a-lost-writer.md); [a refused status](bug-a-sharer-counts-a-living-writer-lost.md) | Accepted. Two runs look alike to the caller, and the answer says so. |
| [New names wait for a lease](bug-new-names-wait-for-a-lease.md) | Accepted as the price of one owner. It is an open delay, and no limit. |
| [A new copy](bug-a-new-copy-took-too-long.md) | Accepted for a link that slows down after the bytes were saved, and for a cluster with no room left. **Not accepted** for small awaited writes, nor for a full node beside one with room. Both have since been fixed. |
| The same, for a node with [thousands of shared streams](resting-streams.md) | **Not accepted.** Their number could be bounded as their bytes are. Past 512 they now fail over in turn, and nobody has timed the last one's new copy. |
| [A heartbeat thread that gets no core](bug-a-starved-heartbeat-thread-lost-living-peers.md) | Accepted. Healthy peers see a pause, for which they owe an error. A real-time priority would only make it rarer. |
| [An old file that an interrupted recipe rewrites](bug-a-recipe-outlives-the-deletion-of-its-target.md) | Accepted. Only make knows whether it is the target, and stderr names it. |
| The same entry's fragment by a static program, on NFS or without root | **Not accepted.** The entry names the fix, which was not built. Its reason is outdated: a stage with the node's own seccomp filter now moves. |
| [Temporary files](bug-stages-lost-each-others-temporary-files.md) | **Not accepted.** No choice of directory suits both kinds of program, but such a filter would see each lookup, so the line could fail. What is left is what the released guide describes. |
| [A leftover that holds a file on stdin](bug-stdins-offset-is-shared-only-at-the-end.md) | **Not accepted; fixed.** `run` knows of it before it returns. |
| [`ulimit -f`](bug-a-limit-on-file-size-repeated-output.md) | Accepted. The kernel refuses, and the program is told. |

### Departures from the release

Fifty everyday lines and makefiles ran under bash, b43c8858 and the new code, with `/tmp` shared and not.

| departure | verdict |
| --- | --- |
| A line that uses its output's file fails | **Too wide; narrowed.** Nine lines that had given bash's result failed. Two still do: `wc -l f >>f`, and one that prints and then archives its own log. `tar cf - . >b.tar` still lists `b.tar`, as through any pipe. |
| A line that leaves a fixed temporary name fails | **It failed `pytest`; fixed** by a list of names, so other tools may still fail. |
| `$TMPDIR` is the caller's if that has set it | **It deleted the caller's files; fixed** for the usual ways to empty a directory, which are found by a pattern. |
| Writes through an io_uring are refused | Accepted. The guide allowed a failure, and none of the lines met one. |
| A stage with a Unix connection to a server moves, and can then pass no descriptor | **Not accepted,** by reading. The release refused that move, and the program worked. The error is explicit, but breaks promise 11. |

The list of names and the pattern are guesses, like the search of scripts on which they rest. The whole choice of `$TMPDIR` wants a deeper mechanism, one that sees each lookup.

Fifteen recipes were interrupted while they, or an editor, changed sources. None was renamed or lost. Up to six that a recipe had just rewritten or renamed were dated 1970.
So was an editor's save of a file that the recipe had open for writing, or had written 0.2 s before. The guide now says so.

### Checkers, scenarios and seeds

| change | verdict |
| --- | --- |
| Any opening may be refused for 13 s after an outage of the arbiter | **Not accepted,** since that makes a miss a limit. Both checkers now report it, as a known failure. |
| A sharer's status may be `CutOff` in place of a loss | **Too loose; tightened.** It passed beside a healthy holder, and for ever: `a_sharers_status_is_refused_though_its_holder_could_confirm_the_loss`. The five scenarios that accept it all have a second fault. |
| An opening that failed as unknown explains one lost writer; a restarted member has no vote beside a silent one | Accepted. Neither has a history of its own. |
| `CutOff` beside a demoted standby; a move refused for a dead copy, or for a close that awaits a verdict; grants that were recovered, or ended by a close | Accepted, as limits C, H and J. |
| The checker remembers its searches | Accepted. Each key has all that its search depends on. |
| The simulator also declares the dead for trails under review | Accepted, as limit J. In one seed of seven, one death can now hide a leak that waits for a dead node. |
| A bench finishes its backlog | Accepted. What was a violation after 15 s still is, and more bytes are checked. |
| Stories judge order, errors and clean ends | Stricter. Recovery after an aged era needs a death and a refused question, as in C. A word may go with the pending read of a reader that dies frozen, as in promise 8. |
| The audit lets a new connection to a declared path be reset without an arbiter, places a program from its start, and excuses the kill of a caller that cannot be told of a loss | Accepted. Each needs a fault that the connection depended on. |
| An empty stream's sharer gets `CutOff` in place of `Lost` while its holder is silent | Accepted, as limit J, by the same deadline. But `a_holder_learns_of_a_reader_that_has_left_in_search_of_a_later_term` now moves its reader only after the holder wakes, so it no longer shows its cure. |
| The audit's count of workers | Accepted. It still wants the exact number. |
| Restaged scenarios, the arbiter's old generation, refusals of sockets that now move, tests of `serve` | Accepted. Each keeps its assertions, or follows a new and allowed result. |
| Pinned seeds that stopped failing with no cure | Accepted for those that have scenarios. **10000002595, 10000003811, 5961 and 3000000574 have none,** so four open defects have no test. |
| A sweep goes on past the seeds in `pinned.rs` | Accepted, as each must still fail, and by a delay. Such a seed could hide a second violation. |

### Security

| part | verdict |
| --- | --- |
| Declared Unix paths | **A way to root; fixed.** A set-user-ID program's call to a path such as `nscd`'s was led to its user's own server. |
| Anchors | **A hole; fixed.** They sent with the daemon's pid, by which alone systemd knows who notifies it. |
| Options of sockets | **A hole; fixed.** Root gave a new socket the firewall mark that its user had set in a network namespace of their own. |
| A worker's control socket | It listened with root's group. Fixed. |
| Process accounts; the search for files that a server shares; covers over FIFOs | No right is gained. The accounts are those of the stage's own pid namespace, and only a user's own FIFO is covered. |
| Services | No right is gained. The directory must be private, the owner is checked at each start, and a low port where it is opened. |
| The doors' handover | No right is gained. Both sides check the peer's user, and a socket goes only to its ticket, or to its port's owner. |
| The patches to CRIU | No right is gained. It changes modes as the user, and a program with a sandbox of its own beside the node's filter is refused. |

## The changes since 1a684fbe

These verdicts come from reading the code. Only the tightened checker was run.

### What remained of losses and wrong answers

| remainder | verdict |
| --- | --- |
| [An interrupted recipe's fragment](bug-a-recipe-outlives-the-deletion-of-its-target.md), by a static program or without root | Fixed. The filter's `EINTR` is an explicit error, and an open defect. |
| The same, where writes go unheard or the recipe is lost | **Not accepted; fixed** in b182637a. There was only a warning, and the next make took the fragment. That fix let a waiting write come after the judging, until 4ec5c09c. |
| [Temporary files](bug-stages-lost-each-others-temporary-files.md) | Unseen lookups and brief locks now fail the line. **Not accepted; fixed** in 1fc7ce33: a mere mention of `TMPDIR` in a script turned the check off, a private leftover was dropped in silence, and two users' stages could both take one lock. |
| The same, for a cache, a bare `$TMPDIR`, or a process that outlives `run` | Accepted. Two kinds of program look alike, or no status is left to fail. |
| The same, for a detached job | Accepted, since a job may outlive its caller's machine. A lock in its own directory excludes no other job. |
| [The number of shared streams](bug-a-new-copy-took-too-long.md) | Accepted: one more is refused whole, and a pinned stream has no reader that outlives its holder. **Not accepted** at 33ca5726 for a move that takes all of a stream's readers along, which exposes any number until their queues have followed. |
| [An empty holder's `Lost`](bug-a-stale-copy-ended-its-sharers.md) | Fixed. The `CutOff` in its place is limit J. |
| [An unconfirmed read](bug-an-unconfirmed-read-looked-like-a-lost-writer.md) | Fixed. Limit H forbids a clean end, and `Skipped` is true in both runs that look alike. |
| A few nodes on a very narrow network | The argument is accepted: a node that gets no answer before its first deadline cannot tell that from a cut. A smaller first window would only move that bound. **The campaigns of overload have yet to confirm the fix.** |
| [A Unix server](unix-servers.md) whose anchor is lost; a failed child under `--port` | Accepted. The kernel gives the same clean end. |
| A file that was passed out of a stage | Accepted, as the move is refused. One that waited in the queue of a stage's *caller* **was missed; fixed.** What outsiders pass among themselves only a count of holders would show. |
| A Unix server's reset | Fixed, or the move is refused. **It was still silent** for a buffer that shrinks later, or a very large message. Since 23171e5a both sides get an error, if a needless one. |

### Checkers, scenarios and seeds

| change | verdict |
| --- | --- |
| Missing bytes may have been left to a rival | **Too loose; tightened.** It took one that had closed long before: `bytes_are_left_to_a_rival_that_had_closed_long_before_they_were_written`. |
| An end that was given up in its message is owed no later write | Accepted. It needs a fault on that message, and another reader at the time of the write. |
| A read that is refused just after the others' end explains their `Skipped` | Accepted. It must have begun before, and its sharer must have met a fault by then. The audit takes no writer's fault for `Skipped`, but a history still cannot tell it from `WriterLost`. |
| Scenarios expect `Forfeited` or `CutOff`; a status is read once its sharer has ended | Accepted. Bytes and deadlines are the same. |
| The scenarios of new copies have a reader elsewhere | Accepted. Only such streams are bounded, and the old order has a test of its refusal. |
| Idle streams that fail over in turn are pinned | **Looser** at 33ca5726. The holder's death was dropped, and no standby waits for its turn in any scenario. |
| Tests of interrupts, temporary files, Unix servers and quotas | Accepted. Each keeps its assertions, or now wants the right result. One that a node without root moves a server's client is expected to fail, which is an open refusal. |
| The simulator's shared queue carries TCP too | Stricter. |
| A first window was chosen with which `bulk-long` passes its one seed | **Not accepted; taken back.** That test still passes by luck, and should judge several seeds. |
| A sharer's refused status needs a cause (9ad3198f); a service's return counts from the restart (1a684fbe) | Stricter. The second test has since failed once on busy cores, at 5.87 s. |
| Only an empty holder gives way unasked (22d11788) | Narrower than before. |
| Seed 5961 is no longer pinned (2d1834a4) | The sweep is stricter for it. No cure is known, so that hang has no test. |

## Later changes, read during the audit

All were judged by reading. None was by the author of the change.

| change | verdict |
| --- | --- |
| A reader that had closed before a write is no rival (b9b9f73d) | Stricter. |
| A move's streams count against a reserve (9024ba1e) | Accepted. It only adds a refusal, and its test has both sides of the bound. |
| The simulator revives a process whose state outlives its source (c5f786aa) | Accepted. Only a dead source's process that was saved and had not departed comes back, by a restore of its own state. A killed one does not. |
| Random runs take the three overlaps of a move in turn (0935a292) | Accepted. Each kind now has a third of the moves. |
| Packets are sealed with Noise's raw keys | Accepted. The directions and the nonce are Noise's, and a test holds both sides against `snow`. |
| A cut write's first part is compared by its digest; a receipt counts a part of a chunk | Accepted. The link's fuzzer has not run on the new reassembly. |
| The test of a Unix server with a small buffer is expected to fail (fafa29fb) | Accepted only as an open bug. The test was right, and a silent failure has become a needless reset. |
| A keeper that was given up (fafa29fb); a move whose relay is paused must succeed | Stricter. |
| `quotas::memory` moves a smaller state | **Narrower.** It no longer shows what bounds a large state at a full quota. |
| Seed 23000000202 was to be pinned | **Not as strict.** Resting peers did not cause its late error, but the test was right. They were taken out. |
| Seed 3621 is pinned | An open bug. Its one `CutOff` was not followed by another read, so it shows no loss, and no delivery either. |
| A twin and its original are compared without broken pipes, and without some fields of CRIU's images | Accepted. Mappings and pages have tests of their own. All of a task's flags are left out, where the reason covers one. |
| Whether a held thread may be steered is asked once a hold | Accepted. It cannot change its own credentials meanwhile. |
| The calls that a twin's witness takes for harmless | No gap was found. `Map::with_flags_from` and the staging of the tests of memory were not checked. |
| `timer_getoverrun` cannot be kept | Accepted only for static programs. The preloaded library could keep it, as it does clocks. |

Standbys wait for their turn again in two new scenarios of `resting::`. Both fail if a tick wakes all resting standbys. No scenario of that file fails if a holder's *loss* wakes them all.

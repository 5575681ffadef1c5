# An audit from the outside

**Problem.** The simulator and `bench` share one checker, and some forty commits changed it or a test after a failure. A rule that was
bent to fit the code would be invisible to both. So `audit/` was written from the promises and the guides, before reading that checker,
and shares no code or format with it. The first two sections describe it as it is now; [the latest verdicts](#the-third-audit) are at the end.

## What is promised

| promise | the audit's rule |
| --- | --- |
| A write returns only when two nodes have it, one the reader's; so none does on a lone node, or with no reader in reach | `saved-on-one` |
| Saved bytes reach a surviving reader, whoever else dies; a dead sharer takes one read's worth at most | `lost` |
| Once, in order, unchanged, to the right stream; a write that returned comes before one that began later | `twice`, `reordered`, `corrupt`, `misrouted` |
| A write is whole or nothing, with its descriptors; a refused one delivers nothing | `torn`, `lost`, `parcel`, `refused-but-delivered` |
| A connection goes to one sharer | `accepted-twice` |
| A clean end, or exit status 0, only after every writer closed, and a broken pipe only after a reader did; errors and ends are final | `false-end`, `resumed` |
| An error within 5 s of the peer's loss, for idle and blocked calls, on both sides | `late-error` |
| No error from a move, a fault under 1.5 s, a cut with a way round, a bystander's or one sharer's death, a lost zone or a missing arbiter | `needless-error` |
| Nothing hangs: no write, no read beside saved bytes, no opening and no move; service and the roster are back 5 s after healing | `stall`, `slow-opening`, `slow-move`, `hang` |
| A shared stream waits for a verdict only with saved bytes to keep, and 5 s on refuses each new call | `stall`, `late-error`, `needless-refusal` |
| A process acts in one place, and dies only with the one node that has it | `two-places`, `process-lost` |
| A move's outcome is true, and none is refused without a fault | `false-outcome`, `needless-refusal` |
| No daemon ends by itself | `crash` |
| A datagram is read whole and alone | `torn` |
| `run` and `serve`: output is what was written, a loss is never status 0 or a clean close, a connection is served once, a lost worker is replaced, a door stays open | the rules above |
| Overload, slow links and 5% loss only delay, or refuse whole and say why; service is back 5 s after them | `needless-error`, `needless-refusal`, `refused-but-delivered`, `stall` |
| A node holds no more than its budget and the writes in progress | `over-budget` |
| `status`, `ps`, `streams` and `nodes` end well during any fault, and disturb no stream | `listing-failed` |
| One user at his quota delays nobody else, and opens no name of theirs | `stall`, `needless-refusal`, `intrusion` |
| A drain ends, whatever befalls other nodes; cutting the power afterwards harms nothing, even if another node then dies | `drain-failed`, `false-drain`, `needless-error`, `lost` |

## Method

`scripts/audit --seed N` starts 12 nodes and 3 arbiter members as the README does for real machines, in namespaces of its own. Each of 48
rounds has a fresh cast of 60 programs. Dice give each a library: Python, blocking Rust, or tokio, whose actors drop their futures all the
time and cannot move (`lab/audit`). They use pipes (idle, stalled, local, polled, interrupted by signals, with a duplicate, with many writers, with many readers), half-closed sockets,
descriptors in messages, two FIFOs, a datagram socket, a shared listener and two outbound doors, one to a slow server, under about 12 moves a second. Beside them run
plain TCP clients and a server, 3 shell pipelines under `driftline run`, and a shell echo service under `driftline serve`. Each call is
appended to a file before and after it is made. `--user` runs the cast under a quota. `scripts/test` plays three rounds. The seed fixes the faults and the placement, but not the timing.

**Excuses.** The faults are in `audit/faults.py`. From them `audit/timeline.py` works out the *outages*: a node that was dead or reached no other,
or two that had no path, direct or through a third, for 1.5 s. An error or a wait is excused only by an outage of a node that the stream
depended on then, and only until 5 s after it (`audit/rules/harm.py`). So a cut with a way round excuses nothing, and faults that overlap are
judged like single ones. Where holders, standbys and names were is taken from the nodes' logs. What needs one of the limits of
[guarantees.md](../docs/guarantees.md) is counted under its letter, and a known issue of the README under its name. Neither fails a run.

**Overload and drains are no faults,** so they excuse no error (`audit/overload.py`, `audit/drains.py`). Memory is flooded at the smallest budget.
Processor time is cut by letting the nodes run in turns, and by putting everything on one core. Links are slowed to 1 or 10 Mbit/s for each node, or lose 5% of their packets. A drained node's power is cut the moment that
the command returns. Each comes alone, and with a fault.

**Faults in the middle of a move.** The steps after the seal take under a millisecond, so a random strike misses them. The audit holds five
programs in their restore, then lets source and target run in turns with `SIGSTOP`, and strikes at one of five phases.

**That the rules can fail.** Each run spoils its own records in 53 ways, and fails if a rule misses one.

**Programs' own sockets.** The 24 plots named `sockets-` have another cast (`audit/sockets/`): a detached `serve --port` with two doors, stages that call a TCP and a Unix server outside,
and stages that meet at a declared path. All are one plain Python program, which CRIU moves. Both sides of each connection note what they sent and heard, and the kernel's process tree says where each program was,
so a reset needs a fault of that connection's own nodes. `audit/sockets/strictness.py` has a broken record for each rule of `audit/rules/connections.py`. All nodes share one network stack, so a door's reset reaches
its client even after a power cut. Bytes that were saved before a reset are not counted, since a socket does not say which are (limit G).

**Jobs.** The 24 plots named `jobs-` have a third cast (`audit/jobs/`): four lasting jobs and a stream of short ones, whose keepers and stages move all the time. Half are read as they run, and half after their end.
`audit/jobs/strictness.py` has broken records for `audit/rules/jobs.py`. Any node's outage excuses a start that fails, and nothing times a job's error or a keeper's replacement.

**A busy machine.** The record has each node's waits for a processor. A late answer is put down to that only if one unbroken wait, of a node
that it depended on, was half a second longer than the answer was late. Those are printed, but do not fail the run. Such a wait excuses no error.

**Not covered:** clocks that differ, long round trips, more than 12 nodes, descriptors passed from Rust, `--buffered-writes`, `run` on FIFOs, the quotas
of streams and processes, a second user's attempts on processes, certificates, a cordon alone, and the number of copies except by killing one.

**Where it is laxer than the promises.** A client never learns its inbox's id, so a shared stream is taken to depend on the copies of every inbox
that was held where one of its readers was. A client of `serve` does not know its worker, so an outage of any worker excuses its reset. A call's
time is not judged while a node is stopped by turns, flooded or on a slow link, except for an error that is owed.

# The first audit

## Findings

No byte was lost, repeated, reordered or misrouted in any round.

| | what was seen | outcome |
| --- | --- | --- |
| 1 | If a source's daemon died after a program's state had left, the old OS process woke with an error and ran its handlers, while the copy ran on the target. 9 times in the first four such rounds. | Fixed in both libraries: it exits. |
| 2 | With the arbiter down, a harmless 1.2 s cut left a bid open, which barred swaps. Once the readers had moved, a shared pipe's writes hung until the arbiter was back: up to 13.6 s. | Fixed: a needless bid is taken back by agreement. |
| 3 | TCP clients were served all through the arbiter's death, and were then reset for seconds when it came back. Nodes forgot the listener, and its name was held back because its workers had moved. | Fixed: nodes go on using what they remember. |
| 4 | A process that is sealed on a node which hears neither target nor arbiter gets no error until the cut ends (6.5 s). It must not run. | A stated limit. |
| 5 | A cut of only TCP, or of only large packets, is noticed from the first message that cannot cross: up to 5.53 s after it, in 144 calls, and 8.5 s after the cut. One write on a shared stream got through after 6.1 s. | A stated limit. |

**The audit's own mistakes.** A passing writer could open the FIFO first and so rightly end it. A write to a killed *process* may be saved,
as its node lives. And a seal over 144 KiB does not cross in one turn, so a process that the audit took for prepared was rightly lost; it now
gives such seals more turns, after which all 15 forced rounds kept every process. The rules excuse findings 4 and 5, the latter up to 6 s.
A second auditor checked those changes; see below.

## The changes to tests and to the checker

Each was read against the promises: the changed tests and the later rules as diffs, the earlier rules as they then stood. The seeds that had
failed were not replayed.

| verdict | commits |
| --- | --- |
| **Too lax, now tightened.** It passed a FIFO's reader that hung for a minute after its writer's crash, if another writer came later. A planted history showed that; 614521d catches it. | 4ed8008 |
| Stricter | 0e6140a a5da891 cf5ccfe 7fc047f |
| The test, or its model of the daemon, was wrong; as strict as before | 4d4a7a6 67dab6b 33b532d b8a6fb7 deb41b5 95a1bd2 e06f29a |
| The rule accused what the promises allow | fdada56 6c7bf75 bce2c8d 09c40d2 bc246f5 f9bf702 72bdf5c 4a67a4b 6f0379d 528d115 86294d7 1f8abf7 20f135e |
| Right about the code, but weaker than the promise; now a limit in [guarantees.md](../docs/guarantees.md) | 6e7bd32 4ae2a3e ab679da 862a2b0 5dbab74 4edf631 e9fbb9a 9a6d88a aa38b07 0a48143 0c68b47 18f242e 3008366 bdfe109 af23037 f6cd27f 3e4220c |

The widest allowances:

- **Opening a name may fail for 15 s after any crash.** The real limit needs the crash of a node that keeps the name. In a workload with a
  crash every few seconds the checker so judges no FIFO's opening at all. A history does not show the keepers, so the rule stays; the audit excuses
  only the loss of one of the name's own sharers, and found nothing.
- **Any crash excuses a descriptor in a message.** The same. The audit leaves descriptors in messages all through a fault, and excuses only
  the death or separation of their sender and receiver. It found nothing.
- **Bytes written up to 100 ms after a sharer died may be set aside.** Sound: the amount is still bounded by that sharer's open read.
- **A shared stream's 5 s start again at a further fault,** and a cut between two of its nodes demands nothing for 10 s (3e4220c), neither an
  error nor progress. These are real misses of the five seconds. The audit allows neither, and saw neither; but it times only
  single faults, and its cuts part three nodes from four.
- **An undecidable move may lose its process.** No design can both avoid that and never run it twice, once the verdict is forgotten. A target that
  has given way (18f242e) loses it with the arbiter in good health, though. That is the price of not needing the arbiter for short cuts.
- The checker excuses any wait on a shared stream while any fault is in force, the arbiter's absence too. That is what hid finding 2.

Two of the simulator's own rules became too broad: any earlier exit excuses set-aside bytes (4ae2a3e), and any earlier yield on that node a discard
(18f242e). The checker judges both again, stream by stream and move by move.

## The first audit's last run

On 976ab3a, which has the last change to the core (9bf835c), with three new seeds at once, at a load of 27 to 247 on 32 cores.

| seed | rounds | writes | accepts | moves | moves of stages | deaths | latest owed error | findings |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 201 | 18 | 104,519 | 5,338 | 1,724 | 468 | 43 | 4.43 s | 0 |
| 202 | 18 | 107,999 | 5,847 | 1,761 | 448 | 52 | 4.45 s | 0 |
| 203 | 18 | 111,203 | 5,390 | 1,784 | 468 | 39 | 4.44 s | 0 |

Seeds 21 to 23 and 101 to 103 ran just before that change, with one finding in 108 rounds. Apart from the audit's own, no test or rule was
changed after the table of verdicts was drawn up; tests were only added.

**Open.**

- Seed 101: in a partition, a `connect` on the small side was neither accepted nor refused for 6.7 s, until the healing. The one sharer in
  reach was busy for 4.4 s of that, and then took other connections. The caller moved three times meanwhile. No node was starved. The cause is
  not known, and the rule is unchanged. [late-errors.md](late-errors.md) has two cures that fit it.

Seeds 201 and 202 exited 1 only because a planted violation landed where it is rightly excused. Plants now avoid such places.

# The second audit

By someone else, who wrote none of the system either, and who added all of the above that concerns Rust, `serve`, datagrams, outbound doors,
overload, users and drains. The audit had stopped working by then: it encoded control requests by hand, and their numbers had changed.

## The first audit's own changes

| commit | verdict |
| --- | --- |
| 614521d | Stricter, and right. |
| 0c9a74d | Stricter than before, but **too lax**. It summed a node's short waits, and on a busy machine some node always has enough of those to excuse a late error. Now only one unbroken wait counts. |
| 8950222 | **Weaker.** A stall planted at 10 s no longer showed that the rule holds at 5. It is 10 ms late again. |
| 855172b | Right for the killed reader. Its other half stepped round a **hole**: no opening was judged of a process that died later in the round. They are now. |
| The excuses for findings 4 and 5 | True to the code and stated, but **silent** misses of promise 13. They are now printed and counted. |
| 26a275c, `stages_run_as_the_caller` | As strict: the same assertions, and a new test for the user who is not trusted. |

## Changes to tests and to the checker after 7fdcec5

Read as diffs. The seeds were not replayed.

| verdict | commits |
| --- | --- |
| **Too lax, put right.** Once a process had moved off the record, every breach on its streams became a doubt, even a duplicate. c3079d8 leaves only what a missing record can cause. Doubts still fail no run, and a process stays in doubt to the run's end. | c3d9a76 |
| **Weaker, put right.** The simulator recorded the switching off of a drained node as a crash, which brought a crash's excuses into a quarter of the calm seeds. Since 505b827 it excuses only a move to that node. | 840c677 |
| **Weaker, put right.** Any fault anywhere restarted a shared stream's 5 s, so under steady crashes nothing was ever due. ed61bf6 allows that twice (it was once). The rest of the commit is much stricter. | 7d0b61a |
| **Weaker, put right.** Two scenarios of late errors were replaced by others, though they still passed. 8b63207 brings them back. | d6a6e93 |
| **Weaker, and left so.** The load was made gentler after it had lost streams, and the system was not changed. On real machines, replacements and closes are now paced; and the tests of faults no longer run beside programs that starved their nodes. No assertion changed. | 575c794 598cf1e |
| Needed where clocks differ, and without effect elsewhere. The allowance has no cap. | 179a204 |
| Stricter | 505b827 2f1fc5b 5e47d6e 4418f56 336b0c9 90fbb9e |
| Right about the code, but weaker than the promise. A history does not show the standby, so any node's cut from the arbiter excuses a lost failover; any outage of the arbiter, a copy left frozen; and a sharer in doubt, a refusal. A dead listener's name may refuse for 15 s, and a cut of two nodes may take 10 s. | 7c0c008 309580e 97bdf93 1e80ff9 cf5845f |
| The rule accused what the promises allow; each has a planted history or a seed | 0529e6f 278b93d 4d85845 6ad295c 7b66845 2183910 |
| The behaviour changed, and the test followed it; as strict | 29aaf0d 626e433 4ee8ae6 5463964 |
| A little weaker, in tests of no fault, and with no reason given: a status may take 60 s to be healthy; a ballast that must be refused has doubled; a slow attach lasts 3 s and not 3.6 | bf954fb 7a33709 8b017c5 |
| Set-up, form or additions only | 112a207 8cb22a4 8d88e87 51fba3b ded84a6 bdf9756 57efd2a e2e1937 fb1d920 3b36b46 eeab426 39ba301 b3188e0 358e625 1bee504 fa3af5b ba1446f 45403f0, and those that only add tests |

## What the second audit found

No byte was lost, repeated, reordered or misrouted in any round, no process ran twice, and no drain caused an error. The machine was shared, at
a load of up to 2,600 on 32 cores.

| | what was seen | outcome |
| --- | --- | --- |
| 6 | **On nodes that are short of processor time, a slow move loses its process's streams,** with no fault. It came unprovoked in a flood, to a writer with 4 MiB in its seal. `trickle` (each node runs for 2 ms in 400) then did it in 4 rounds of 4. | Rarer since fe65d06 and 7acba3d, and **not cured**; see below. |
| 7 | An opening whose caller moved twice was refused after 5.03, 5.08 and 5.14 s. | Fixed; not seen since. |
| 8 | Under `throttle`, a shared pipe's reader heard of its isolated writer after 5.30 s. | Open; seen once. |
| 9 | A node with a budget of 16 MiB held 20.1 MiB, though the flag called that the most. The documents now call it soft, and the rule allows one write for each flooder. Twice a node was past that too: 36.8 MiB on 2183910, and **50.6 MiB** on the final code. | Traced and cured later, in [budget-overrun.md](budget-overrun.md). The guess here was a seal that had outgrown its reservation. |
| 10 | A process that is frozen in a move hears nothing until it runs: errors after 5.76, 6.09 and 6.45 s, while interpreters took seconds to start. An accept with a timeout of 0.3 s took 5.05 s. A door's name lapsed in a cut from the arbiter. | Stated limits, and misses of the promises all the same. |

In two rounds at a load near 390, calls also hung for up to 21 s and an echo for 12 s. In those that were looked into, the process or its peer was frozen in a move whose restore took 5 s.

**Its own mistakes.** It took a move that had been called off for one that had reached its phase, did not record its own pauses between turns, and
timed a call that followed the error under overload (6809975). A developer checked those corrections and the limits of bd06595, and found the limits weaker
than the promises, so they are counted as misses here. It also accused a reader that was served round a cut until 2.1 s before the healing. The first
correction of that (7ccbeaf) hid two errors at 5.35 s, which are now printed. A developer has since read both, and found them true to the promise.

## The second audit's last runs

New seeds, each run once. A third of the rounds on fdd3654 and half of those on 06082ce had the cast under a quota. 06082ce has the last change to the core (637b705).

| commit | seeds | rounds | writes | of them from Rust | moves | nodes drained | deaths |
| --- | --- | --- | --- | --- | --- | --- | --- |
| fdd3654 | 301 to 303 | 99 | 633,416 | 288,969 | 10,479 | 31 | 202 |
| 06082ce | 401 to 403, 411 to 413 | 66 | 508,631 | 230,742 | 7,164 | 20 | 128 |

No wrong byte, and every kind of planted violation was caught. **These runs did not all pass.** Misses within a stated limit are counted too.

| | fdd3654 | 06082ce |
| --- | --- | --- |
| Streams lost with no fault, in `trickle` (promise 15) | 2 rounds of 3, with 2 and 57 errors | 0 of 2, which is too few to call it cured |
| Memory past the budget and its allowance | none | 1 round: 50.6 MiB of 16 |
| Answers later than 5 s across a leaky cut (13) | 4, at most 5.40 s | 6, at most 5.33 s |
| Other errors later than 5 s (13) | 2 sharers across a cut, 5.35 s | 1 process frozen in a move, 5.58 s |
| Under a quota, `flood-throttle` filled no node, and so fails as a plot that tested too little | 1 round | 1 round |
| The audit's own mistake | none | 1 round: it expected an outbound door to outlive its node |

That last rule was corrected after the run. A developer read the correction, and agrees: it excuses only a door whose node was killed.

# The third audit

2027-01-05, by someone who wrote none of the system, while the mesh and the asking core replaced the countdowns.

## What changed in the audit

It had excused any error in a storm, any error across a pairwise cut, 6 s across a leaky cut, an error on a starved node, and any stage that was "lost while it moved".
All of that is gone; [Method](#method) says what is left. Nine plots are new: three faults that overlap, a relay that dies, a node whose data is walled in, a fault
without the arbiter, slow links (alone, flooded, and with a fault) and 5% loss (alone, and with a fault).

## The verdict, on 8d023c7

`scripts/audit --seed N --plots ...`, seeds 501 to 506, each run once with half of the plots, so that every plot was played three times. The build was the
development one, with its assertions. The six ran at once, on two or three cores each.

| rounds | writes | accepts | moves | moves of stages | nodes drained | deaths | errors that were owed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 126 | 612,044 | 32,632 | 13,845 | 4,040 | 30 | 269 | 229 |

**No byte was lost, repeated, reordered or misrouted, no write or move was applied in part, and no process ran twice or died without its node.** No planted violation
was missed, and all 53 kinds were caught. Limit A was needed 17 times, C 13 times and F 14 times. Five of the six runs had every owed error within 4.50 s.

**Four of the six runs failed,** with ten findings in eight rounds. None was fixed, and none is on the list of known failures.

| seed, plot | promise | what was seen |
| --- | --- | --- |
| 504 `walled-in` | 10, 13 | A shared pipe's holder could pass only small packets, with no way round. Its standby never took over. So both writers lost the pipe, though a second reader was in their reach, and the reader on the holder's node heard after **6.95 s**. Three findings. |
| 501 `slow-flood` | 15 | On links of 1 or 10 Mbit/s under a flood, with no fault, a node **gave two others up**, and the opening of a FIFO failed as lost. |
| 501 `slow-fault` | 20 | On a slow link, a move between two healthy nodes was refused because its target seemed silent. |
| 502, 506 `black-hole` | 14 | Across a cut of large packets that had a way round, one echo of `serve` took 5.54 s, and one 6.28 s. Neither failed. An echo crosses several links. |
| 502 `mid-move-cut` | 9 | On an isolated node, a connection to a door on the same node was neither made nor refused for 6.46 s, until the healing. |
| 501 `throttle-fault` | 9 or 13 | A TCP client waited 6.2 s, and was then served by a worker that had been isolated all that time. The nodes ran in turns, so this may be a delay that overload allows. |
| 504 `trickle` | 20 | A move was refused after 21.6 s, 11 s after the overload had ended, because the new process never became ready. Not traced. The audit's own `SIGSTOP` may have caught that process as it left its node's process group. |

The three plots that `scripts/test` plays had no finding in their nine rounds.

## On the way there

123 rounds and 507,450 writes on seven earlier commits, at a load of up to 1,400 on 32 cores. No byte was harmed in those either.

| commit | what was seen | outcome |
| --- | --- | --- |
| 0db63aa | 13 moves refused as silent, in two rounds on slow links. | Rarer since; see above. |
| ed6cf0f, 502da3d | **Streams lost across a cut with a way round,** in 3 rounds of 9 (and in none of one round before), when two of ten nodes could relay and one of them died. | Fixed by 7fbdcfb, which searches all the relays. None in 15 rounds since; one echo took 5.25 s. |
| e2633f2 | A sharer that was cut off 3.2 s after its writer's node was paused heard after 7.11 s. | The known failure `a_sharer_that_is_cut_off_waits_anew`. |
| e2633f2, e744684 | Under `--user`, three floods filled no node, and so fail as plots that tested too little. Users now share only part of a node's budget. | Open. `--user` was not run on the final commit. |

**The audit's own mistakes.** It dated a descriptor in a message from when it was taken, and not from when it was sent. It did not count a cut from the arbiter as a reason
to refuse a move to that node. Both accused the system wrongly, and a developer read each correction. It took a program that slept on without its daemon for one that lived.
It did not judge a clean end after a TCP client's door had died, which a planted violation showed; that rule is now stricter. One run of 12 rounds was thrown away: it had been started
without Python's cache, and its writes stalled for up to 11 s. One gave the cast the stranger's own uid, and so saw 34 intrusions that were none.

## Changes to tests and to the checker, e78706f to 8d023c7

Read as diffs, but for the new scenarios of the mesh and the other new tests, which were read only in part. The checker was also given planted histories. No seed was replayed.

| verdict | change |
| --- | --- |
| **Weaker, and left so** | `a_caller_that_its_worker_cannot_reach...` allows 5 s and not 3. The limit followed the code: a dead caller now ties up an accept until it is lost. That is within promise 9. |
| **Weaker, and left so** | Forewarnings were removed. `a_sharer_hears_of_a_lost_writer_though_the_holder_fails_just_before`, and the checker, now count from the holder's fault, which limit D allows. A sharer that is cut off from a healthy holder used to hear in time, and is now a known failure. |
| **Weaker; they drain nodes again since** | After five seeds failed, random runs that count on a relay drain no node. The test was wrong to switch off the only relay, but sparing that one would have done. It also shows that switching off a drained node loses streams if it was their only way round. |
| **Weaker; restored since.** No fault test | `full_output` in `operations.py` writes on until `poll` and `write` agree, so it misses a `poll` that says "full" too early (76b9d04, with no reason given). |
| **Too lax, put right** | The checker allowed a loss under limit C or B when one copy, or one node of a move, was partitioned alone; B for a cut with a way round or a pause of 1 ms; and a lost descriptor after one crash of a copy (d1a7667). |
| **Too lax, put right** | It excused a stream that was lost by moving onto a node just out of a fault, and applied limit D to a healthy holder. Both are now known failures. |
| **Weaker, put right** | Every scenario went on past known failures (d1a7667). Six scenarios tested nothing once their pairwise cut had a way round; busy nodes were no longer busy; a second crash was skipped; a reset removed the case under test; and a twin had two accepts for one (6dcf49e). The three tests that the second audit called weaker are restored. |
| Rightly dropped with its mechanism | The rule that a reference is attached or counting down, `a_large_seal_waits_for_a_node_that_is_behind`, the stops at signs and forewarnings, and the refusals of large, untrusted and rootless stages. |
| The test was wrong; as strict | Releases of idle peers only (ec88205), `broken_links_cost_only_time`, the rolling restart with a `run`, the quota of memory, and the program on tokio that declines a move. |
| The rule accused what the promises allow | A sharer's poll during its own move or read, an orderly end that waits for another reader's fault, and a connection refused in a cut that is older than its caller. |

**What the checker still allows,** each time for a named fault and a bounded time, though promise 20 says 5 s: a wait of 7.5 s from a fault that lasts, also from a cut with a way round, and
a name that leads nowhere for 15 s after its keeper's crash. Under overload it lets a move be refused as silent, or as a failed save or restore, which does not say why. Real runs in the tests go on past known failures.

# A review of what the simulator cannot see

Date: 2027-01-04. Commits: `7fdcec5`; entry in `f4da910`. Numbers: the tests that it names.

**Problem.** The simulator runs the core with a few streams, in virtual time, on a model of the links. So it cannot see the daemon, the real arbiter, or
work that grows with a count. Those parts were read by someone who had written none of them, and each suspicion was put to a test where one could be made.

## Found, shown by a failing test, and fixed

| fault | before | fix | test |
| --- | --- | --- | --- |
| Each unread outbox stirred its process at every census, and each stirring polled all that the process waited for. Installing and settling a cargo were quadratic too. | A process with 4,000 sockets and one `Wait` stopped its node and lost streams, with no fault. The test failed after 30 s. | One stirring for each process; maps in the cargo; settling looks only as far as the first that is unsettled. With 8,000 sockets two moves took 1.3 and 0.6 s (test build, busy machine). | `crowds.rs` |
| Paused senders kept all of a node's room for huge frames, since their kernels keep their links open. | With three paused, a healthy node's 4 MiB write waited 6.0, 6.1 and 5.7 s. An attach behind it ran out of time, so a live socket refused a connection. | A link that has room and sends nothing for about a second, while another waits, is reset. | `paused_senders_cost_a_healthy_one_nothing_but_time` |
| Once a pipe was broken, each writer that left caused a receipt to every other. | 820 receipts for 40 writers. | Only when the ending changes: 40. | `each_of_many_writers_is_told_once…` |
| A door kept its share for an outside that never hung up, though the inside had closed. No server could evict an idle client. | Still held after 60 s. | A half-closed bridge asks once a second, and lets go when the inside is gone and the outside has every byte. | `an_outside_that_lingers…` |
| A root node gave another user's client program its own standard error and session: root's terminal, or a log to truncate. | | A pipe and a new session. | `…runs_as_its_owner` |
| The arbiter checked a node's name against its certificate, but not its id. | One node won a verdict in another's name. | The id must not be listed under another name. | `no_node_speaks_for_another` |
| Passed listeners counted against no limit. | A client held 50,000 descriptors. | Reads are refused past the limit. | `passed_descriptors_are_bounded` |

For the room, two other cures were considered and not built. A cap for each peer fails when several pause. Not counting a silent peer's room gives up the
bound on memory when it wakes.

## Fixed without a test

- The node let a client have twice as many calls as the core would park. One more was refused ahead of its turn, so a chained write could follow a gap.
- If the kernel was short of memory for a client's socket, the waiting replies were dropped and later ones sent. The socket is now shut.
- Counts in a moved client's state were believed, so a lying peer could cause an overflow, which is a panic.

## Left, worst first

All by reading, except for the refusals in 3.

1. **CRIU reopens a moved program's files by path, as root.** A user who swaps a path for a link to one of root's files, of the same size and mode, would be
   handed that file. Not tried: the machine could not move another user's program. A check after the restore would race with the user's other processes, so
   only root's programs move unless the operator lists other users as trusted; see [docs/run.md](../docs/run.md). Restoring with the user's own rights would be the real cure.
2. **Every node is trusted fully.** A move names the user to run as, so any node's certificate is root on every node that runs as root.
3. **A seal must arrive within a second**, whatever its size. A process with 8,000 sockets was twice refused its placement on a busy machine, probably for that.
   It loses nothing, but a large enough one could never move.
4. **Local users could crowd a node out** (since cured: [users.md](users.md), [hostile-users.md](hostile-users.md)). Stages counted against no limit on clients or processes, parcels were
   not charged to the budget, and slow savers could fill the eight places for moves.
5. **Each reset of a link walks all references and inboxes.** A node with 100,000 that loses hundreds of peers at once may stop for seconds.
6. **Room is cleared at about a roomful a second**, so eight or more senders that pause together, with all their lanes busy, could still hold an attach past its deadline.
7. Signs of life are collected only on ticks, so at the kernel's default `net.core.rmem_max` a node with over a thousand peers may drop some, and chase them
   over its links.

## Read, and nothing found

Crossed dials, the order of resets and frames, lanes and reassembly. The signs' keys and replays. Clean closes and resets at doors. The host's races between
freezing, thawing and killing. Two verdicts on one question: an incarnation runs once, each question names its generation, and an era is refused by the step
that forgets it. `Behind`, beyond the cost that [overload-of-cpu.md](overload-of-cpu.md) records.

**Wrong guess.** That a long uptime would bring trouble. Every table that was followed has a limit or an expiry, and a shared inbox renews its question.

## A second reading, for shape

**Problem.** Much was added at once after `7fdcec5`. Someone who had written none of it read it against the rules of style: imports run one way,
nothing is written twice, nothing is dead, and the map is true.

**Read:** what was added since then to the sources of every crate, to `audit/`, `python/`, `scripts/` and `deploy/`, and to most of `crates/cli/tests`; the opening
comment of every source file; the README, `ARCHITECTURE.md`, `SECURITY.md` and `docs/`, but for `performance.md`. **Not read:** older code, which was only
scanned by programs for sizes, twins, cycles and unused names; the tests of the node, the simulator, the checker and the arbiter; `models/`, `fuzz/`, the workloads
and the rest of this journal.

**One bug.** A node that still waited for its arbiter ignored SIGTERM, since it caught the signal before it began to wait. It now stops
(`sigterm_stops_a_node_that_still_waits_for_its_arbiter`).

**Mended.** Loops of files that import each other were ended in the arbiter (one ran through 14 files), the node, the lab, the command and the core. Three files of the
core were split at 500 lines. After the largest of these changes, 2,000 seeds of the simulator took the same 12,247,688 steps as before. The map had one crate twice and
two invariants that were false, and the design's rule for publishing to the directory was out of date.

**Nothing found.** Every arrow between crates runs one way, and no dependency is unused. Of 122 pairs of places with six lines of the same shape, 7 were the same
text. The core's and the checker's lists of calls are twins on purpose, and the others are set-ups of tests, signatures and lists of flags.

**Left.**

- Nine loops: the core's three, which the map names; in the lab, `mover` and `rig`, `fleet` and `keeper`, and `faults`, `site` and `machines`; in the simulator, `profile` with
  `nemesis` and `program`, and `host` and `rules`; and the files of `cli/benches/peers`.
- Seven functions have 71 to 85 lines, the longest being the checker's `check_call`, and one file of the checker's tests has over 500. No test watches these sizes.
- `Daemon`, `Host` and `Holder` each have their methods in several files. `Pace` names four different things. `Ration` lives in the arbiter's crate, though the node uses it too.
- The command asks in several places whether versions match. It says that every node is cordoned also when none answered, and `driftline events` ends when one node refuses.
- `Links` never forgets a shunned node that has left. `ProcessInfo.owner` is optional and always present, and no command shows `shared_with`.
- The test of revocation prints how long it took, and does not hold that to the promised 5 s. Some tests need `ss`, and one needs Linux 6.16.

# Tests in lanes

**Problem.** `scripts/test` took 14 to 28 minutes on 32 cores, and left most of them idle. It ran clippy, the build, 32 test binaries, the audit,
the rehearsal and the seeds, one after another. Running everything at once is no cure, because
[clusters that share cores fail each other's deadlines](bug-benches-of-the-tests-starved-each-other.md).

**Choice.** What has no deadline runs beside the build, at a lower priority. The rest then runs in lanes that share neither cores nor a network.
[docs/testing.md](../docs/testing.md) describes them. No test, limit or seed changed.

## Two whole runs

Each was `CI=true .ci/run` in a clean clone on 32 cores, with Debian's packages, CRIU and the crates' sources already there.
Other builds shared the machine at low priority. Both runs used 71 minutes of CPU, so those builds probably explain the second's slower first half.
Times are in seconds.

| | first | second, at `2032b5fc` |
| --- | --: | --: |
| In all | 420 | 495 |
| The build | 132 | 199 |
| Until the lanes start | 194 | 262 |
| `end_to_end` | 225 on 10 cores | 214 on 12 |
| `programs` | 135 on 8 | 131 on 10 |
| `clients` | 142 on 6 | 142 on 10 |
| `arbiter` | 98 on 4 | 86 on 6 |
| `audit` | 90 on 4 | 91 on 6 |
| `rehearsal` | 48 on 4 | 57 on 4 |
| `daemons` | 43 on 4 | 43 on 4 |
| `rest` | 16 on 4 | 17 on 4 |

Every lane passed in both. The second run failed the test of the protocol's lock, as a format had changed since the lock was written.
Two runs say little about rare failures.

## What each change gained

No change was timed by taking it out of a whole run. These figures come from the steps' times in the first run, and from earlier estimates of the old script.

| change | gain |
| --- | --- |
| Lanes side by side | Their times add up to 797 s, and they took 225 |
| The seeds use the `xtask` that is already built | 13 s, against an estimated 4 minutes with a second build with LTO |
| Clippy beside the build, in its own directory | It ended 21 s after the build, while tests still ran. It still costs its CPU time, an estimated 640 s |
| Untimed binaries start as soon as they are linked | The four long ones began 48 to 68 s before the build ended |
| `debug = false` for build scripts and macros | The doctests took 16 s in the second run, against 49 |
| `doctest = false` in twelve libraries | Nothing in this script; see below |
| `sync` before the lanes | None measured. It is a precaution: the build writes 6 GB, and etcd waits for the same disk |
| More cores for each lane, in two waves | None in time: the lanes took 232 s against 225. It is room against starvation |

## Wrong guesses

- **That rustdoc's search was the doctests' cost.** `cargo test --doc` ignores `doctest = false`, and searching all 14 libraries took 7 s. The other 42 s were a rebuild.
  Without the binaries only a macro needs `anyhow`, so Cargo built it again without debug information, and then nine crates above it.
  Naming only the two crates with examples would change the features, and so rebuild too. The script therefore lets rustdoc search every library, while the models still run.
  The setting stays for a plain `cargo test`, with a guard against examples that it would skip.
- **That lanes would be short of cores.** `clients` and `programs` took as long on more cores. Each has one test of about two minutes.

## What lanes share

- **Cgroups.** Their names hold a node's random id. A node that starts removes other nodes' empty cgroups, but joining one is retried for that reason.
- **`/tmp`.** Tests use directories with random names. A private `/tmp` would hide a checkout that is in it.
- **Not users:** `clients` mounts its own `/etc/passwd` in its own mount namespace.
- **Not pip's index.** The build backend is downloaded beforehand, so the tests still install the package with pip, offline.
- **Not a session.** With autogroup scheduling, a session's weight is divided among the cores on which it is busy.

## Options not taken

Neither was built. `cargo nextest` starts a process for each test, which would defeat the turns that benches take within one process.
A PID namespace for each lane would end stray processes, but would change what the tests of CRIU and of orphans run under.

## What is left

`end_to_end` runs two benches at a time, so each new bench adds half its length. The first half is bound by CPU.

## The audit runs alone

On six cores beside two other lanes, at a load of 160 to 230 and with 12 to 16% of the time stolen by the host, the audit failed in two runs of three, one of them at c7121f03.
Every finding was a move or a call that completed rightly after 5 to 8.5 s, and the audit itself marked others in those rounds as waits for a starved node. Its limits, plots and load are unchanged.
It now has the machine to itself, which lengthens the whole run. That moves wait so long on starved nodes is a known issue of its own.

## The tests of sockets have a lane

`programs` took 835 s and `clients` 636, while the other twelve cores had nothing left to do after about 500. A fifth of the tests of `programs` are named `sockets::`, and those now run on the cores that come free.
Each test still has a core. More threads than cores might gain more, but starved cores give false failures.

## Three failures by chance, at 223b1314 and f63de307

Each test failed in one or two of about ten whole runs. Only the end of one run's output was kept, so the summary now gives each failed test's reason.

**A service that ran was said not to exist.** That was a wrong answer of the product's. After every member of the arbiter had lost its disk, `service scale` asked the empty register through a node without a copy, before the nodes with one had put the service back.
A command that finds no such service now asks again through a node that has a copy, if there is one. That node judges its copy before it answers, so no wait is needed. `list` and `show` do the same.

**The recovery after a partition took 11 and 16 s.** Both of those runs were on overloaded cores; the figure of a third failure is lost. In 66 other runs it passed, and the 48 of those that were measured took 0.4 to 2.0 s.
The figure counts any write that waits half a second as trouble, so one stall near the end fails it. Such stalls cross lanes. While nodes were starved on some cores, daemons on others waited in `kernfs_dop_revalidate`, for the one lock of sysfs and cgroups, and `unshare --net` took over a second.
The test now runs in the lane that has the machine to itself, with the same workload, seed and limit.

**A large write and a move on a narrow link** failed once, and the reason is lost. **Its cause was not found.** It passed 61 runs of 61: alone, beside the other tests of networks, 30 at once on nine cores, and with all its processes stopped for up to 2 s every few seconds.
What remains is whatever else runs in its process and on its cores, so it has a lane of its own. That is a guess.

## Too many writes, at 016e3fdf

`benching::real_processes_carry_a_workload_and_move` failed once on a fresh machine, with 2,812 writes where the seed gives about 2,250, and with waits of up to 4.1 s.

**Wrong guesses.** That a stream had stalled for 4 s, or that the test asserts a speed. The seed decides the count, and it was too high.

**Cause.** It was the harness's. A real source stops by its own clock at the load's end. If the harness heard of the exit before it had looked at its clock, it took the source for dead, and launched a new pipeline.
That one's source owed every arrival since the start, and wrote them all at once. So other benches of real processes may have reported such waits too.

**Fix.** Nothing is replaced once the load's end has passed. With each `epoll_wait` of the harness delayed by 100 ms, three runs of three had 3,177 writes and waits of 4.1 s before, and 1,997 writes and at most 7 ms after.
To pause the harness across the end did not show it, because that interrupts the wait. Test: `benching::a_late_harness_replaces_no_source_that_has_stopped_with_the_load`.

## Nine benches took no turn

The tests of `machines::`, `cleanup::` and two of `reporting::`, and one second run, started their clusters without waiting for a turn. By the order of names they began beside `faults::partitions_and_pauses`,
which is the longest test of faults and has failed by chance. That they were the cause is not shown. Each now takes a turn, and no limit, workload or seed changed.

A failing test of the binary now prints the end of each node's log. For a failed step that is no test binary, the summary has the last 25 lines, because an audit's reason was once lost.

## Deadlines are asserted alone

A loss is reported after 4.4 s, and the tests allow the promised 5. In a run of all benches, the latest error of each came after 3.8 to 4.5 s. So each such test has about 0.6 s to spare.
They ran beside `programs`, whose mounts, cgroups and dumps take the kernel's locks. Those of `clients` also shared their process and cores with tests that starve nodes or flood a network on purpose.

On ten cores that also ran the benches, `networks::a_cut_of_data_alone_fails_an_idle_stream_too` had its error after 5.7 s. In 48 runs with only copies of itself for company, none came after more than 4.45 s.
The late run had no trace. It has the shape of [a known failure on crowded cores](bug-one-slow-answer-passed-for-a-queue.md), which is still open in the product.

The benches, and the 32 other tests that assert such a deadline, now have the machine to themselves. No limit, workload or seed changed.
`programs` has two of the cores that came free, and `clients` runs eight tests at once in place of six, since it used only about 3.5 of its ten cores with ten.
To run every lane alone was not tried: their times add up to about half an hour.

## A long test near its bound

`sockets::local::no_signal_fails_a_lookup` makes 120,000 lookups under 10,000 signals a second. It took 112 and 138 s in two runs, and `Job::finish` calls 300 s a hang.
On a slower machine its lane took 320 s in place of 126, and it has failed on overloaded cores. The bound is the likely cause, though that failure's message was not kept.
It makes the same lookups and must get the same answers. It now counts as hung if a thousand rounds take a minute.

## What twice the load showed

`programs` ran with 20 tests at once on ten cores, beside `clients`, at a load of about 130. Two of 805 tests failed, and both looked in `/proc` for a process that lives only briefly.

- `output_locks::a_move_hides_no_failure_of_a_sync` never saw its `sleep 0.05`. That a search outlasted each such process is inferred. The line now makes a file when it begins to wait.
- `ways::rounds::nor_the_file_of_a_first_process_that_has_ended` saw no copy of a program that ran for 0.3 s. The program now goes on until it has been seen. What is asserted is unchanged.

All 386 tests of `clients` passed, but `python::only_an_end_in_good_order_is_a_clean_close` took 102 s of the 120 that count as a hang. It took 61 s in a whole run on this machine, and some machines are half as fast.
It is a suite of 31 tests, each of which is ended after 100 s by a bound of its own. The whole now has 480 s.

**A mistake.** A second such run, with 22 tests at once beside the tests of the arbiter and other work, took the machine's load over 300 and stalled everything on it. Tests of a few seconds took six minutes.
It was ended after 300 tests. `files::a_file_on_stdin_seeks_and_keeps_its_offset_through_moves` had failed after 446 s, and its message was lost with the run.

## The audit failed once more, and the reason was lost

That was on a machine about half as fast, with the lane alone. **Its cause is not known.** The same three plots then ran 22 times, mostly beside other load. A mistake in the loop's script at first showed all as passed.

| cores | runs | failed | findings |
| --- | --: | --: | --- |
| 10 or 32 | 13 | 1 | Two moves whose new interpreter took 5.7 and 5.9 s to start, beside other clusters |
| 5 | 6 | 1 | A slow move, and the move in doubt below |
| 3 | 3 | 3 | Slow moves, stalls and errors up to 2 s late |

Three faults of the audit itself showed, and any may have been that failure.

**A move in doubt was not recognised.** A partition struck between a reader's seal and its arrival, and left the source without the arbiter. The reader stayed frozen until the healing, and its writer was told of a loss.
That is limit B: the source cannot tell this from a run in which the target has won, and there the error is owed. But the audit wanted both nodes cut from the arbiter, though a target can ask only once it has the whole process.
The history's checker has always reasoned so (`check/verdicts.rs`), and the audit now does too, for a move that began before the cut and was refused. **So the audit excuses more than it did,** and limit B now has that clause. Three new rounds in `strictness.py` keep the excuse from a source that had the arbiter, a move that began in the cut, and one that had not been sealed. A second reader found the last.
The time between seal and arrival grows on a slow machine.

**A plant raised an exception,** on cores that were ten times too slow, since a fault had ended its stream before the three reads that it spoils. Such a plant is now put off to the next round, and fails the audit if no round catches it.

**A plant was missed,** with no finding and no great load. It misreports a move, which shows only if the process takes a step before its next move, and this one took none. It now chooses a move that has such a step.

**The host is a further suspect.** With all that mended, two audits side by side on an otherwise idle machine both failed: clients of `serve` waited 5.3 and 10.1 s, while daemons waited for a core for up to 2.3 s at a time.
Three rounds just afterwards, one at a time, had no finding. The code before and after these changes took the same four cores in them, and the host withheld 9 to 28 s of CPU from each. It was not measured during the two failures, so that it caused them is an inference.
The audit can therefore still fail on a busy host. The default `give-up` also leaves only 0.6 s for a stall.

## Sockets that a forked child kept open

At e68bc4da a new test of the commands' connections counted 265 open at once, for a bound of 256. It had passed ten times, but only by itself.
Another test of that binary starts thousands of shells, and each child has copies of all descriptors until its `exec`. Beside it, that test or its sibling failed in 14 runs of 14, and alone in none of 6.
A connection that is dropped is now shut down as well as closed. Both then passed 12 runs of 12 beside the shells. So a new test must be tried in its whole binary.

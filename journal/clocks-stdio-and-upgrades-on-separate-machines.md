# Clocks, joined stdio and an upgrade on separate machines

**Question.** The [patch of the raw clock](bug-the-raw-clock-jumped.md), [Python's joined blocks](larger-writes-from-stdio.md), `doctor` and [`upgrade`](upgrades.md) have run on one kernel only.
Do they hold where each node has its own clocks, vDSO and files? Four machines are the fewest that leave three nodes open during an upgrade.

**Two wrong answers were found.** [One](bug-a-wait-got-an-earlier-ones-registers.md) is fixed, and [the other](bug-the-raw-clock-jumped.md#what-remains) remains.

The machines were VMs of 4 cores with one build of Linux 7.3, no shared path and a round trip of about 3 ms. The code was `5a50766a`, and each line ran once.

## Clocks

The raw clocks' leads were only 3 ms apart, which a freeze would hide. So `adjtimex` drew them apart first, to between -1.06 and 1.15 s.

A C program read the monotonic, raw, coarse and boot clocks, by the C library and by the system call, and slept until absolute times. It ran under `--churn 10`: static, dynamic, with an empty environment, and forked.
Python read the raw clock, also by `ctypes` and in new children. In 795 moves no clock went back or stepped forward by over 66 ms, and no sleep ended early.

A dynamic program that began after its stage had moved saw two raw clocks, 1.3 s apart.

## Joined stdio

Eight lines of text tools and of Python ran under `--churn 10`, through 4,412 moves, of which two went by CRIU. Six gave bash's checksum. One was cut off by the test's limit of 150 s, with a correct prefix.
One gave a wrong sum and status 0. After the fix, 275 runs of `base64 | base64 -d` were right through 7,734 moves, on one machine.

## `doctor`

It named the missing CRIU and etcd of a bare machine, a low limit on open files, and what an ordinary user lacks. Once both were installed, only the limit's warning was left. A node that ran beside it stayed up.

## `upgrade`

Three members and four nodes went to the made-up next protocol in 69 s, under a job, a `run` and a service with two doors. The restart lines only printed a name, and that daemon was then restarted by hand,
so `ssh` and systemd were not tried. The job and the `run` gave every line in order. None of 3,851 echoes failed, on lasting connections or new ones, and the slowest took 2.2 s.

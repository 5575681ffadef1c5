# A stage called a pid dead that it had once given out

Status: partly fixed

**Found by** a review of the journal, and shown with a staged collision.

**How it showed.** `kill -0` called the living holder of a pid lock dead, with status 0, if the asking stage had ever given that number to a process of its own.

**Cause.** The warden left every such number to the kernel, so that a line's own ended child stays ended. The range only grew. After one lap of `pid_max` it was every pid.

**Fix.** A number is the stage's own only if it is among its last 1,024, or was one of the last 4,096 processes that the warden's periodic look has found. Any other is judged as a stranger's.

No call says which of two processes with one number it means, so no rule is exact. These were considered, and only the last was built:

| option | why not |
| --- | --- |
| Call it alive whenever the machine has that number | `while kill -0 $!` would hang for one child in 55, with 600 processes and a `pid_max` of 32,768. |
| Only the latest numbers | A background job that has run for an hour and has just ended would be a stranger. In a cluster of several machines that fails the line. |
| Remember a process while its parent lives | The warden hears of no fork, and to read each process's parent borrows its memory. |
| **The latest numbers, and the processes that were seen** | Chosen. |

**Tests.** `pids::a_line_finds_a_living_process_though_it_gave_that_pid_out_long_ago`, which failed before. `pids::its_own_job_stays_ended_after_many_forks_and_a_move` guards the other side.

**Cost.** The warden lists the stage's `/proc` up to four times a second while that forks. A move carries up to 4,096 more numbers, from protocol 51. In a cluster of several machines, a line that asks about a child which has been forgotten ends with 125 and names `--unknown-pids`.

**What is left.** A holder is still missed if its pid is one of those 5,120 at most. That is one in 800 where a namespace has 4,194,304 pids, and one in six at 32,768, for a stage that has had so many lasting processes.
`pids::a_lines_own_ended_child_is_gone_though_another_line_has_its_pid` stages that collision, and requires this answer.

**What an independent test found.** A script that asked about 1,200 of its own reaped children was told that 176 lived, and ended with 125, where 0.2.0 was right. The fix was kept, since that failure is explicit and the old one was not.
`pids::so_do_its_brief_children` shows it, and is expected to fail.

# `kill 0` spared the other stages

Status: fixed; see the last section

**Found by** an independent test of `run`.

**How it showed.** In `{ produce || kill 0; } | { cat >new && mv new table; }` the second stage read a clean end, and replaced the table with a fragment. Under bash it dies too.

**Cause.** Each stage has a process group of its own.

**Fix.** A pipeline in which a `kill` has the argument `0` is one stage, as one with `$$` is.

**Test.** `callers::a_kill_of_the_process_group_ends_every_stage`, which fails without the fix.

**Cost.** Such a pipeline is not spread.

**Open.** A script's or a program's own `kill 0` does not show in the line. Nor does any reach the caller of `run`. To pass the signal on afterwards would race with the end of the stage's output, and was not tried.
Expected to fail: `callers::so_does_one_in_a_script`.

## Holding the call

The search of the line's text is gone. The seccomp filter of a pipeline's stage reports `kill(0)`, and a `kill` of that group by its number. The warden tells the node, signals its own stage, and holds the call.
`run`, or each keeper of a job, relays the signal, and each stage reports that it has had it. Only when all have does any end a stream, and the call returns (`protocol/group_signals.rs`).

| option | outcome |
| --- | --- |
| Hold the call until the others have been signalled, and nothing more | Enough for two stages. With three, the second dies and the third reads a clean end before its own signal. |
| Signal from the last stage to the first | Not built. Each writer would then die of `SIGPIPE`, and its shell go on to the next command. |
| Let the kernel make the held call in the end | Not built. Nothing tells when it has, and the sender's other processes could see their input end first. |
| **Signal all, and withhold every end until all have confirmed** | Chosen. It takes two round trips. |

Each message says all that is so about one sender, so a repeat does no harm, and a job's two keepers need not agree on who relays. A move lets a held call return early, since no report is saved meanwhile; the withholding moves along.

**A race that the test found.** In one of its first runs under moves, the first stage died of `SIGPIPE`. By reading, the node had seen the sender's input pipe close before it had read the warden's word, which was already in its socket. It now hears the warden once more before it closes an input. That cause was not confirmed: the failure did not recur in 8 runs before the change, nor in 36 on crowded cores after it.

**Tests.** `pids::a_kill_of_the_process_group_ends_every_stage_before_any_sees_a_stream_end` has four stages, under `run`, moves and as a job. `each_stage_has_had_such_a_signal_once_when_the_call_returns` counts real-time signals.

**Cost.** A warden without root or namespaces can install a filter only with `no_new_privs`, so the stages of its pipelines have that. The signal's `si_pid` is the warden's.

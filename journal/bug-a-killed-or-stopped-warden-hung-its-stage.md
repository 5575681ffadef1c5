# A killed or stopped warden hung its stage

Status: fixed

**Found by** an independent test of faults in the processes behind a stage. Three bugs, all about who may wait for whom.

## A killed warden

**How it showed.** If the warden or its init was killed while the program waited in a read or a write of a FUSE file, `run`, a job or a worker waited for ever, said nothing, and ignored Ctrl-C.

**Cause.** A circle. The node learned of the warden's death when the last holder of its socket had gone. The process outside the stage held that until the init had ended. An init ends only after every
process of its namespace. And a process whose request the node has read cannot die before the node answers, which it does only after the warden's word.

| option | outcome |
| --- | --- |
| The node gives a silent warden up after a time | Not built. A warden can be busy for long, as in `syncfs`, so it would lose sound stages, and it is one more timer. |
| The outside process shuts the socket down when the warden dies | Not built. The node could close the program's input before the program is stopped, and the program would act on a false end. |
| **Only the warden and the init hold the socket** | Chosen. The outside process tells the init to end, where it used to kill it. The init stops the program, and its exit closes the socket before it waits for anybody. |

## A stopped warden

**How it showed.** After `SIGSTOP` to any of the three processes, the program waited in its next call that needs the warden, and no signal reached it.

**Fix.** A parent hears of its child's stop, so it continues the child at once: the node the outside process, and that the init and the warden. To report the stage lost instead would destroy sound work, and
would still need a `SIGCONT` for the cleanup.

A debugger or a cgroup's freezer can still hold a warden, for as long as its administrator wants. The tests that staged a race with `SIGSTOP` now hold the warden by `ptrace`.

## A lease that ran out in a move

**How it showed.** After a pause of 3.7 s during a copy to a twin, a stage whose `run` had ended with 0 stayed listed, and blocked a drain.

**Cause.** The warden held all its descendants when the lease ran out, and so also its own helper that copies pipes. It took that helper's stop for its end, and from then on counted it as a process of the program's, which nothing released.

**Fix.** No walk over the program's processes includes a helper. Only one caller had left them out by itself.

## Tests

`supervisors::`. Each of the three fails at c7121f03.

## An independent test

It killed and stopped the warden of a line and of a job, in a read, in a write and in the move of 300 MB, and that of a worker with an open connection. Nothing hung.
Each kill gave 125, or the worker's client a reset, and each stop changed nothing. No stage was left behind, and a node drained afterwards.

# Trying to break joined output and upgrades

Status: one bug is fixed, one is narrowed, and two are open.

**Problem.** [The trap and the thread of the preloaded library](larger-writes-from-stdio.md) are in every program by default, and only their author had tried them. The same held for `driftline upgrade`.
All that follows ran on four or five local nodes of the dev profile, on a busy x86-64 machine with glibc 2.36.

## Found

**A small stack overflowed (narrowed).** A `makecontext` coroutine that printed fast died of `SIGSEGV` with a stack of 12 KiB, where 1 KiB does under bash. Without a guard page it would have overwritten its neighbour.
The library read `/proc` into pages on the program's stack, also inside its handler of `SIGSYS`.

| option | outcome |
| --- | --- |
| Keep one page with the held buffer | **Chosen.** With this alone 5 KiB did, and 4 did not. Most of that is the kernel's frame for the signal, 3.3 KiB on this processor. |
| Hold nothing more once a program calls `makecontext`, or writes to stdout from outside its first stack | **Chosen too.** 1 KiB now does. Such programs lose the joining. The address alone would miss a coroutine whose stack is an array within the first. |
| Handle `SIGSYS` on the library's signal stack | The handler must be able to take that stack away, which needs `SS_AUTODISARM`. A twin refuses such a thread, so fast programs would move by CRIU. Not run. |
| The same, but leave the stack for a moment to take it away | Not built. It would remove the rest, and needs assembly, and a check of each way in which a move can meet that moment. |

Tests, in `coalescing::`: `a_coroutine_with_a_small_stack_prints`, `so_does_one_whose_stack_has_no_room_for_a_signal`,
`a_coroutine_within_the_first_stack_leaves_its_neighbour_alone` and `a_program_that_switches_stacks_by_its_own_code_prints`.

A fast program can still crash, or overwrite what lies below its stack, if it makes a system call with under 5 KiB free on a stack that the library has not noticed:

- It switched by its own assembly or by `longjmp`, and no write to stdout has yet come from such a stack. Expected to fail: `coalescing::such_a_program_makes_a_call_on_a_small_stack_before_it_prints_there`.
- It switched in that way to an array within its first stack, whether it prints there or not. That has no test.
- Its first stack is that close to `ulimit -s`. That can only crash, and has no test.

The table's last option would cover all three. `DRIFTLINE_COALESCE=0` avoids them.

**A program lost its own signal stack (fixed),** if that had `SS_AUTODISARM`. The handler asked the kernel for the stack while it was disarmed, and made the answer last. It now removes only the library's own.
Test: `coalescing::a_program_keeps_its_own_signal_stack`.

**A debugger that attaches to a fast program sees `SIGSYS` (open).** gdb stops at it. In two of three runs it so abandoned `print getppid()`, and the program crashed once gdb had detached in the middle of that call.
Backtraces, `strace -p`, and programs that start under either tool were unharmed. A program is not told when a tracer attaches, so the library cannot remove its trap in time.
Expected to fail: `coalescing::a_debugger_that_attaches_late_sees_no_signal`.

**A stage cannot make a pid namespace (open).** `unshare -pf true` fails with `EINVAL`, without the library too, and in the last release. The stage's pid namespace belongs to a user namespace below that of root's programs,
which is the likely cause. Other users were not tried. Expected to fail: `needless_failures::a_program_makes_a_pid_namespace`.

**Tight limits are met sooner.** The library maps 2 MiB, so `seq` does not load under `ulimit -v 4200`. Its buffers made an `awk` run out of memory under `ulimit -d 1000`. Both fail loudly, and have no test.

## Compared with bash

136 lines were compared by status, and by the bytes of stdout and stderr in one pipe. 134 lines drawn from them were compared under `--churn 30`. Both sets ran before and after the fixes.

| programs | cases |
| --- | --- |
| coreutils, grep, find, sed, mawk, perl, git, jq, tar, gcc, binutils | children and errors in mid-output, `sort` with threads and a compressor, `head`, an ignored `SIGPIPE`, seven low limits, strace, gdb |
| C, after printing 4 MB | `unshare`, `setuid`, `chroot`, seccomp, closing or using up all descriptors, `fork`, `vfork`, `exec`, a thread, four kinds of crash, `dlopen`, `freopen` |
| Python 3.11.2 and 3.11.7 (under churn only the first) | `fork`, `multiprocessing` in three ways, a late thread or handler, `asyncio`, `subprocess`, `os._exit`, exceptions, `reconfigure`, `detach`, `buffer`, `printf` by `ctypes` |

The only other differences were `run`'s own warnings, and the moment at which a writer heard that its reader had gone.
Eight longer programs were moved 9 to 49 times each, one of them under a stream of `SIGINT`s and one of `SIGSTOP`s, and their output was right.

## Upgrades, drains and `doctor`

A pipeline that checks its lines' numbers ran through each upgrade, and ended well. Old and new were the same release, and no member of the arbiter was restarted.

| tried | outcome |
| --- | --- |
| Bad numbers, times and names; every node skipped; restart lines that fail or do nothing; a timeout of 0 | A clear error, and every node open afterwards. |
| Ctrl-C, then a run without `--resume`, then two with it | Refused, finished, and nothing left to do. The interrupted node lost its cordon, as documented. |
| The draining node paused for 2 s | The upgrade finished. |
| That node killed, once its stage had left | It stopped at its timeout and named the node. After `join` it resumed. |
| Another node paused for long | It stopped and named the node. With `--skip` it took 26 s a node in place of 9. A last resumption took that node too. |
| A drain with all three members killed, and then the node killed | Drained in 7.7 s, and the pipeline ended well. |
| A drain of a job's keeper with the members paused | It waited for the arbiter, and said so. So did `attach`, even before the drain. The output came once the members ran again. |
| `doctor` as `nobody` | Errors for FUSE and fanotify, each with its cure, and no file left. Bad numbers and a missing `$TMPDIR` are refused. |

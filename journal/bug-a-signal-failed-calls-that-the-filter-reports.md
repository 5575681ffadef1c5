# A signal failed calls that the seccomp filter reports

Status: fixed for the programs that the preloaded library reaches

**Found by** the project's own list of known issues.

**How it showed.** Under a timer whose handler lacks `SA_RESTART`, `socket`, `bind` and `connect` failed with `EINTR` in any stage, and `mkstemp` and `tmpfile` in a recipe.

**Cause.** The kernel lets a handler interrupt a call that the filter's listener has yet to receive. The preloaded library repeated such calls on files, but not those on sockets, nor those that glibc makes from inside.

**Fix.** It repeats these too. A `connect` is repeated without waiting, and keeps its `EINTR` if it would have waited, since programs use alarms for timeouts.

**Test.** `interrupted_calls::`, both of which fail at 9078b33a. A static program can still get the error; expected to fail: `interrupts::nor_one_of_a_static_program`.

**Cost.** None was seen.

## Why a static program still gets it

The kernel's wait for the listener is interruptible until the listener has received the call, and no flag changes that. These ways round it were considered, and none was built:

| option | why not |
| --- | --- |
| `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` | It is in use, and covers only the time after the warden has received the call. |
| Add `SA_RESTART` to the program's handlers | Programs count on a signal to end a `read` or a `connect`. |
| `SECCOMP_RET_TRACE`, which no handler interrupts | The warden would trace every thread for life. Debuggers could not attach, and ignored signals would interrupt waits. |
| `SECCOMP_RET_TRAP` | It needs a handler inside the program, which is just what a static one lacks. |
| Hear of files by fanotify | That takes root, and cannot hold a `rename` or an `unlink`. |

Go sets `SA_RESTART` on all its handlers, so by reading it is not affected.

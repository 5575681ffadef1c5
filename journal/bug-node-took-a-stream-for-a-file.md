# Node.js took a stream for a file of 4 EiB

Status: fixed

**Found by** an independent test of `run` and make.

**How it showed.** In a recipe or a worker, `fs.readFileSync(0)` threw, and a script that first asked whether stdin was a pipe skipped its input, with status 0. The `ctime` of its temporary files changed in a move.

**Cause.** libuv calls `statx` by number, through `syscall`. The preloaded library passed that on as it was, and the warden leaves alone a program that has the library.

**Fix.** `syscall` amends the whole `stat` family as the named functions do.

**Test.** `preload::a_program_that_asks_by_the_number_of_the_call_sees_pipes`, which fails without the fix.

**Cost.** None was seen.

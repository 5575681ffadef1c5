# Joined stdio lost output

Status: fixed, by removing the joining

**Found by** an independent test of `run` and make, and an independent reading of the design.

**How it showed.** With no fault and no move:

- A kill lost up to 228,816 bytes of records that the program had counted, where stdio alone holds 8,192. So did an exit by a raw system call, as under UBSan.
- A dialogue hung for good in `pthread_cond_wait`, a barrier, a fortified `open` of a FIFO, or `recv` with `MSG_WAITALL`.
- A coroutine with a stack of 4 KiB crashed, as did a crash handler that needed more than the library's signal stack.
- An `exec` from a plug-in kept the library's timer, which killed the next program.

**Cause.** The preloaded library [held stdio's blocks](larger-writes-from-stdio.md) after it had told stdio that they were written, and wrote them before each of some 200 calls.
`SIGKILL` runs no code, and no list of functions sees a raw call or shared memory.

**Fix.** The holding is gone, with its timer, its signal stack, its list and `DRIFTLINE_COALESCE`. It came with 1e5f61fb, and 9078b33a is the last commit that has it.
The pieces of one call on a wide stream are still joined, since they are out before that call returns.

A stream also claimed a block size of 64 KiB. Python then held that much, where it holds 8 KiB for a pipe, and stdio 8 KiB in place of 4: under `timeout`, 0 lines arrived where bash gave 11,407. It now claims a pipe's 4 KiB.

| option | outcome |
| --- | --- |
| Keep it behind a switch | Not built. It would be as inexact as `--buffered-writes`, and slower. |
| Let the node take the held bytes from shared memory | Not built. A write would return unsaved, which is `--buffered-writes` again. |

**Test.** `stdio::a_kill_or_a_raw_call_finds_no_block_held_back`, `a_program_that_catches_signals_cuts_its_blocks_as_on_a_pipe`, `only_the_pieces_of_a_wide_stream_are_joined` and `python_holds_no_more_than_for_a_pipe`. Each fails at 9078b33a.

**Cost.** Every 4 KiB of stdio is a round trip. `scripts/bench-jobs` timed 9078b33a and the new code in turn, three times each, on 32 quiet cores. The new code also had [the wait for the caller's outputs](bug-commands-mixed-their-output-in-a-shared-pipe.md).

| ms under `run` | before | after |
| --- | --: | --: |
| grep, cut, tr | 933 to 1,054 | 6,268 to 7,015 |
| awk, sort, uniq | 2,873 to 3,162 | 4,928 to 5,401 |
| rev, short | 72 to 76 | 70 to 98 |
| the start of three stages | 39 to 42 | 37 to 41 |

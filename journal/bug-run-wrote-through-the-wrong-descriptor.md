# `run` wrote through the wrong descriptor

Status: fixed

**Found by** an independent test of `run` and make.

**How it showed.** Under `>log 2>>log` or `>log 2>log`, the line's output overwrote the script's other lines or was overwritten, with status 0. And `run 'seq 10' >&-` gave 0, where bash gives 1.

**Cause.** `run` carried stdout and stderr in one stream if they had one inode, and wrote that to stderr. But two openings of a file have two offsets.
For a closed descriptor, Rust's runtime opens `/dev/null` before `main`.

**Fix.** They share a stream only if they are one open file, by `kcmp`, or if both are writable and neither has an offset of its own.
Before the runtime starts, every command gives a closed standard descriptor a `/dev/null` that is open the wrong way, so that its use still fails. `run` and `sh` close it for the stages that would have had it.

**Test.** `callers::each_opening_of_a_log_gets_its_own_bytes` and `a_descriptor_that_the_caller_has_closed_is_closed`. Both fail at 9078b33a.

**Cost.** None was seen.

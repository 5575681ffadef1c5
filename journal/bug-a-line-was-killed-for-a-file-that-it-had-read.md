# A line was killed for a file that it had finished reading

Status: partly fixed. Test: `callers::a_line_can_append_to_a_file_that_it_has_finished_reading`.

**Found by** [a second reading of the checks](second-reading-of-the-checks.md).

**How it showed.** `driftline run 'wc -l f' >>f` gave 125.

**Cause.** A program that had its output's file open at its first write counted as [reading its own output](bug-stdins-offset-is-shared-only-at-the-end.md).

**Fix.** An opening that is at the file's end does not count. It can read only what the line writes, and fanotify reports that. So `cat f >>f` still fails.
To forgive every opening would let `grep x f >>f` succeed whenever it outran its blocks, where under bash it refuses.

My first version also forgave the first stage of a pipeline. `cat f | cat` then succeeded, having ended before its bytes came round, and a test caught that.

**What remains.** The old rule holds in a pipeline, on a node that is not root, and on another machine than the caller's, whose cache could hide the new bytes.

**Cost.** None.

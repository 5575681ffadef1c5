# A quick child lost its stream under an ignored `SIGCHLD`

Status: fixed. Test: the case "a child that is gone at once, while SIGCHLD is ignored" in `test_endings.py`, which failed before.

**Found by** an independent test of [the fix that caused it](bug-a-reaped-child-passed-for-a-success.md).

**How it showed.** A Python program that ignores `SIGCHLD` gave a stream to a child, which succeeded at once. The reader got a loss.

**Cause.** Such a child leaves no zombie, so only a pidfd keeps its status. The parent opened that after the start, when the child could be gone. By reading, the status could also be asked for during the start, or in the moment between `waitid` losing sight of the child and the kernel recording its status. Each time, an unknown status counted as a failure.

**Fix.** Where `SIGCHLD` is ignored, the child sends its own pidfd before its `exec`. In those two moments the status is awaited.
To heed `SIGCHLD` for the time of the start would change what the child inherits, and leave zombies of others.

**Cost.** Such a child is started by `fork` and not `vfork`, and the program's handlers of forks run. Before Linux 6.15 its status is still unknown.

**A bug of that fix,** which an independent test found. If the parent had closed its stdin and stdout, the socket for the pidfd got one of those numbers, and the child sent its byte into the stream. That socket now has a number above 2.
The case "a child whose parent has no stdin or stdout, while SIGCHLD is ignored" shows it.

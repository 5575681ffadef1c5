# The tree that was set aside

After `ea31892` a datagram transport, programs' own sockets and services were built, with a split of the lab from the product and many fixes. That tree never passed its checks,
and it still had the worst losses of data. It is the second parent of the merge `82c2596`, which takes none of its content.

**Options.** Either take the capabilities out of that tree, or port its fixes onto `ea31892`. It differs in 988 files, and every reproduction of a known bug had been written against `ea31892`,
so the fixes were ported.

**Taken.** Fixes only, each with its test, where reading that tree's journal showed a bug that this code has too. They concern a movable program that acted in two places, a refused write that was read,
signals and long calls in a move, and the mesh's errors without a cause. [bugs.md](bugs.md) lists them with the rest.

**Left.** The datagram transport, moving a program's own sockets, services, every new command and flag, the renaming and the split, and the work on speed. Its more lenient checker and its longer
list of known failures were left too. Its cures for errors that a second fault delays were not tried again ([bug-a-second-fault-delays-an-error.md](bug-a-second-fault-delays-an-error.md)).

**A second pass.** The first missed fixes, some of which lost streams. So that tree's whole journal was read again, and the 80 scenarios of its simulator that this tree lacked were run against this one.
These were still here, and are now fixed:

- [A passed end was sought on the wrong node](bug-a-passed-end-is-sought-on-the-wrong-node.md), and [a failover undid an attach whose tombstone had gone](bug-a-failover-undoes-an-attach-whose-tombstone-has-gone.md).
- [A slow arbiter was never heard](bug-a-slow-arbiter-was-never-heard.md), and [a forgotten question was replaced slowly](bug-a-forgotten-question-was-replaced-slowly.md).
- Waits: of [a caller](bug-callers-waited-for-ever-beside-a-listener.md), [a local write](bug-a-local-write-found-no-mirror.md), [a writer](bug-a-writer-waited-twice-for-a-lost-target.md), [a new program](bug-a-new-program-stayed-stopped.md) and [a command](bug-a-command-waited-for-a-bystander.md).

[A slow opening](bug-a-brief-pause-refuses-a-slow-opening.md) and [a full disk](bug-a-member-on-a-full-disk-never-rested.md) are open, and two more are the late errors above. Three of its scenarios ask for a move to complete, or a name to be awaited, where this tree refuses whole.

Six scenarios no longer reach their subject, because elections and refusals go otherwise here, so **it is not known** whether their bugs remain: a deposed holder that collects a cycle, two stale standbys' mistakes
(a name that is kept, and redirects in a circle), a standby that loses an old question, a holder that never hears that it has won, and a target that refuses a source which is sealing.
The two trees were not compared line by line, so a fix that has neither a test nor a line in its journal may still be missing.

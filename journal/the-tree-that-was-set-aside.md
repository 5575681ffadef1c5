# The tree that was set aside

After `ea31892` a datagram transport, programs' own sockets and services were built, with a split of the lab from the product and many fixes. That tree never passed its checks,
and it still had the worst losses of data. It is the second parent of the merge `82c2596`, which takes none of its content.

**Options.** Either take the capabilities out of that tree, or port its fixes onto `ea31892`. It differs in 988 files, and every reproduction of a known bug had been written against `ea31892`,
so the fixes were ported.

**Taken.** Fixes only, each with its test, where reading that tree's journal showed a bug that this code has too. They concern a movable program that acted in two places, a refused write that was read,
signals and long calls in a move, and the mesh's errors without a cause. [bugs.md](bugs.md) lists them with the rest.

**Left.** The datagram transport, moving a program's own sockets, services, every new command and flag, the renaming and the split, and the work on speed. Its more lenient checker and its longer
list of known failures were left too. Its cures for errors that a second fault delays were not tried again ([bug-a-second-fault-delays-an-error.md](bug-a-second-fault-delays-an-error.md)).
The two trees were not compared line by line, so a fix that its journal does not name may have been missed.

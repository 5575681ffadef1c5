# A truncated ring killed the daemon

Status: fixed

**Found by** an independent test of the walls between users. Any admitted user could kill a node's daemon with `SIGBUS`, 3 of 3.

**Cause.** The program mapped its ring, and the warden took the name "/dev/zero (deleted)" for proof that the memory could not shrink. In a user namespace a program can give a plain file that name.

| option | |
| --- | --- |
| Also require the device of the kernel's own shared memory | Sound by reading, and two lines. It still rests on which names that mount can ever have. |
| The program makes and seals a memfd, and the warden checks the seals | A memfd of huge pages can fault though it is sealed, and the program needs two more system calls. |
| **The warden makes and seals it, and lends the program a descriptor** | Chosen. Nothing of the program's is examined at all. |

**Fix.** The library asks twice: for the memory, and then, once it has mapped that and closed the descriptor, to have it handed over. With one question a move could begin between the answer and the mapping, and the ring would stay in the program.
The mark in the ring's head is gone, since the name now tells a ring.

**Test.** `ring::nor_can_it_shrink_the_memory_that_its_node_has_mapped`.

**Cost.** A program has one more descriptor for a moment, with its signals blocked, and one more round trip to its warden for each ring. A program that has moved between a node of 0.2.0 and a later one gets no ring, and writes each block.

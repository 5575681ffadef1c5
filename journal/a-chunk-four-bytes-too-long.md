# A connection's chunk was four bytes longer than the largest read

Status: fixed.

**Problem.** `the_death_of_the_terminating_node_is_a_reset_after_every_saved_byte` failed once, over TCP, before its fault. A server sends 450,000 bytes to a moved program that does not read,
and the test waits until all are saved. They never were. 45 runs on two crowded cores did not show it again.

**Cause.** An anchor read up to 256 KiB from its socket and put a header of four bytes before them. The stage's relay reads at most 256 KiB. So a full chunk left four bytes in the inbox, and a write counts
against the stream's window of 256 KiB until its last byte is read. If the program's buffers filled just then, the anchor could send no more. An anchor finds a full chunk only after its node has stood still.

To show it, the server sent 163,840 bytes, and the rest while the nodes were stopped for 0.3 s. The test failed in the same words, with 286,168 bytes in the outbox, 4 queued, and `slow-reader`.
No byte was at risk, since the program's next read opens the window.

A first try with 131,072 bytes did not fail: the kernel still had room for the chunk, so the four bytes were read too.

**Fix.** A chunk with its header is no larger than the largest read. The test is unchanged, and passes with that staging. `a_full_chunk_and_its_header_fit_in_one_read_of_the_peers` holds the rule.

**What remains.** The test assumes that 450,000 bytes fit on the way, which no promise says. A relay sizes each read by its last, so a large write after a short read can still be read in part and hold the window.
Ten forced cuts, from 1,000 to 187,000 bytes, all pass over TCP. Over a Unix socket the cut at 98,304 does not. The test's own server does not make that cut on the kernel that was tried,
which divides its one large send at multiples of 36,544 bytes.

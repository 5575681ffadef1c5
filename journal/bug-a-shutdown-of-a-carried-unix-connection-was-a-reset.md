# A shutdown of a carried Unix connection was a reset

Status: fixed. Test: `sockets::endings::a_unix_clients_shutdown_resets_neither_side_though_bytes_are_on_their_way_to_it`, which failed in 20 of 20 runs without the fix and in 0 of 20 with it.

**How it showed.** CI failed once, in `a_unix_server_reads_a_clean_end_if_both_had_shut_down_before_the_move`. The moved client got `ECONNRESET` in place of its answer and a clean end.
With twelve copies of that test at a time on eight cores it failed in 42 of 100 runs, and in 0 of 300 after the fix. The bug was never released.

**Cause.** [A close with saved bytes unread](unread-bytes-are-a-reset.md) had been made a reset for every relay. That is right where a stream has only the connection's bytes.
The stream of a Unix connection to an anchor also has receipts and an end, and its reader goes as soon as the socket takes no more, which a mere shutdown brings about.
In the test the stage stops reading as it arrives, while the anchor writes its end. If that was saved first, the anchor heard of unread bytes, and reset both sides.
Any Unix client that shut down while its server's bytes waited in the stream met the same.

**Fix.** A relay that has a `control` stream ignores that fact. It needs none: the anchor leaves a byte unread until the stage's receipt, and `control` carries a reset.

**The same mistake elsewhere.** A TCP connection to an anchor has no records but its bytes, and a declared path has no records. A door's offer has two bytes of its own, for a recall. The worker has a read waiting for those, so by reading they stay unread only if its program accepts, answers and exits while they are on their way. Its client would get the whole answer and then a reset. That was not reproduced.

**A wrong guess.** My first test flooded the client, and passed without the fix. A write that fails tells the anchor of the refusal first, and then it never asks for the status.

**Cost.** None.

# A Unix client's sends succeeded in vain

Status: fixed for the client. Tests: `sockets::endings::a_send_that_a_unix_server_has_refused_never_ends_in_success` and `nor_does_an_upload_that_its_anchors_death_cuts_short_after_the_program_has_exited`. Both failed before the fix.

**How it showed.** An independent test had a Unix server shut down for reading. Six seconds later its moved client sent three records. All succeeded, and `run` exited with 0.
A review of the journal added that a Unix server reads a clean end when its client's anchor is lost. Reading for that showed the worse half: the client could have exited with 0 by then.

**Cause.** The anchor learned of a refusal only by writing, and the stage only by a failed write. Refused bytes counted for nothing in the status. And a stage exited once its bytes were saved on the anchor's node, which could die with them.

**Fix.** A relay probes its Unix socket with an empty send at each event, and always watches its stream, so the program's sends fail a second after the refusal. The anchor sends receipts for what its socket has taken, and marks a half-close by a record, so that receipts can follow it.
The stage waits for them, and `run` exits with 125 if any byte is missing, unless the program has failed or was shown the reset of a loss.

**What failed.** At first the stage waited for receipts also while it discarded the server's bytes. A server that only writes then never heard that its client had died, and the test of the quota hung. The stage now gives up at the first such byte; that server is reset anyway.
To excuse every client that was sent a reset left status 0 for one that sent just after a close and made no further call.

**What cannot be fixed.** The server still reads the end. The kernel resets a Unix socket only if its peer is closed with bytes unread, and only the server can send those. [The ways round that](unix-servers.md#clean-ends-that-the-kernel-gives-too) all fail,
and the server reads the same when an unmoved client dies. What is new is that its client never reports success then. `sockets::losses::each_is_to_a_unix_server_what_any_clients_death_is` compares a killed client, a lost node and a lost anchor with a client that is killed outside the cluster.
`sockets::endings::a_unix_server_reads_the_loss_of_its_clients_anchor_as_it_reads_any_clients_death` asserts that too, and that the client is reset.

**Cost.** One more write to the stream for each chunk that a Unix server is sent, which was not measured. A client whose last words cross its server's close now ends with 125, even if it would have ignored the `EPIPE`.

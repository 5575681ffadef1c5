# Sends succeed after a moved client's shutdowns

Status: fixed. Tests: `sockets::endings::a_unix_server_cannot_send_after_its_clients_two_shutdowns` and `nor_after_a_shutdown_for_reading_over_many_unread_bytes`.

**Found by** an independent test of the endings of carried Unix connections, in 191 sequences.

**How it showed.** A moved stage shut its connection down for writing, and then for reading, with 1,000 bytes unread. Its server's sends still succeeded 5 to 10 s later, in five runs of five, and their bytes were dropped. Without a move they get `EPIPE`.
After a shutdown for reading alone, with 60,000 bytes unread, two sends succeeded. One call for both ways is right. de285743 does the same.

The cause has not been traced, no fix has been tried, and it has no test yet.

## Later

**Causes.** An anchor passed a refusal on only while it had a read waiting. After the client's shutdown for writing it has none, and the unread byte that it keeps prevented the close that would have done the same.
And the kernel tells of a peer's shutdown for reading only by waking a writer. Unread bytes had taken the room to write, so the stage's relay saw nothing until its next send failed.

**Fix.** A direction that is over counts as idle. A Unix socket that has no room is looked at every 200 ms, on either side. All nine cases of the script now give `EPIPE` at the first send.

**The same mistake elsewhere.** A `SOCK_SEQPACKET` socket was never probed, since an empty message would be sent. It is now probed by a message at an address that cannot be read: the kernel gives `EPIPE` before it would give `EFAULT`. Test: `nor_can_it_send_a_message_after_that`.

**Cost.** Five looks a second for a carried Unix connection whose reader is behind.

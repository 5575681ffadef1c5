# Sends succeed after a moved client's shutdowns

Status: open

**Found by** an independent test of the endings of carried Unix connections, in 191 sequences.

**How it showed.** A moved stage shut its connection down for writing, and then for reading, with 1,000 bytes unread. Its server's sends still succeeded 5 to 10 s later, in five runs of five, and their bytes were dropped. Without a move they get `EPIPE`.
After a shutdown for reading alone, with 60,000 bytes unread, two sends succeeded. One call for both ways is right. de285743 does the same.

The cause has not been traced, no fix has been tried, and it has no test yet.

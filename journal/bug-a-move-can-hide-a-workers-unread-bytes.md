# A move can hide that a worker left bytes unread

Status: open

**Found by** an independent test of services under `--churn`. A worker read one line, answered, closed its stdout and exited 30 ms later, with 3,000 bytes unread. Its client should be reset.

**How it showed.** 10 of 1,710 clients got a clean end instead, with and without `--buffered-writes`. So did 7 of 466 at de285743, and none of 739 without moves. Six moves well before or after the close were all right.

**Cause.** Not traced. By reading, the stage acts on its unread input only while it is not frozen, and that fact does not travel. So an exit that meets a move's last stop would lose it.

No fix has been tried, and it has no test yet.

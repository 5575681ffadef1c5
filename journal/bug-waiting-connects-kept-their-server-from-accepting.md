# Waiting connects kept their own server from accepting

Status: fixed

**Found by** an independent test of the core on real nodes.

**How it showed.** With 2,049 connects waiting, every `accept`, `pipe` and `open` of that user on the node failed with "close some", though the user held one end. The connects waited for ever.

**Cause.** The core checks the quota when a call begins, so the node bounds the openings in progress, at a quarter of `quota-streams`. All kinds shared that room, and one kind waits for another.

**Fix.** Connects may take seven eighths of it, and so may accepts. Together they leave a sixteenth to the calls that do not wait. A connect past that fails as `BacklogFull`, and the message gives the true reason. A process whose openings would pass those bounds does not move in.

A whole quarter for each kind would have let a user pass the quota further. A reserve of a few accepts would have been used up by idle servers.

**Tests.** `security::waiting::connects_that_wait_leave_room_for_their_server` and `accepts_that_wait_leave_room_for_their_clients`.

**Cost.** By default 1,792 connects of one user can wait on a node, where 2,049 could.

# Refused moves filled a node's memory

Status: fixed

**How it showed.** Five refused moves of one stage grew the daemons by 1.9 GB, under a quota of 64 MiB.

**Cause.** To finish a write to a kernel pipe that the stop had cut short, the node took the rest of it, up to 192 MiB each time.

**Fix.** The thread writes the rest itself when it goes on, so the node holds none of it, and there is no limit to its length.

**Test.** `confinement::refused_moves_leave_no_bytes_with_the_node`.

**Cost.** None.

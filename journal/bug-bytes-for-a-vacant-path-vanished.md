# Bytes for a declared path where nobody listened vanished with status 0

Status: fixed. Test: `sockets::unix::bytes_for_a_path_where_nobody_listens_fail_the_line`.

**How it showed.** In an independent test of the sockets, a stage sent 50 kB to a declared path with no server, closed and exited. `run` waited 4 s, and exited with 0.

**Cause.** The relay takes the program's bytes while it is still connecting. Only a write that had failed counted as sent in vain, and these had never been made.

**Fix.** Every write that no stream will take ends in `drop_writes`, which counts it. `run` says so, and exits with 125.

**Not built.** To let `connect` wait and fail, as the kernel's does, would hold even a non-blocking call for up to 4 s, and through moves. A program that still has its socket after those 4 s gets a reset, and its own status counts, as when a server dies with its bytes unread.

# A long `$TMPDIR` leaves no room for a socket's name

Status: open

**Found by** an independent test with real programs.

**How it shows.** A test that listens on a socket in pytest's `tmp_path` fails in a stage, with its own status, and passes under bash.

**Cause.** A private directory's path takes 46 of the 107 bytes of a socket's name.

**Why it is open.** A running program has that path, so every node to which it moves must mount the directory there. A shorter one needs a mark in the plan, which a cluster that goes back to protocol 50 would drop.
Such a stage could then not be drained, or would arrive without its directory. Nothing was built. `--tmp=caller` avoids it.

**Test.** `temporary::a_socket_may_have_as_long_a_name_there_as_in_tmp`, which is expected to fail.

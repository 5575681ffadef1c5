# A long `$TMPDIR` leaves no room for a socket's name

Status: fixed. Test: `temporary::a_socket_may_have_a_name_of_ninety_bytes_there`, which replaces the one below.

**Found by** an independent test with real programs.

**How it shows.** A test that listens on a socket in pytest's `tmp_path` fails in a stage, with its own status, and passes under bash.

**Cause.** A private directory's path takes 46 of the 107 bytes of a socket's name.

**Why it is open.** A running program has that path, so every node to which it moves must mount the directory there. A shorter one needs a mark in the plan, which a cluster that goes back to protocol 50 would drop.
Such a stage could then not be drained, or would arrive without its directory. Nothing was built. `--tmp=caller` avoids it.

**Test.** `temporary::a_socket_may_have_as_long_a_name_there_as_in_tmp`, which is expected to fail.

## Later

The objection was mistaken. A cluster that has begun to speak protocol 51 [goes back only by a whole stop](../docs/upgrades.md#protocols), so no stage that starts under it ever meets the older one.

**Fix.** Such a stage has `/run/dl/XXXXXXXX`, of 16 bytes, or `/tmp/.dl-UID/XXXXXXXX` on a node that is not root. The mark travels with its host name. A stage that has begun under protocol 50 keeps its long path.
A short link to the long path would not do, as pytest resolves its directory.

**What remains.** The path still takes 12 bytes more than `/tmp`. Only that path itself could take none, which is `--tmp=own`.

**Cost.** One field in protocol 51.

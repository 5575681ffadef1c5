# Writing to `/dev/null` kept a stage where it was

Status: fixed.

**Who found it.** An independent test of the moves. Where `/dev` is a plain `tmpfs`, as in containers, one `>/dev/null` had every later move refused.

**Cause.** The watch on local writes leaves `devtmpfs` out, but took a write to a device on any other file system for a changed file.

**Fix.** Reads and writes of a character device count nowhere. Making, removing or changing its name still does.

**Test.** `files::a_stage_moves_that_has_written_to_a_device_on_a_local_tmpfs`.
